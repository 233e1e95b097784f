package blob

import (
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// addRawBlob writes a confirmed blob as format 1 did.
func (f *fixture) addRawBlob(size int) Key {
	key, data := f.generateBlob(size)
	defer func() { require.NoError(f.t, f.Confirm([]Key{key})) }()
	if size <= testBlockSize {
		_, err := f.PutBlock(key, NewRawBlock(data))
		require.NoError(f.t, err)
		return key
	}
	writer, err := f.CreateWriter(int64(size))
	require.NoError(f.t, err)
	defer writer.Close()
	digest := sha256.New()
	for block := range slices.Chunk(data, testBlockSize) {
		digest.Write(block)
		require.NoError(f.t, writer.AppendStoredBlock(NewRawBlock(block), GetCheckpoint(digest)))
	}
	_, err = writer.Seal(key, int64(size))
	require.NoError(f.t, err)
	return key
}

func (f *fixture) waitForCompression() Usage {
	time.Sleep(3 * recompressionInterval)
	usage := f.GetUsage()
	require.Zero(f.t, usage.CountUncompressed())
	return usage
}

func TestBackgroundCompressionSurvivesCrashesAndRestores(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := []Key{f.addRawBlob(smallSize), f.addRawBlob(largeSize)}
		f.isCompressible = true
		keys = append(keys, f.addRawBlob(smallSize), f.addRawBlob(largeSize))
		require.NoError(t, f.syncCatalog())
		require.EqualValues(t, 4, f.GetUsage().CountUncompressed())
		var mu sync.Mutex
		images := []*vfs.MemFS{f.captureDisk()}
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mu.Lock()
				defer mu.Unlock()
				killed := cloneFiles(f.memory, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom()})
				images = append(images, f.captureDisk(), killed)
			}
			return nil
		})
		expected := f.waitForCompression()
		f.setInterceptor(nil)
		require.Greater(t, expected.SavedBytes, int64(largeSize/4))
		require.EqualValues(t, 2*(smallSize+largeSize), expected.ContentBytes+expected.SavedBytes)
		require.Less(t, f.sumFileSizes(), expected.ContentBytes+1000)

		require.NoError(t, f.syncCatalog())
		mu.Lock()
		defer mu.Unlock()
		before, after := images[0], f.captureDisk()
		for _, image := range append(images, combineDisks(t, before, after), combineDisks(t, after, before)) {
			f.restart(image)
			f.requireReconciliation(keys, nil)
			require.Equal(t, expected.ContentBytes, f.waitForCompression().ContentBytes)
			f.requireReconciliation(keys, nil)
		}
	})
}

func TestDeleteDuringBackgroundCompressionLeavesNoFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isCompressible = true
		key := f.addRawBlob(largeSize)
		reader, err := f.OpenReader(key)
		require.NoError(t, err)
		defer reader.Close()
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename {
				return f.Delete([]Key{key})
			}
			return nil
		})
		require.Zero(t, f.waitForCompression())
		require.Zero(t, f.sumFileSizes())
		f.requireReadable(key)
	})
}

func TestBackgroundCompressionKeepsIntactBlocksOfDamagedBlob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isCompressible = true
		small, large := f.addRawBlob(smallSize), f.addRawBlob(largeSize)
		f.flipBit(small, 0)
		f.flipBit(large, largeSize-1)
		require.Zero(t, f.waitForCompression().SavedBytes)
		require.ErrorIs(t, f.CheckPresence(large), core.ErrCorrupt)
		reader, err := f.OpenReader(large)
		require.NoError(t, err)
		defer reader.Close()
		_, err = reader.ReadBlock(0, make([]byte, testBlockSize+MaxProofSize))
		require.NoError(t, err)
	})
}

func TestBackgroundCompressionLeavesFreeSpaceToSaves(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isCompressible = true
		f.addRawBlob(largeSize)
		f.setAvailableBytes(uint64(f.config.ReserveBytes) + largeSize)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, f.GetUsage().CountUncompressed())
		f.setAvailableBytes(uint64(f.config.ReserveBytes) + 2*largeSize)
		require.Positive(t, f.waitForCompression().SavedBytes)
	})
}
