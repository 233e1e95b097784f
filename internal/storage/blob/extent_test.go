package blob

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// unpackedSize is too large for an extent.
const unpackedSize = testExtentSize/maxRunDivisor + 1

func runWithOneDisk(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartWithDisks(diskA)
		test(t, f)
	})
}

func appendRawBlocks(writer *Writer, data []byte) (err error) {
	state := sha256.New()
	for block := range slices.Chunk(data, testBlockSize) {
		state.Write(block)
		err = errors.Join(err, writer.AppendStoredBlock(NewRawBlock(block), GetCheckpoint(state)))
	}
	return err
}

func (f *fixture) addFragment(size int) Key {
	writer, err := f.CreateWriter(int64(size))
	require.NoError(f.t, err)
	writer.RedirectToDisk(disk.Background)
	return f.sealFragment(writer, size)
}

// sealFragment closes writer.
func (f *fixture) sealFragment(writer *Writer, size int) Key {
	defer writer.Close()
	key, data := f.generateBlob(size)
	digest := key.Fingerprint
	key.Fingerprint[0]++
	copy(key.ID[len(key.ID)-digestPrefixSize:], digest[:])
	require.NoError(f.t, appendRawBlocks(writer, data))
	_, err := writer.SealFragment(key, digest, int64(size))
	require.NoError(f.t, err)
	return key
}

// addConfirmedBlobs returns raw replicas, compressed ones and fragments in turn, which are due to move.
func (f *fixture) addConfirmedBlobs(count int) (keys []Key) {
	for index := range count {
		size := testBlockSize + 1 + f.random.IntN(2*testBlockSize)
		if f.isCompressible = index%3 == 1; index%3 == 2 {
			keys = append(keys, f.addFragment(size-testBlockSize))
		} else {
			keys = append(keys, f.addBlob(size))
		}
	}
	require.NoError(f.t, f.Confirm(keys))
	require.NoError(f.t, f.syncCatalog())
	return keys
}

// addPackedBlobs returns the keys in the order of their positions.
func (f *fixture) addPackedBlobs(count int) []Key {
	keys := f.addConfirmedBlobs(count)
	waitForDisks()
	return slices.SortedFunc(slices.Values(keys), func(a, b Key) int {
		return f.getRow(a).getPosition().Compare(f.getRow(b).getPosition())
	})
}

func (f *fixture) getRow(key Key) record {
	row, _, err := f.getRecord(key)
	require.NoError(f.t, err)
	return row
}

func (f *fixture) listExtentPaths() (paths []string) {
	for _, m := range f.listDiskMounts() {
		extents, err := m.listExtentFiles()
		require.NoError(f.t, err)
		for _, extent := range extents {
			paths = append(paths, m.getExtentPath(extent))
		}
	}
	return paths
}

func (f *fixture) readFile(path string) []byte {
	data, err := f.memory.UnsafeGetFileDataBuffer(path)
	require.NoError(f.t, err)
	return slices.Clone(data)
}

// writeFile replaces the file at path with another.
func (f *fixture) writeFile(path string, data []byte) {
	file, err := f.memory.Create(path, writeCategory)
	require.NoError(f.t, err)
	_, err = file.Write(data)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}

// requireErasedExtents checks that the extents hold nothing but live records, zeros and an index, also after a power
// cut.
func (f *fixture) requireErasedExtents() {
	f.t.Helper()
	require.Zero(f.t, f.GetUsage().GarbageBytes)
	durable := f.captureDisk()
	for _, m := range f.listDiskMounts() {
		extents, err := m.listExtentFiles()
		require.NoError(f.t, err)
		require.Equal(f.t, f.listExtents(m.id, nil), extents)
		for _, extent := range extents {
			data, err := durable.UnsafeGetFileDataBuffer(m.getExtentPath(extent))
			require.NoError(f.t, err)
			require.True(f.t, f.getExtent(m.getExtentID(extent)).matchesLength(int64(len(data))))
			index, offset, err := readIndex(strings.NewReader(string(data)), extent, int64(len(data)))
			require.NoError(f.t, err)
			if index != nil {
				data = data[:offset]
			}
			members, err := f.listMembers(m.getExtentID(extent))
			require.NoError(f.t, err)
			require.NotEmpty(f.t, members)
			for _, member := range members {
				clear(data[member.getSpan().Offset:member.getEnd()])
			}
			require.Zero(f.t, countNonzeroBytes(data), m.getExtentPath(extent))
		}
	}
}

