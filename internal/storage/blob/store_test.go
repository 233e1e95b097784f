package blob

import (
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestBlobLifecycle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.config.Epochs.Observe(7)
		var keys []Key
		for _, size := range []int{
			1, testBlockSize - 1, testBlockSize, testBlockSize + 1, 2 * testBlockSize, 70 * testBlockSize,
		} {
			keys = append(keys, f.addBlob(size))
		}
		slices.SortFunc(keys, Key.Compare)
		f.requireReadable(keys...)
		require.Equal(t, keys, f.requireConsistent())

		require.NoError(t, f.Confirm([]Key{keys[1], keys[1], {}}))
		page, err := f.ListPending(keys[0], 1)
		require.NoError(t, err)
		require.Equal(t, []Info{{Key: keys[2], Size: page[0].Size, StoredSize: page[0].Size, Epoch: 7, Pending: true}},
			page)
		f.requireConsistent()

		require.NoError(t, f.Delete(slices.Concat(keys, keys)))
		require.NoError(t, f.Delete(keys))
		require.ErrorIs(t, f.CheckPresence(keys[0]), core.ErrContentMissing)
		time.Sleep(2 * compactionDelay)
		require.Zero(t, f.GetUsage())
		require.Zero(t, f.sumFileSizes())
	})
}

func TestReaderPinsDeletedBlob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{smallSize, largeSize} {
			key := f.addBlob(size)
			reader, err := f.OpenReader(key)
			require.NoError(t, err)
			require.NoError(t, f.Delete([]Key{key}))
			time.Sleep(time.Minute)
			require.Zero(t, f.sumFileSizes())
			f.requireReadable(key)
			require.ErrorIs(t, f.CheckPresence(key), core.ErrContentMissing)
			reader.Close()
			_, err = f.OpenReader(key)
			require.ErrorIs(t, err, core.ErrContentMissing)
		}
	})
}

func TestPutsShareOneSync(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addBlob(1)
		var syncCount atomic.Int32
		f.setInterceptor(func(op errorfs.Op) error {
			if isSync(op) {
				syncCount.Add(1)
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		f.addBlob(smallSize)
		require.EqualValues(t, 1, syncCount.Swap(0))
		var group errgroup.Group
		for range 40 {
			key, data := f.generateBlob(100)
			group.Go(func() error { return writeBlob(f.Store, key, data) })
		}
		require.NoError(t, group.Wait())
		require.LessOrEqual(t, syncCount.Load(), int32(2))
		require.Len(t, f.requireConsistent(), 42)
	})
}

func TestFailedSyncIsFatal(t *testing.T) {
	for _, firstSize := range []int{smallSize, largeSize} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			existing := f.addBlob(smallSize)
			f.setInterceptor(func(op errorfs.Op) error {
				if isSync(op) {
					f.setInterceptor(nil)
					return syscall.EIO
				}
				return nil
			})
			for _, size := range []int{firstSize, smallSize, largeSize} {
				key, data := f.generateBlob(size)
				require.ErrorIs(t, writeBlob(f.Store, key, data), syscall.EIO)
			}
			require.EqualValues(t, 1, f.fatalCount.Load())
			f.requireReadable(existing)
		})
	}
}

func TestCompactionMeetsSpaceGoal(t *testing.T) {
	for _, deletedPercent := range []int{15, 90} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			keys := f.addBlobs(1000, 2000)
			slices.SortFunc(keys, Key.Compare)
			deleted, live := keys[:10*deletedPercent], keys[10*deletedPercent:]
			require.NoError(t, f.Delete(deleted))
			time.Sleep(time.Minute)
			require.Less(t, float64(f.sumFileSizes()), 1.1*float64(f.GetUsage().ContentBytes))
			require.Equal(t, live, f.requireConsistent())
		})
	}
}

func TestOccasionalDeletesDoNotFragmentSegments(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const roundCount = 100
		for range roundCount {
			require.NoError(t, f.Delete(f.addBlobs(2, 20)[:1]))
			time.Sleep(time.Minute)
		}
		require.Len(t, f.requireConsistent(), roundCount)
		require.Zero(t, f.GetUsage().GarbageBytes)
		require.LessOrEqual(t, len(f.listExtents(0, nil)), 4)
	})
}

func TestDeleteDuringCompaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(10, smallSize)
		require.NoError(t, f.Delete(keys[2:]))
		f.setInterceptor(func(op errorfs.Op) error {
			if isWrite(op) {
				f.setInterceptor(nil)
				return f.Delete(keys[1:2])
			}
			return nil
		})
		time.Sleep(time.Minute)
		require.Equal(t, keys[:1], f.requireConsistent())
		require.EqualValues(t, headerSize+smallSize, f.sumFileSizes())
	})
}

func TestFullDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(300, smallSize)
		slices.SortFunc(keys, Key.Compare)
		initialSize := f.sumFileSizes()
		requireRefusal := func() {
			for _, size := range []int{smallSize, smallSize, largeSize} {
				key, data := f.generateBlob(size)
				require.ErrorIs(t, writeBlob(f.Store, key, data), core.ErrNoSpace)
			}
		}
		f.setInterceptor(func(op errorfs.Op) error {
			if isWrite(op) {
				return syscall.ENOSPC
			}
			return nil
		})
		requireRefusal()
		require.NoError(t, f.Delete(keys[30:]))
		time.Sleep(time.Minute)
		require.Equal(t, initialSize, f.sumFileSizes(), "failed compactions leave no output")
		require.Equal(t, keys[:30], f.requireConsistent())

		f.setInterceptor(nil)
		f.setAvailableBytes(32 << 10)
		requireRefusal()
		time.Sleep(time.Minute)
		require.EqualValues(t, 30*(headerSize+smallSize), f.sumFileSizes(), "compaction uses the reserve")

		f.setAvailableBytes(2 << 20)
		f.requireReadable(f.addBlob(smallSize), f.addBlob(largeSize))
		require.Len(t, f.requireConsistent(), 32)
	})
}

func TestOpenRefusesOtherFormats(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addBlob(smallSize)
		config := f.config
		config.BlockSize *= 2
		_, err := Open(config)
		require.ErrorContains(t, err, "was written with 4096")
		require.NoError(t, f.updateCatalog(func(t *transaction) error {
			t.state.Version++
			return nil
		}))
		_, err = Open(f.config)
		require.ErrorContains(t, err, "version 4")
	})
}

func TestBufferedAndDirectWritesOnDisk(t *testing.T) {
	store, data := openDiskStore(t), generateRandomBytes(3<<20+100)
	writer, err := store.CreateWriter(core.UnknownSize)
	require.NoError(t, err)
	digest := sha256.New()
	for block := range slices.Chunk(data, store.BlockSize()) {
		digest.Write(block)
		require.NoError(t, writer.AppendStoredBlock(NewRawBlock(block), GetCheckpoint(digest)))
		writer.BypassPageCache()
	}
	key := Key{Fingerprint: sha256.Sum256(data)}
	_, err = writer.Seal(key, int64(len(data)))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, store.verifyBlob(t.Context(), key, func(storedBlob, int) error { return nil }))
}

func TestPutBlocksUsesOneSyncAndRefusesOnlyInvalidBlobs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := []Key{f.addBlob(smallSize)} // creates the segment
		batch := []SmallBlob{{Block: NewRawBlock(nil)}}
		for range 50 {
			key, data := f.generateBlob(smallSize)
			keys, batch = append(keys, key), append(batch, SmallBlob{Key: key, Block: CompressBlock(data, nil)})
		}
		syncCount := 0
		f.setInterceptor(func(op errorfs.Op) error {
			if isSync(op) {
				syncCount++
			}
			return nil
		})
		results := f.PutBlocks(batch)
		require.Equal(t, 1, syncCount)
		require.ErrorIs(t, results[0].Err, core.ErrInvalid)
		for _, result := range results[1:] {
			require.Equal(t, PutResult{Epoch: f.config.Epochs.Now()}, result)
		}
		f.restart(f.captureDisk())
		require.ElementsMatch(t, keys, f.requireConsistent())
	})
}
