package blob

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestCompressedBlobsSurviveReplayCompactionAndAdoption(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isCompressible = true
		var keys []Key
		var rawBytes int64
		for _, size := range []int{70 * testBlockSize, largeSize, testBlockSize + 1, testBlockSize, smallSize, 1} {
			keys, rawBytes = append(keys, f.addBlob(size)), rawBytes+int64(size)
		}
		storedBytes := f.GetUsage().ContentBytes
		require.Less(t, storedBytes, rawBytes*3/4)
		requireUnchanged := func() {
			f.requireReconciliation(keys, nil)
			require.Equal(t, storedBytes, f.GetUsage().ContentBytes)
			require.Equal(t, rawBytes-storedBytes, f.GetUsage().SavedBytes)
		}
		f.restart(f.captureDisk())
		requireUnchanged()
		removedCount, err := f.segmentCollector.compactExtents(t.Context(), func(uint64, extentUsage) bool {
			return true
		})
		require.NoError(t, err)
		require.Equal(t, 1, removedCount)
		requireUnchanged()
		f.restart(combineDisks(t, vfs.NewMem(), f.captureDisk()))
		requireUnchanged()

		require.NoError(t, f.Delete(keys))
		f.requireErasure()
		require.Zero(t, f.GetUsage())
	})
}

func TestDamagedCompressedFileYieldsNoWrongBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isCompressible = true
		key, data := f.generateBlob(largeSize)
		require.NoError(t, writeBlob(f.Store, key, data))
		reader, err := f.OpenReader(key)
		require.NoError(t, err)
		defer reader.Close()
		blocks := slices.Collect(slices.Chunk(data, testBlockSize))
		buffer, output := make([]byte, testBlockSize+MaxProofSize), make([]byte, testBlockSize)
		undetectedCount := 0
		for offset := range f.config.getTableEnd(reader.row) {
			f.flipBit(key, offset)
			corruptCount := 0
			for index, expected := range blocks {
				encoded, err := reader.ReadBlock(int64(index), buffer)
				if err != nil {
					require.ErrorIs(t, err, core.ErrCorrupt)
					corruptCount++
					continue
				}
				actual, err := reader.Layout().DecodeBlock(int64(index), encoded, output)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
			require.LessOrEqual(t, corruptCount, 2, "offset %d damages only the adjacent blocks", offset)
			if corruptCount == 0 {
				undetectedCount++
			}
			f.flipBit(key, offset)
		}
		require.Less(t, undetectedCount, 100, "few changes leave a frame with the same content")
	})
}

func TestDecodeBlockRefusesOversizedFrame(t *testing.T) {
	frame := CompressBlock(make([]byte, 8<<20), nil).Data
	layout := Layout{Size: testBlockSize, BlockSize: testBlockSize}
	_, err := layout.DecodeBlock(0, frame, make([]byte, testBlockSize))
	require.ErrorIs(t, err, core.ErrCorrupt)
	require.ErrorContains(t, err, "exceeds configured limit")
}