// requireSettled waits for the background work, and checks that exactly expected remain, once each.
func (f *fixture) requireSettled(expected []Key) {
	f.t.Helper()
	waitForDisks()
	require.ElementsMatch(f.t, expected, f.requireConsistent())
	require.Zero(f.t, f.CountQueuedMoves())
	f.requireErasedExtents()
}

// captureEveryStep returns what a power cut, a kill, and a power cut that keeps half of the pages would leave before
// each write of operation, and at its end. The catalog is synced for the last two, as by a write to a Raft log.
func (f *fixture) captureEveryStep(operation func()) (images []*vfs.MemFS) {
	var mu sync.Mutex
	random := newRandom()
	f.setInterceptor(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose ||
			strings.Contains(op.Path, "DISK") {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		images = append(images, f.captureDisk())
		percent := []int{0, 50, 100}[len(images)/2%3]
		err := f.syncCatalog()
		image := cloneFiles(f.memory, vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
		images = append(images, image)
		return err
	})
	operation()
	f.setInterceptor(nil)
	mu.Lock()
	defer mu.Unlock()
	require.GreaterOrEqual(f.t, len(images), 4)
	return append(images, f.captureDisk())
}

// countDiskOperations counts the operations on the disks that isCounted selects, apart from those on their labels.
func (f *fixture) countDiskOperations(isCounted func(errorfs.Op) bool) *atomic.Int64 {
	var count atomic.Int64
	f.setInterceptor(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, "/disk") && !strings.Contains(op.Path, "DISK") && isCounted(op) {
			count.Add(1)
		}
		return nil
	})
	return &count
}

func isRead(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt }

func TestFragmentsShareOneSync(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(1)
		syncCount := f.countDiskOperations(isSync)
		for range 15 {
			keys = append(keys, f.addFragment(smallSize))
		}
		require.EqualValues(t, 15, f.CountQueuedMoves())
		require.NoError(t, f.Confirm(keys))
		f.requireSettled(keys)
		require.EqualValues(t, 1, syncCount.Load())
		require.Zero(t, f.sumFileSizes())
		require.Len(t, f.listExtentPaths(), 1)
	})
}

func TestProbesAuditsAndStartsReadNothing(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(90)
		require.Greater(t, len(f.listExtentPaths()), 1)
		readCount := f.countDiskOperations(isRead)
		for _, key := range keys {
			require.NoError(t, f.CheckPresence(key))
			reader, err := f.OpenReader(key)
			require.NoError(t, err)
			reader.Close()
		}
		require.Zero(t, readCount.Load())

		f.close()
		count := f.countDiskOperations(func(op errorfs.Op) bool { return isRead(op) || op.Kind == errorfs.OpStat })
		f.open()
		report, err := f.Audit(t.Context(), false)
		require.NoError(t, err)
		require.Zero(t, report)
		require.Less(t, count.Load(), int64(len(keys)/4))
	})
}

func TestFirstPrefetchLoadsWholeRecord(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		for _, key := range f.addPackedBlobs(3) {
			reader, err := f.OpenReader(key)
			require.NoError(t, err)
			var offsets []int64
			f.countDiskOperations(func(op errorfs.Op) bool {
				if isRead(op) {
					offsets = append(offsets, op.Offset)
				}
				return false
			})
			for index := reader.Layout().CountBlocks() - 1; index >= 0; index-- {
				require.NoError(t, reader.PrefetchBlock(t.Context(), index, disk.Foreground))
			}
			require.Equal(t, []int64{reader.row.getSpan().Offset}, offsets)
			reader.Close()
		}
	})
}

