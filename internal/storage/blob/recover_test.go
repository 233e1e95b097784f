package blob

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// crashImage is a disk after a power loss, with what had been acknowledged by then.
type crashImage struct {
	memory        *vfs.MemFS
	live, deleted []Key
}

func (c crashImage) requireRecovery(t *testing.T) {
	f := openFixture(t, c.memory)
	defer f.close()
	keys := f.requireConsistent()
	require.NotContains(t, f.readLog(), "does not match", "a crash needs no rescan")
	f.requireReadable(c.live...)
	for _, key := range c.deleted {
		require.False(t, slices.Contains(keys, key), "deleted blob %s is back", key)
	}
	f.requireErasure()
	require.NoError(t, f.Delete(append(keys, f.addBlob(smallSize))))
	time.Sleep(time.Minute)
	require.Zero(t, f.sumFileSizes())
	require.Zero(t, f.GetUsage())
}

func TestCrashBeforeEveryWrite(t *testing.T) {
	for seed, unsyncedPercent := range []int{0, 0, 30, 70, 100} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.random = rand.New(rand.NewPCG(uint64(seed), 0))
				cloneConfig := vfs.CrashCloneCfg{
					UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(uint64(seed), 1)),
				}
				var mu sync.Mutex
				var images []crashImage
				var live, deleted []Key
				captureImage := func(update func()) {
					mu.Lock()
					defer mu.Unlock()
					update()
					images = append(images, crashImage{
						cloneFiles(f.memory, cloneConfig), slices.Clone(live), slices.Clone(deleted),
					})
				}
				compactionCount, erasureCount := 0, 0
				f.setInterceptor(func(op errorfs.Op) (err error) {
					if seed == 1 { // as when a Raft log write syncs the shared WAL
						err = f.syncCatalog()
					}
					if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						captureImage(func() {
							if op.Kind == errorfs.OpFileWrite {
								compactionCount++
							} else if op.Kind == errorfs.OpFileWriteAt && f.isOverwrite(op) {
								erasureCount++
							}
						})
					}
					return err
				})
				for range 50 {
					switch choice := f.random.IntN(10); {
					case choice < 6 || len(live) == 0:
						key := f.addBlob(1 +
							f.random.IntN([]int{50, testBlockSize, testBlockSize, largeSize}[f.random.IntN(4)]))
						captureImage(func() { live = append(live, key) })
					case choice < 9:
						index := f.random.IntN(len(live))
						key := live[index]
						captureImage(func() { live = slices.Delete(live, index, index+1) })
						require.NoError(t, f.Delete([]Key{key}))
						captureImage(func() { deleted = append(deleted, key) })
					default:
						time.Sleep(2 * compactionDelay)
					}
				}
				f.requireConsistent() // orders the compactor's captures before the reads below
				f.setInterceptor(nil)
				require.Positive(t, compactionCount)
				require.Positive(t, erasureCount)
				for _, image := range images {
					image.requireRecovery(t)
				}
			})
		})
	}
}

func TestReplaySkipsDamagedRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(3, smallSize)
		f.flipBit(keys[0], 0)
		recovered := openFixture(t, cloneFiles(f.memory, vfs.CrashCloneCfg{}))
		defer recovered.close()
		require.ElementsMatch(t, keys[1:], recovered.requireConsistent())
		recovered.requireErasure()
	})
}

func TestReplayedRecordSurvivesPowerCut(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addBlob(smallSize)
		f.setInterceptor(func(op errorfs.Op) error {
			if isSync(op) {
				return errorfs.ErrInjected
			}
			return nil
		})
		key, data := f.generateBlob(smallSize)
		require.Error(t, writeBlob(f.Store, key, data))
		f.restart(f.memory)
		require.NoError(t, f.syncCatalog())
		f.restart(f.captureDisk())
		f.requireReadable(key)
	})
}

// killAtSync fails the sync with syncIndex and all later operations, and keeps the unsynced writes. It
// reports whether operation, or the erasure that follows it, reached that sync.
func (f *fixture) killAtSync(syncIndex int32, operation func() error) (isKilled bool) {
	var syncCount atomic.Int32
	f.setInterceptor(func(op errorfs.Op) error {
		if isSync(op) {
			syncCount.Add(1)
		}
		if syncCount.Load() > syncIndex {
			return errorfs.ErrInjected
		}
		return nil
	})
	if err := operation(); err != nil {
		require.ErrorIs(f.t, err, errorfs.ErrInjected)
	}
	time.Sleep(3 * compactionDelay)
	return syncCount.Load() > syncIndex
}

// requireDurableState checks that a power cut neither removes nor restores a blob.
func (f *fixture) requireDurableState() {
	require.NoError(f.t, f.WaitForAdoption(f.t.Context()))
	f.requireErasure()
	expected := f.requireConsistent()
	require.NoError(f.t, f.syncCatalog())
	f.restart(f.captureDisk())
	f.requireReconciliation(expected, nil)
}

func TestPowerCutAfterKillAtEverySync(t *testing.T) {
	for _, test := range []struct {
		size                    int
		isDelete, isCatalogLost bool
	}{
		{size: largeSize},
		{size: largeSize, isDelete: true},
		{size: 100},
		{size: 100, isDelete: true},
		{size: 100, isCatalogLost: true},
		{size: 100, isDelete: true, isCatalogLost: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for syncIndex, isKilled := int32(0), true; isKilled; syncIndex++ {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					existing := f.addBlobs(1, test.size)
					f.addBlobs(5, testBlockSize) // keeps the segment from being compacted
					key, data := f.generateBlob(test.size)
					isKilled = f.killAtSync(syncIndex, func() error {
						if test.isDelete {
							return f.Delete(existing)
						}
						return writeBlob(f.Store, key, data)
					})
					require.True(t, isKilled || syncIndex > 0, "the operation made no sync")
					f.close()
					if test.isCatalogLost {
						require.NoError(t, f.memory.RemoveAll("/db"))
					}
					f.open()
					f.requireDurableState()
				})
			}
		})
	}
}
