package blob

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const diskA, diskB, diskC = "/disk-a", "/disk-b", "/disk-c"

func runWithDisks(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartWithDisks(diskA, diskB)
		test(t, f)
	})
}

func (f *fixture) restartWithDisks(directories ...string) {
	f.disksConfig.Directories = directories
	f.restart(f.memory)
	synctest.Wait() // for the first scan of the movers
}

// waitForDisks lets the store notice any change to its disks, and finish its moves.
func waitForDisks() {
	time.Sleep(20 * time.Second)
	synctest.Wait()
}

func (f *fixture) getDisk(directory string) disk.Status {
	f.t.Helper()
	statuses := f.ListDisks()
	index := slices.IndexFunc(statuses, func(status disk.Status) bool { return status.Directory == directory })
	require.GreaterOrEqual(f.t, index, 0, "%s is not in %v", directory, statuses)
	return statuses[index]
}

// addMovedBlobs returns confirmed large blobs in key order, and those of them on diskA.
func (f *fixture) addMovedBlobs() (all, onDiskA []Key) {
	all = slices.SortedFunc(slices.Values(f.addBlobs(40, largeSize)), Key.Compare)
	// One move at a time, because concurrent ones all avoid a disk whose move the scheduler has delayed.
	for _, key := range all {
		require.NoError(f.t, f.Confirm([]Key{key}))
		time.Sleep(2 * moveInterval)
	}
	waitForDisks()
	onDiskA = slices.DeleteFunc(slices.Clone(all), func(key Key) bool { return !f.isInDirectory(key, diskA) })
	require.Greater(f.t, len(onDiskA), 1)
	return all, onDiskA
}

func (f *fixture) isInDirectory(key Key, directory string) bool {
	path, _ := f.locateBlob(key)
	return strings.HasPrefix(path, directory)
}

func (f *fixture) interceptDiskA(intercept func(errorfs.Op) error) {
	f.setInterceptor(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, diskA) {
			return intercept(op)
		}
		return nil
	})
}

// requireOffline checks that exactly the blobs in offline are offered for repair, and that the others work.
func (f *fixture) requireOffline(all, offline []Key) {
	f.t.Helper()
	var infos []Info
	for _, id := range f.ListOfflineDisks() {
		onDisk, err := f.ScanDisk(id, Key{}, noLimit)
		require.NoError(f.t, err)
		infos = append(infos, onDisk...)
	}
	require.Len(f.t, infos, len(offline))
	for index, key := range offline {
		require.Equal(f.t, key, infos[index].Key)
		require.ErrorIs(f.t, f.CheckPresence(key), core.ErrContentMissing)
	}
	require.EqualValues(f.t, len(offline), f.GetUsage().OfflineCount)
	require.Zero(f.t, f.GetUsage().CorruptCount)
	f.requireReadable(slices.DeleteFunc(slices.Clone(all), func(key Key) bool {
		return slices.Contains(offline, key)
	})...)
	require.Zero(f.t, f.fatalCount.Load())
}

func (f *fixture) copyTree(source, destination string) {
	_, err := vfs.Clone(f.memory, f.memory, source, destination)
	require.NoError(f.t, err)
}

func TestConcurrentMovesEmptyTheDataDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartWithDisks(diskA, diskB)
		keys := f.addBlobs(40, largeSize)
		require.NoError(t, f.Confirm(keys))
		waitForDisks()
		f.restart(f.captureDisk())
		waitForDisks()
		for _, key := range keys {
			require.False(t, f.isInDirectory(key, testDirectory))
		}
		f.requireReadable(keys...)
		require.EqualValues(t, len(keys), f.getDisk(diskA).BlobCount+f.getDisk(diskB).BlobCount)
	})
}