func TestAppendSurvivesCrashAtEveryStep(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		keys := append(f.addPackedBlobs(2), f.addConfirmedBlobs(4)...)
		for _, image := range f.captureEveryStep(waitForDisks) {
			f.restart(image)
			for _, key := range keys {
				require.NoError(t, f.CheckPresence(key))
			}
			f.requireSettled(keys)
			require.Zero(t, f.sumFileSizes())
		}
	})
}

func TestErasureAndCompactionSurviveCrashAtEveryStep(t *testing.T) {
	for _, deletedCount := range []int{2, 7, 9} {
		runWithOneDisk(t, func(t *testing.T, f *fixture) {
			keys := f.addPackedBlobs(9)
			require.NoError(t, f.Delete(keys[:deletedCount]))
			for _, image := range f.captureEveryStep(waitForDisks) {
				f.restart(image)
				f.requireSettled(keys[deletedCount:])
			}
		})
	}
}

func TestDrainSurvivesCrashAtEveryStep(t *testing.T) {
	for _, directories := range [][]string{{diskA}, {diskA, diskB}} {
		runWithOneDisk(t, func(t *testing.T, f *fixture) {
			keys := f.addPackedBlobs(3)
			f.restartWithDisks(directories...)
			waitForDisks()
			require.NoError(t, f.SetDiskDraining(f.getDisk(diskA).ID, true))
			for _, image := range f.captureEveryStep(waitForDisks) {
				f.restart(image)
				f.requireSettled(keys)
				require.NoError(t, f.RemoveDisk(f.getDisk(diskA).ID))
			}
		})
	}
}

// loadFormat2 returns the store that 704c5f7 left after a power cut. It has 15 blobs, of which 9 are files on two disks
// and 2 are pending. One awaits compression.
func loadFormat2(t *testing.T) *vfs.MemFS {
	archive, err := zip.OpenReader("testdata/format-2-disks.zip")
	require.NoError(t, err)
	defer archive.Close()
	memory := vfs.NewCrashableMem()
	for _, entry := range archive.File {
		if entry.FileInfo().IsDir() {
			require.NoError(t, memory.MkdirAll("/"+strings.TrimSuffix(entry.Name, "/"), 0o700))
			continue
		}
		source, err := entry.Open()
		require.NoError(t, err)
		file, err := memory.Create("/"+entry.Name, writeCategory)
		require.NoError(t, err)
		_, err = io.Copy(file, source)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom()})
}

func TestFormat2MigratesAndSurvivesCrashAtEveryStep(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.restart(loadFormat2(t))
		report, err := f.Audit(t.Context(), true)
		require.NoError(t, err)
		require.Equal(t, AuditReport{UnmovedBlobs: 11}, report)
		usage := f.GetUsage()
		require.Equal(t, []int64{15, 2, 65135}, []int64{usage.BlobCount, usage.PendingCount, usage.ContentBytes})
		keys, err := f.listKeys(tableBlobs)
		require.NoError(t, err)
		require.NoError(t, f.Confirm(keys))
		require.NoError(t, f.syncCatalog())
		for _, image := range f.captureEveryStep(waitForDisks) {
			f.restart(image)
			f.requireSettled(keys)
			packed := slices.DeleteFunc(slices.Clone(keys), func(key Key) bool {
				return !f.getRow(key).isInDiskExtent()
			})
			require.Len(t, packed, 11)
		}
		require.Contains(t, string(f.readFile(diskA+"/DISK")), "format 3")
	})
}

