package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestVerifyBlockRejectsEveryChange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader, err := f.OpenReader(f.addBlob(largeSize))
		require.NoError(t, err)
		defer reader.Close()
		layout, otherLayout := reader.Layout(), reader.Layout()
		otherLayout.Fingerprint[0]++
		for index := range layout.CountBlocks() {
			encoded, err := reader.ReadBlock(index, make([]byte, testBlockSize+MaxProofSize))
			require.NoError(t, err)
			require.ErrorIs(t, otherLayout.VerifyBlock(index, encoded), core.ErrCorrupt)
			require.ErrorIs(t, layout.VerifyBlock((index+1)%layout.CountBlocks(), encoded), core.ErrCorrupt)
			require.ErrorIs(t, layout.VerifyBlock(index, encoded[1:]), core.ErrCorrupt)
			for offset := range encoded {
				encoded[offset] ^= 1
				require.ErrorIs(t, layout.VerifyBlock(index, encoded), core.ErrCorrupt,
					"block %d, offset %d", index, offset)
				encoded[offset] ^= 1
			}
		}
	})
}

func TestScrubberFindsBitRot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		intact := f.addBlobs(3, smallSize)
		damaged := []Key{f.addBlob(smallSize), f.addBlob(largeSize), f.addBlob(largeSize)}
		f.flipBit(damaged[0], 5)
		f.flipBit(damaged[1], largeSize-1)
		f.flipBit(damaged[2], largeSize+entrySize) // in the checkpoint table
		time.Sleep(f.config.ScrubInterval + time.Minute)
		corrupt, err := f.ListCorrupt(Key{}, 10)
		require.NoError(t, err)
		require.Len(t, corrupt, len(damaged))
		for _, key := range damaged {
			require.ErrorIs(t, f.CheckPresence(key), core.ErrCorrupt)
		}
		require.NoError(t, f.Delete(damaged))
		require.Zero(t, f.GetUsage().CorruptCount)
		require.ElementsMatch(t, intact, f.requireConsistent())
	})
}

func TestAuditFindsEachKindOfDamage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{smallSize, largeSize} {
			path, _ := f.locateBlob(f.addBlob(size))
			require.NoError(t, f.memory.Remove(path))
		}
		f.requireReadable(f.addBlob(smallSize)) // the removed segment was the active one
		f.flipBit(f.addBlob(largeSize), 0)
		truncated := f.data.getFilePath(f.addBlob(largeSize))
		for _, path := range []string{
			truncated, f.data.getFilePath(Key{}), f.data.getExtentPath(99), f.data.joinPath(uploadDirectory, "x"),
		} {
			file, err := f.memory.Create(path, writeCategory)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		for index, verify := range []bool{false, true} {
			report, err := f.Audit(t.Context(), verify)
			require.NoError(t, err)
			require.Len(t, report.Examples, 6+index)
			require.Equal(t, AuditReport{
				MissingBlobs: 2, CorruptBlobs: int64(1 + index), OrphanedFiles: 3, Examples: report.Examples,
			}, report)
		}
		require.EqualValues(t, 4, f.GetUsage().CorruptCount)
	})
}

// Each process has the time for a quarter of a pass.
func TestScrubberResumesAfterRestarts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const blobCount = 20
		for _, key := range f.addBlobs(blobCount, largeSize) {
			f.flipBit(key, largeSize-1)
		}
		config := f.config
		config.ScrubBytesPerSecond = largeSize
		for range 8 {
			require.NoError(t, f.Close())
			var err error
			f.Store, err = Open(config)
			require.NoError(t, err)
			time.Sleep(config.ScrubInterval + blobCount/4*time.Second)
		}
		require.EqualValues(t, blobCount, f.GetUsage().CorruptCount)
	})
}

func TestScrubberIsPaced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const blobCount = 20
		for _, key := range f.addBlobs(blobCount, largeSize) {
			f.flipBit(key, largeSize-1)
		}
		config := f.config
		config.ScrubBytesPerSecond = largeSize
		require.NoError(t, f.Close())
		var err error
		f.Store, err = Open(config)
		require.NoError(t, err)
		time.Sleep(config.ScrubInterval + blobCount/2*time.Second)
		require.InDelta(t, blobCount/2, f.GetUsage().CorruptCount, 2)
		time.Sleep(blobCount * time.Second)
		require.EqualValues(t, blobCount, f.GetUsage().CorruptCount)
	})
}