func TestOnlyDueLargeBlobsMoveToDisks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		small, pending, large := f.addBlob(smallSize), f.addBlob(largeSize), f.addBlob(30*testBlockSize)
		f.restartWithDisks(diskA, diskB)
		resident := f.sealFragment(f.CreateResidentWriter(), largeSize)
		require.NoError(t, f.Confirm([]Key{resident}))
		reader, err := f.OpenReader(large)
		require.NoError(t, err)
		require.NoError(t, f.Confirm([]Key{small, large}))
		waitForDisks()
		require.True(t, f.isInDirectory(small, testDirectory) && f.isInDirectory(pending, testDirectory))
		require.True(t, f.isInDirectory(resident, testDirectory))
		require.False(t, f.isInDirectory(large, testDirectory))
		f.requireReadable(large) // through the open Reader
		reader.Close()

		require.NoError(t, f.Delete([]Key{pending, resident}))
		f.restart(f.captureDisk())
		require.ElementsMatch(t, []Key{small, large}, f.requireConsistent())
		require.EqualValues(t, 30*testBlockSize, f.getDisk(diskA).ContentBytes+f.getDisk(diskB).ContentBytes)
		require.NoError(t, f.Delete([]Key{large}))
		require.Equal(t, []Key{small}, f.requireConsistent())
	})
}

func TestMoveOfFileSurvivesPowerCutAtEveryStep(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(unpackedSize)
		require.NoError(t, f.Confirm([]Key{key}))
		require.NoError(t, f.syncCatalog())
		synctest.Wait()
		for _, image := range f.captureEveryStep(waitForDisks) {
			f.restart(image)
			f.requireReadable(key)
			waitForDisks()
			require.Equal(t, []Key{key}, f.requireConsistent())
		}
	})
}

func TestDeleteDuringMoveLeavesNoFile(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{largeSize, unpackedSize} {
			key := f.addBlob(size)
			f.setInterceptor(func(op errorfs.Op) error {
				if isSync(op) && strings.HasPrefix(op.Path, "/disk") && !strings.Contains(op.Path, "DISK") {
					f.setInterceptor(nil)
					return f.Delete([]Key{key})
				}
				return nil
			})
			require.NoError(t, f.Confirm([]Key{key}))
			waitForDisks()
			require.Empty(t, f.requireConsistent())
			require.Empty(t, f.listExtentPaths())
		}
	})
}

func TestUnmountedDiskCostsOnlyItsBlobsAndReturnsWithoutLeak(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, onDiskA := f.addMovedBlobs()
		require.NoError(t, f.memory.Rename(diskA, "/unmounted"))
		require.NoError(t, f.memory.MkdirAll(diskA, 0o700))
		require.ErrorIs(t, f.CheckPresence(onDiskA[1]), disk.ErrOffline)
		f.requireOffline(all, onDiskA)
		f.restart(f.memory)
		waitForDisks()
		f.requireOffline(all, onDiskA)
		require.Equal(t, disk.Missing, f.getDisk(diskA).State)
		require.ErrorIs(t, f.RemoveDisk(f.getDisk(diskA).ID), core.ErrPrecondition)

		require.NoError(t, f.Delete(onDiskA[:1]))
		diskReturned := f.WatchDiskReturns()
		require.NoError(t, f.memory.Remove(diskA), "the mount point must still be empty")
		require.NoError(t, f.memory.Rename("/unmounted", diskA))
		waitForDisks()
		require.True(t, core.IsClosed(diskReturned))
		remaining := slices.DeleteFunc(all, func(key Key) bool { return key == onDiskA[0] })
		require.Equal(t, remaining, f.requireConsistent())
		f.requireErasedExtents()
	})
}

func TestRepeatedSyncFailuresKeepDiskOffline(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, onDiskA := f.addMovedBlobs()
		for _, expected := range []disk.State{disk.Online, disk.Online, disk.Failed} {
			f.interceptDiskA(func(op errorfs.Op) error {
				if isSync(op) {
					return syscall.EIO
				}
				return nil
			})
			waitForDisks()
			f.requireOffline(all, onDiskA)
			f.setInterceptor(nil)
			waitForDisks()
			require.Equal(t, expected, f.getDisk(diskA).State)
		}
		require.NoError(t, f.Delete(onDiskA))
		require.NoError(t, f.RemoveDisk(f.getDisk(diskA).ID))
		require.Len(t, f.ListDisks(), 1)

		f.restart(f.memory) // The removed disk works again, and still has the deleted files.
		waitForDisks()
		require.Equal(t, core.Draining, f.getDisk(diskA).Role)
		require.EqualValues(t, len(onDiskA), f.GetUsage().PendingCount)
	})
}