func TestDamagedExtentIsDetectedAndHealed(t *testing.T) {
	// Each function damages an extent of 6 blobs, and returns how many of the last it has destroyed.
	damages := map[string]func(f *fixture, path string, older []byte) (lostCount int){
		"deleted": func(f *fixture, path string, _ []byte) int {
			require.NoError(f.t, f.memory.Remove(path))
			return 6
		},
		"truncated": func(f *fixture, path string, _ []byte) int {
			data := f.readFile(path)
			f.writeFile(path, data[:len(data)-diskBlockSize])
			return 1
		},
		"older": func(f *fixture, path string, older []byte) int {
			f.writeFile(path, older)
			return 2
		},
	}
	for name, damage := range damages {
		for _, trigger := range []string{"probe", "restart", "timer", "append"} {
			t.Run(name+"/"+trigger, func(t *testing.T) {
				runWithOneDisk(t, func(t *testing.T, f *fixture) {
					keys := f.addPackedBlobs(4)
					path := f.listExtentPaths()[0]
					older := f.readFile(path)
					keys = append(keys, f.addPackedBlobs(2)...)
					intactCount := len(keys) - damage(f, path, older)
					intact, lost := slices.Clone(keys[:intactCount]), keys[intactCount:]
					switch trigger {
					case "probe":
						for index, err := range f.CheckPresences(keys, time.Second) {
							require.Equal(t, index >= intactCount, IsLost(err), "blob %d: %v", index, err)
						}
					case "restart":
						f.restart(f.memory)
					case "append":
						intact = append(intact, f.addPackedBlobs(3)...)
					}
					waitForDisks()
					require.EqualValues(t, len(lost), f.GetUsage().CorruptCount)
					require.NoError(t, f.Delete(lost))
					f.requireSettled(intact)
				})
			})
		}
	}
}

func TestExtentFromBeforeAnErasureHasItsBlobAdopted(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(6)
		path := f.listExtentPaths()[0]
		older := f.readFile(path)
		require.NoError(t, f.Delete(keys[:1]))
		f.requireSettled(keys[1:])
		diskReturned := f.WatchDiskReturns()
		f.writeFile(path, older)
		f.requireSettled(keys)
		require.Equal(t, keys[:1], f.listAdoptedBlobs())
		require.True(t, core.IsClosed(diskReturned))
	})
}

// restartWithCatalog combines the current files with the catalog of image, if it has one.
func (f *fixture) restartWithCatalog(image *vfs.MemFS, interceptor func(errorfs.Op) error) {
	combined := f.captureDisk()
	require.NoError(f.t, combined.RemoveAll("/db"))
	_, err := vfs.Clone(image, combined, "/db", "/db")
	require.NoError(f.t, err)
	f.close()
	f.memory = combined
	f.setInterceptor(interceptor)
	f.open()
}

func TestOldCatalogConfirmsNoErasedRecord(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(6)
		require.NoError(t, f.syncCatalog())
		old := f.captureDisk()
		require.NoError(t, f.Delete(keys[:1]))
		waitForDisks()
		f.restartWithCatalog(old, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && strings.HasSuffix(op.Path, extentDirectory) {
				time.Sleep(time.Second) // delays the rescan
			}
			return nil
		})
		results := f.CheckPresences(keys[:2], time.Second)
		require.Error(t, results[0])
		require.NoError(t, results[1])
		require.NoError(t, f.WaitForAdoption(t.Context()))
		require.True(t, IsLost(f.CheckPresence(keys[0])))
		require.NoError(t, f.Delete(keys[:1]))
		f.requireSettled(keys[1:])
	})
}

func TestLostCatalogIsRebuiltFromIndexesAndHeaders(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		var live, deleted []Key
		for index, key := range f.addPackedBlobs(90) {
			if index%10 == 0 {
				deleted = append(deleted, key)
			} else {
				live = append(live, key)
			}
		}
		require.NoError(t, f.Delete(deleted))
		waitForDisks()
		indexed := f.listExtents(f.getDisk(diskA).ID, func(_ uint64, usage extentUsage) bool { return usage.IsIndexed })
		require.NotEmpty(t, indexed)
		require.Less(t, len(indexed), len(f.listExtentPaths()))
		f.restartWithCatalog(vfs.NewMem(), nil)
		f.requireSettled(live)
		require.ElementsMatch(t, live, f.listAdoptedBlobs())
		require.NoError(t, f.Delete(live))
		f.requireSettled(nil)
	})
}

