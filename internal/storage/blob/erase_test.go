package blob

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const recordsPerSegment = testSegmentSize/(headerSize+testBlockSize) + 1

// addSegments fills count segments, and returns a tiny blob from each.
func (f *fixture) addSegments(count int) (markers []Key) {
	for range count {
		markers = append(markers, f.addBlob(100))
		f.addBlobs(recordsPerSegment, testBlockSize)
	}
	return markers
}

func TestScatteredDeletesAreErasedWithoutCopying(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The design peak is 5,000 deletes/s of two replicas on 400 hosts. Each is in another segment here.
		const deleteCount, deletesPerSecond, syncLatency = 300, 25, 10 * time.Millisecond
		markers := f.addSegments(deleteCount)
		var writeCount atomic.Int32
		f.setInterceptor(func(op errorfs.Op) error {
			if isWrite(op) {
				writeCount.Add(1)
			} else if isSync(op) {
				time.Sleep(syncLatency)
			}
			return nil
		})
		for _, key := range markers {
			require.NoError(t, f.Delete([]Key{key}))
			require.Less(t, f.GetUsage().GarbageBytes, int64(2*deletesPerSecond*(headerSize+100)))
			time.Sleep(time.Second / deletesPerSecond)
		}
		f.requireErasure()
		require.EqualValues(t, deleteCount, writeCount.Load())
		require.Len(t, f.requireConsistent(), deleteCount*recordsPerSegment)
	})
}

func TestErasureNeedsNoFreeSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		markers, keys := f.addSegments(2), f.addBlobs(10, smallSize)
		f.setAvailableBytes(0)
		require.NoError(t, f.Delete(append(markers, keys[1:]...)))
		f.requireErasure()
		require.Len(t, f.requireConsistent(), 2*recordsPerSegment+1)
	})
}

func TestCompactionBacklogDoesNotDelayErasure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.addSegments(1)
		for range 100 {
			deleted = append(deleted, f.addBlobs(3, testBlockSize)[1:]...)
		}
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				time.Sleep(time.Minute)
			}
			return nil
		})
		require.NoError(t, f.Delete(deleted))
		time.Sleep(2 * time.Minute)
		require.NotZero(t, f.GetUsage().GarbageBytes, "the backlog remains")
		require.GreaterOrEqual(t, f.GetUsage().SlackBytes, int64(headerSize+100))
	})
}

func TestErasureWaitsForReader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		markers := f.addSegments(2)
		// The delete comes after OpenReader has read the row, and before it has registered the Reader.
		f.setInterceptor(func(errorfs.Op) error {
			f.setInterceptor(nil)
			defer time.Sleep(time.Minute)
			return f.Delete(markers)
		})
		reader, err := f.OpenReader(markers[0])
		require.NoError(t, err)
		time.Sleep(time.Minute)
		f.requireReadable(markers[0])
		require.EqualValues(t, headerSize+100, f.GetUsage().GarbageBytes)
		reader.Close()
		f.requireErasure()
	})
}

func TestRecordInUnreadableBlockIsCompacted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		markers := f.addSegments(1)
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				return syscall.EIO
			}
			return nil
		})
		require.NoError(t, f.Delete(markers))
		f.requireErasure()
	})
}

func TestErasureDoesNotRecreateLostSegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lost, markers := f.addBlob(1), f.addSegments(1)
		path, _ := f.locateBlob(lost)
		require.NoError(t, f.memory.Remove(path))
		require.NoError(t, f.Delete(markers))
		f.requireErasure()
		require.ErrorIs(t, f.CheckPresence(lost), core.ErrContentMissing)
	})
}

func TestErasureSurvivesPowerCut(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.Delete(f.addSegments(1)))
		f.requireErasure()
		require.NoError(t, f.syncCatalog())
		f.restart(f.captureDisk())
		f.requireErasure()
	})
}

func TestCompactionWaitsWhileSmallBlobsArrive(t *testing.T) {
	for name, test := range map[string]struct {
		deletedCount   int
		availableBytes uint64
		isDeferred     bool
	}{
		"some deleted": {deletedCount: 4, availableBytes: 1 << 29, isDeferred: true},
		"most deleted": {deletedCount: 12, availableBytes: 1 << 29},
		"little space": {deletedCount: 4, availableBytes: 1 << 26},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.epochInterval = 10 * time.Second
				f.restart(f.memory)
				f.memory.TestingSetDiskUsage(vfs.DiskUsage{
					TotalBytes: 1 << 30, AvailBytes: test.availableBytes, UsedBytes: 1<<30 - test.availableBytes,
				})
				keys := f.addBlobs(recordsPerSegment, testBlockSize)
				require.NoError(t, f.Delete(keys[:test.deletedCount]))
				for range 30 {
					f.addBlob(1)
					time.Sleep(time.Second)
				}
				require.Zero(t, f.GetUsage().GarbageBytes, "erasure does not wait")
				require.Equal(t, test.isDeferred, f.GetUsage().SlackBytes > 0)
				time.Sleep(2 * f.epochInterval)
				require.Zero(t, f.GetUsage().SlackBytes)
				f.requireConsistent()
			})
		})
	}
}