func TestUnreadableSectorCostsOneBlob(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		_, onDiskA := f.addMovedBlobs()
		path, offset := f.locateBlob(onDiskA[0])
		f.interceptDiskA(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == path && op.Offset == offset {
				return syscall.EIO
			}
			return nil
		})
		report, err := f.Audit(t.Context(), true)
		require.NoError(t, err)
		require.Equal(t, []int64{1, 0}, []int64{report.CorruptBlobs, report.MissingBlobs})
		f.restart(f.memory) // The sector is readable again.
		f.requireConsistent()
	})
}

func TestHungDiskDelaysNoSmallBlobAndNoStart(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, onDiskA := f.addMovedBlobs()
		reader, err := f.OpenReader(onDiskA[0])
		require.NoError(t, err)
		resumed := make(chan struct{})
		hang := func(errorfs.Op) error {
			<-resumed
			return nil
		}
		f.interceptDiskA(hang)
		buffer, readErr := make([]byte, testBlockSize+MaxProofSize), make(chan error)
		go func() {
			_, err := reader.ReadBlock(0, buffer)
			reader.Close()
			readErr <- err
		}()
		waitForDisks()
		start := time.Now()
		require.NoError(t, f.Delete([]Key{f.addBlob(smallSize), f.addBlob(largeSize)}))
		require.Zero(t, f.GetUsage().OfflineCount)
		require.Zero(t, time.Since(start))
		require.ErrorIs(t, <-readErr, core.ErrContentMissing)
		require.Equal(t, disk.Hung, f.getDisk(diskA).State)

		f.close()
		f.interceptDiskA(hang)
		f.open()
		f.requireOffline(all, onDiskA)
		close(resumed)
		waitForDisks()
		require.Zero(t, countNonzeroBytes(buffer), "the abandoned read wrote to the caller's buffer")
		require.Equal(t, all, f.requireConsistent())
	})
}

func TestMovedDisksKeepTheirBlobsAndCopyIsRefused(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, _ := f.addMovedBlobs()
		id := f.getDisk(diskA).ID
		require.NoError(t, f.memory.Rename(diskB, diskC))
		require.NoError(t, f.memory.Rename(diskA, diskB))
		f.restartWithDisks(diskB, diskC)
		f.requireOffline(all, nil)
		require.Equal(t, id, f.getDisk(diskB).ID)

		f.copyTree(diskB, diskA)
		f.restartWithDisks(diskA, diskB, diskC)
		require.Contains(t, f.getDisk(diskA).Reason, "copy of disk "+id.String())
		require.Equal(t, all, f.requireConsistent())
	})
}

func TestOldCatalogFindsMovedBlobs(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		inFile, inExtent := f.addBlob(unpackedSize), f.addBlob(largeSize)
		old := f.captureDisk()
		require.NoError(t, f.Confirm([]Key{inFile, inExtent}))
		waitForDisks()
		require.False(t, f.isInDirectory(inFile, testDirectory) || f.isInDirectory(inExtent, testDirectory))
		restored := f.captureDisk()
		require.NoError(t, restored.RemoveAll("/db"))
		_, err := vfs.Clone(old, restored, "/db", "/db")
		require.NoError(t, err)
		f.close()
		f.memory = restored
		rescanAllowed := make(chan struct{})
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, extentDirectory) {
				<-rescanAllowed
			}
			return nil
		})
		f.open()
		fileErr, extentErr := f.CheckPresence(inFile), f.CheckPresence(inExtent)
		close(rescanAllowed)
		require.NoError(t, fileErr)
		require.ErrorIs(t, extentErr, core.ErrUnavailable, "only the extent has the position of its record")
		require.Zero(t, f.GetUsage().CorruptCount)
		synctest.Wait() // No time passes.
		require.NoError(t, f.CheckPresence(inExtent))
		require.ElementsMatch(t, []Key{inFile, inExtent}, f.requireConsistent())
	})
}