func TestRescanCountsErasedBytesOnce(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(12)
		id := f.getRow(keys[0]).getExtentID()
		path, _ := f.locateBlob(keys[0])
		require.NoError(t, f.Delete(keys[:1]))
		f.requireSettled(keys[1:])

		lengthened := append(f.readFile(path), 0, 0)
		f.writeFile(path, lengthened)
		f.restartWithDisks(diskA)
		f.requireSettled(keys[1:])
		usage := f.getExtent(id)
		require.EqualValues(t, len(lengthened), usage.LiveBytes+usage.SlackBytes+usage.HoleBytes)
	})
}

func TestErasureInExtentWaitsForReader(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(6)
		key := keys[slices.IndexFunc(keys, func(key Key) bool { return !f.getRow(key).Encoding.has(flagFragment) })]
		reader, err := f.OpenReader(key)
		require.NoError(t, err)
		require.NoError(t, f.Delete([]Key{key}))
		waitForDisks()
		f.requireReadable(key)
		reader.Close()
		f.requireSettled(slices.DeleteFunc(keys, func(other Key) bool { return other == key }))
	})
}

func TestFailedAppendsAndSourcesLeaveNoGarbage(t *testing.T) {
	for failedIndex := range int64(6) {
		t.Run(fmt.Sprint(failedIndex), func(t *testing.T) {
			runWithOneDisk(t, func(t *testing.T, f *fixture) {
				keys := f.addConfirmedBlobs(5)
				path, _ := f.locateBlob(keys[0])
				var writeCount atomic.Int64
				f.setInterceptor(func(op errorfs.Op) error {
					if isRead(op) && op.Path == path {
						return syscall.EIO
					}
					if op.Kind == errorfs.OpFileWriteAt && writeCount.Add(1) == 2*failedIndex+1 {
						return syscall.ENOSPC
					}
					return nil
				})
				waitForDisks()
				require.ErrorIs(t, f.CheckPresence(keys[0]), core.ErrCorrupt)
				require.NoError(t, f.Delete(keys[:1]))
				f.requireSettled(keys[1:])
			})
		})
	}
}

func TestExtentRemovedDuringAppendLosesNoNewBlob(t *testing.T) {
	runWithOneDisk(t, func(_ *testing.T, f *fixture) {
		keys := f.addConfirmedBlobs(3)
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				f.setInterceptor(nil)
				return f.memory.Remove(op.Path)
			}
			return nil
		})
		f.requireSettled(keys)
	})
}

func TestScrubberFindsBitRotInExtents(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(6)
		for _, key := range keys[:3] {
			f.flipBit(key, 0)
		}
		time.Sleep(f.config.ScrubInterval + time.Minute)
		synctest.Wait()
		require.EqualValues(t, 3, f.GetUsage().CorruptCount)
	})
}

func TestFileThatCompressionShrinksMovesIntoAnExtent(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		data := make([]byte, unpackedSize)
		key := Key{Fingerprint: sha256.Sum256(data), ID: core.BlobID{1}}
		writer, err := f.CreateWriter(unpackedSize)
		require.NoError(t, err)
		require.NoError(t, appendRawBlocks(writer, data))
		_, err = writer.Seal(key, unpackedSize)
		require.NoError(t, errors.Join(err, writer.Close(), f.Confirm([]Key{key})))
		f.requireSettled([]Key{key})
		require.True(t, f.getRow(key).isInDiskExtent())
	})
}

func TestFailedStatRemovesNoExtentWithoutRow(t *testing.T) {
	runWithOneDisk(t, func(t *testing.T, f *fixture) {
		keys := f.addPackedBlobs(3)
		path := f.listExtentPaths()[0]
		f.restartWithCatalog(vfs.NewMem(), func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && op.Path == path {
				return syscall.EIO
			}
			return nil
		})
		require.NoError(t, f.WaitForAdoption(t.Context()))
		f.setInterceptor(nil)
		f.requireSettled(keys)
	})
}
