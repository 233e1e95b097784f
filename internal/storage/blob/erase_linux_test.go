package blob

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// fillStore writes totalSize bytes in blobs of size bytes, and returns their keys in random order.
func fillStore(t testing.TB, store *Store, size, totalSize int) []Key {
	keys, data := make([]Key, totalSize/size), generateRandomBytes(size)
	var group errgroup.Group
	group.SetLimit(256)
	for index := range keys {
		keys[index] = generateKey()
		group.Go(func() error { return writeBlob(store, keys[index], data) })
	}
	require.NoError(t, group.Wait())
	slices.SortFunc(keys, Key.Compare)
	return keys
}

func deleteAndCollect(t testing.TB, store *Store, keys []Key) {
	require.NoError(t, store.Delete(keys))
	for removedCount := 1; removedCount > 0 || store.GetUsage().GarbageBytes > 0; {
		var err error
		removedCount, err = store.segmentCollector.collectGarbage(t.Context(), false)
		require.NoError(t, err)
	}
}

func sumAllocatedBytes(t testing.TB, store *Store) (total int64) {
	store.data.extentLock.acquire()
	defer store.data.extentLock.release()
	segments, err := store.data.listExtentFiles()
	require.NoError(t, err)
	for _, segment := range segments {
		info, err := os.Stat(store.data.getExtentPath(segment))
		require.NoError(t, err)
		total += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return total
}

func TestDiskBlocksFollowLiveBytes(t *testing.T) {
	const stepCount = 9
	for size, blobCount := range map[int]int{1 << 10: 3000, 16 << 10: 1000} {
		store := openDiskStore(t)
		keys := fillStore(t, store, size, size*blobCount)
		for deleted := range slices.Chunk(keys[:blobCount*stepCount/10], blobCount/10) {
			deleteAndCollect(t, store, deleted)
			ratio := float64(sumAllocatedBytes(t, store)) / float64(store.GetUsage().ContentBytes)
			require.Less(t, ratio, 1.1, "blobs of %d bytes", size)
		}
	}
}

func TestHoleFreesBlocksAndKeepsNeighbors(t *testing.T) {
	const size = 100_000
	store := openDiskStore(t)
	keys := fillStore(t, store, size, 20*size)
	row, _, err := store.getRecord(keys[0])
	require.NoError(t, err)
	expected, err := store.segments.readSegment(row.Extent)
	require.NoError(t, err)
	clear(expected[row.Offset-headerSize : row.Offset+size])
	allocatedBytes := sumAllocatedBytes(t, store)

	deleteAndCollect(t, store, keys[:1])
	actual, err := store.segments.readSegment(row.Extent)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, actual))
	require.InDelta(t, size, allocatedBytes-sumAllocatedBytes(t, store), 3*diskBlockSize)
	require.Less(t, store.GetUsage().SlackBytes, int64(2*diskBlockSize))
}

func TestAdjacentRecordsBecomeOneHole(t *testing.T) {
	const size, deletedCount = 1000, 100
	store, data := openDiskStore(t), generateRandomBytes(size)
	blobs, keys := make([]SmallBlob, 50*deletedCount), make([]Key, deletedCount)
	for index := range blobs {
		blobs[index] = SmallBlob{Key: generateKey(), Block: CompressBlock(data, nil)}
		keys[index%deletedCount] = blobs[index].Key
	}
	require.NoError(t, store.PutBlocks(blobs)[0].Err)
	allocatedBytes := sumAllocatedBytes(t, store)
	deleteAndCollect(t, store, keys)
	require.InDelta(t, deletedCount*(size+headerSize), allocatedBytes-sumAllocatedBytes(t, store), 2*diskBlockSize)
	require.Less(t, store.GetUsage().SlackBytes, int64(2*diskBlockSize))
}

// countWrittenBytes returns the bytes of the page cache that this process has dirtied.
func countWrittenBytes(t testing.TB) int64 {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Oublock * 512
}

// BenchmarkErasure deletes random blobs from 64 MiB in rounds, and erases them after each round.
func BenchmarkErasure(b *testing.B) {
	for _, size := range []int{1 << 10, 16 << 10} {
		blobCount := 64 << 20 / size
		for _, test := range []struct{ roundCount, roundSize int }{{3, 4}, {30, blobCount * 3 / 100}} {
			b.Run(fmt.Sprintf("size=%d/deletes=%dx%d", size, test.roundCount, test.roundSize), func(b *testing.B) {
				for b.Loop() {
					store := openDiskStore(b)
					keys := fillStore(b, store, size, size*blobCount)[:test.roundCount*test.roundSize]
					start, writtenBytes := time.Now(), countWrittenBytes(b)
					for deleted := range slices.Chunk(keys, test.roundSize) {
						deleteAndCollect(b, store, deleted)
					}
					b.ReportMetric(float64(len(keys))/time.Since(start).Seconds(), "deletes/s")
					b.ReportMetric(float64(countWrittenBytes(b)-writtenBytes)/float64(len(keys)*size),
						"written/deleted")
					b.ReportMetric(float64(sumAllocatedBytes(b, store))/float64(store.GetUsage().ContentBytes),
						"disk/live")
				}
			})
		}
	}
}