func TestNewNodeTakesOverDisksOnlyOfGoneNode(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, _ := f.addMovedBlobs()
		emptied := f.captureDisk()
		require.NoError(t, emptied.RemoveAll("/db"))
		require.NoError(t, emptied.RemoveAll("/data"))
		gone := make(chan struct{})
		f.disksConfig.Node++
		f.disksConfig.IsNodeGone = func(core.NodeID) bool { return core.IsClosed(gone) }
		f.restart(emptied)
		require.Equal(t, disk.Refused, f.getDisk(diskA).State)
		require.Empty(t, f.requireConsistent())
		close(gone)
		waitForDisks()
		require.Equal(t, all, f.requireConsistent())
	})
}

func TestDrainedDisksCanBeRemoved(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		all, _ := f.addMovedBlobs()
		for _, step := range [][2]string{{diskA, diskB}, {diskB, testDirectory}} {
			id := f.getDisk(step[0]).ID
			require.ErrorContains(t, f.RemoveDisk(id), "is active")
			require.NoError(t, f.SetDiskDraining(id, true))
			require.ErrorContains(t, f.RemoveDisk(id), "still holds")
			f.restart(f.captureDisk())
			waitForDisks()
			require.NoError(t, f.RemoveDisk(id))
			require.False(t, slices.ContainsFunc(all, func(key Key) bool { return !f.isInDirectory(key, step[1]) }))
		}
		f.restart(f.captureDisk())
		require.Empty(t, f.ListDisks())
		require.Equal(t, all, f.requireConsistent())
	})
}

func TestUploadContinuesOnDiskWhenDataDirectoryFills(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.usedPercents.Store(diskB, 100)
		waitForDisks()
		writeCount := 0
		f.setInterceptor(func(op errorfs.Op) error {
			if isWrite(op) && strings.HasPrefix(op.Path, testDirectory) {
				if writeCount++; writeCount == 11 {
					f.usedPercents.Store(testDirectory, 100)
				}
			}
			return nil
		})
		keys := f.addBlobs(2, 100*testBlockSize+1)
		require.Equal(t, 11, writeCount)
		f.restart(f.captureDisk())
		f.requireReadable(keys...)
		require.EqualValues(t, 2, f.getDisk(diskA).BlobCount)
		f.requireConsistent()

		f.usedPercents.Store(diskA, 100)
		_, err := f.CreateWriter(largeSize)
		require.ErrorIs(t, err, core.ErrNoSpace)
		waitForDisks()
		require.Equal(t, disk.Online, f.getDisk(diskA).State)
	})
}

// The drain is canceled while a move selects its target, so that the source is the only active disk.
func TestCanceledDrainKeepsEveryBlob(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartWithDisks(diskA)
		key := f.addBlob(unpackedSize)
		require.NoError(t, f.Confirm([]Key{key}))
		waitForDisks()
		id, queryCount := f.getDisk(diskA).ID, 0
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpGetDiskUsage || op.Path != testDirectory {
				return nil
			}
			if !f.findMount(id).isDraining() {
				return nil
			}
			if queryCount++; queryCount == 2 {
				f.usedPercents.Store(testDirectory, 100)
				return f.SetDiskDraining(id, false)
			}
			return nil
		})
		require.NoError(t, f.SetDiskDraining(id, true))
		waitForDisks()
		require.Equal(t, core.Active, f.getDisk(diskA).Role)
		f.requireReadable(key)
		require.Equal(t, []Key{key}, f.requireConsistent())
	})
}

// A run that selected its target before the drain starts after the check for blobs, while the registry is synced.
func TestQueuedRunMovesNoBlobToRemovedDisk(t *testing.T) {
	for name, size := range map[string]int{"extent": largeSize, "file": unpackedSize} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(t *testing.T, f *fixture) {
				key, id := f.addBlob(size), f.getDisk(diskA).ID
				target, run := f.findMount(id), []storedBlob{{key, f.getRow(key)}}
				require.NoError(t, f.SetDiskDraining(id, true))
				require.NoError(t, f.disks.Remove(id, func(isOnline bool) error {
					require.NoError(t, f.checkDiskIsEmpty(id, isOnline))
					return target.receiveBlobs(t.Context(), f.data, run)
				}))
				f.requireReadable(key)
			})
		})
	}
}

func TestRunThatFailsBetweenTransactionsRemovesItsMovedSources(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addBlobs(maxTransactionKeys+2, largeSize)
		slices.SortFunc(keys, Key.Compare)
		var run []storedBlob
		var sourcePaths []string
		for _, key := range keys {
			path, _ := f.locateBlob(key)
			run, sourcePaths = append(run, storedBlob{key, f.getRow(key)}), append(sourcePaths, path)
		}
		last := run[len(run)-1]
		lastRowKey := encodeRowKey(tableBlobs, last.key)
		f.interceptDiskA(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "extents/") {
				return f.config.DB.Set(lastRowKey, []byte("unreadable"), pebble.NoSync)
			}
			return nil
		})
		require.Error(t, f.findMount(f.getDisk(diskA).ID).receiveBlobs(t.Context(), f.data, run))
		f.setInterceptor(nil)
		require.NoError(t, f.config.DB.Set(lastRowKey, codec.Encode(&last.record), pebble.NoSync))

		for index, path := range sourcePaths {
			_, err := f.memory.Stat(path)
			require.Equal(t, index < maxTransactionKeys, err != nil, "source %d is removed", index)
		}
		f.requireReadable(keys...)
	})
}

// The upload selects its disk before the drain, and continues after the check for blobs, while the registry is synced.
func TestPausedUploadAvoidsRemovedDisk(t *testing.T) {
	for name, isRedirected := range map[string]bool{"created on the disk": false, "redirected to the disk": true} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(t *testing.T, f *fixture) {
				if !isRedirected {
					f.usedPercents.Store(testDirectory, 95)
				}
				id, resumed, uploadResult := f.getDisk(diskA).ID, make(chan struct{}), make(chan error)
				f.interceptDiskA(func(errorfs.Op) error {
					<-resumed
					return nil
				})
				key, data := f.generateBlob(unpackedSize)
				go func() {
					writer, err := f.CreateWriter(unpackedSize)
					if err == nil {
						writer.RedirectToDisk(disk.Background)
						appendErr := appendBlocks(writer, data)
						_, sealErr := writer.Seal(key, unpackedSize)
						err = errors.Join(appendErr, sealErr, writer.Close())
					}
					uploadResult <- err
				}()
				synctest.Wait()
				require.NoError(t, f.SetDiskDraining(id, true))
				require.NoError(t, f.disks.Remove(id, func(isOnline bool) error {
					require.NoError(t, f.checkDiskIsEmpty(id, isOnline))
					close(resumed)
					return <-uploadResult
				}))
				f.requireReadable(key)
				require.Equal(t, []Key{key}, f.requireConsistent())
			})
		})
	}
}

func TestSealAddsNoRowForDiskThatFailedAndWasRemoved(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		f.usedPercents.Store(testDirectory, 95)
		id, uploadResult := f.getDisk(diskA).ID, make(chan error)
		key, data := f.generateBlob(largeSize)
		f.catalogLock.acquire()
		go func() { uploadResult <- writeBlob(f.Store, key, data) }()
		synctest.Wait()
		f.interceptDiskA(func(errorfs.Op) error { return syscall.EIO })
		waitForDisks()
		require.NoError(t, f.RemoveDisk(id))
		f.catalogLock.release()
		require.ErrorIs(t, <-uploadResult, disk.ErrOffline)
		require.Zero(t, f.GetUsage().BlobCount)
	})
}

func TestMoverFindsBlobWhoseRowIsCommittedAfterAScan(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		f.catalogLock.acquire()
		time.AfterFunc(3*moveInterval, f.catalogLock.release)
		key := f.addFragment(largeSize)
		require.NoError(t, f.Confirm([]Key{key}))
		waitForDisks()
		require.True(t, f.isInDirectory(key, diskA))
	})
}
