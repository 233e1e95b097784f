package blob

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// smallBlobDesign is one way to store small blobs durably.
type smallBlobDesign struct {
	name        string
	putBlob     func(*Store, Key, []byte) error
	deleteBlobs func(*Store, []Key) error
}

var smallBlobDesigns = []smallBlobDesign{
	{"segments", writeBlob, (*Store).Delete},
	{"pebble", putPebbleValue, deletePebbleValues},
	{"files", putFile, (*Store).unlinkFiles},
}

func putPebbleValue(s *Store, key Key, data []byte) error {
	return s.config.DB.Set(encodeRowKey("bx", key), data, pebble.Sync)
}

func deletePebbleValues(s *Store, keys []Key) error {
	batch := s.config.DB.NewBatch()
	for _, key := range keys {
		_ = batch.DeleteSized(encodeRowKey("bx", key), 16<<10, nil)
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

// putFile treats the directory as the catalog, which is the cheapest form of this design.
func putFile(s *Store, key Key, data []byte) error {
	file, err := os.Create(s.getFilePath(key))
	if err != nil {
		return err
	}
	_, err = file.Write(append(header{key: key, size: int64(len(data))}.appendTo(nil), data...))
	return errors.Join(err, file.Sync(), file.Close(), s.syncDirectory(filepath.Dir(file.Name())))
}

func getResourceUsage(b *testing.B) (cpuSeconds, writtenBytes float64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9, float64(usage.Oublock * 512)
}

// sumAllocatedBytes omits Pebble's WAL files, whose size is bounded.
func sumAllocatedBytes(directory string) (total float64) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) != ".log" {
			total += float64(info.Sys().(*syscall.Stat_t).Blocks * 512)
		}
		return nil
	})
	return total
}

func BenchmarkSmallBlobDesigns(b *testing.B) {
	const size = 16 << 10
	data := generateRandomBytes(1024 * size)
	for _, clientCount := range []int{1, 64} {
		for _, design := range smallBlobDesigns {
			b.Run(fmt.Sprintf("clients=%d/%s", clientCount, design.name), func(b *testing.B) {
				directory := b.TempDir()
				store, keys := openDiskStore(b, directory), make([]Key, b.N)
				startSeconds, startBytes := getResourceUsage(b)
				runClients(b, clientCount, func(index int) error {
					keys[index] = generateKey()
					return design.putBlob(store, keys[index], data[index%1024*size:][:size])
				})
				require.NoError(b, store.config.DB.Flush())
				endSeconds, endBytes := getResourceUsage(b)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "puts/s")
				b.ReportMetric((endSeconds-startSeconds)*1e6/float64(b.N), "cpu-us/op")
				b.ReportMetric((endBytes-startBytes)/float64(b.N*size), "written/byte")
				b.ReportMetric(sumAllocatedBytes(directory)/float64(b.N*size), "space/byte")
				if liveCount := b.N / 10; liveCount > 0 && clientCount > 1 {
					slices.SortFunc(keys, func(a, b Key) int { return slices.Compare(a.ID[:], b.ID[:]) })
					require.NoError(b, design.deleteBlobs(store, keys[liveCount:]))
					require.NoError(b, store.config.DB.Flush())
					time.Sleep(8 * time.Second)
					b.ReportMetric(sumAllocatedBytes(directory)/float64(liveCount*size), "space/byte-after-delete")
				}
			})
		}
	}
}

// writeLargeFile writes 32 copies of block with the given open flags, and syncs unless isDuplicate.
func writeLargeFile(s *Store, flags int, block []byte, isDuplicate bool) error {
	file, err := os.OpenFile(s.getFilePath(generateKey()), os.O_CREATE|os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if flags&syscall.O_DIRECT != 0 {
		err = syscall.Fallocate(int(file.Fd()), 0, 0, int64(32*len(block)))
	}
	for count := 0; count < 32 && err == nil; count++ {
		_, err = file.Write(block)
	}
	if isDuplicate {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return errors.Join(err, file.Sync(), s.syncDirectory(filepath.Dir(file.Name())), s.syncCatalog())
}

func writePacedFile(s *Store, _ int, block []byte, isDuplicate bool) error {
	writer, err := s.CreateWriter(0)
	if err != nil {
		return err
	}
	for count := 0; count < 32 && err == nil; count++ {
		err = writer.AppendBlock(block, Checkpoint{})
	}
	if err == nil && !isDuplicate {
		_, err = writer.Seal(generateKey(), writer.size)
	}
	return errors.Join(err, writer.Close())
}

// BenchmarkLargeBlobDesigns writes 32 MiB files from four clients, while a fifth puts small blobs.
func BenchmarkLargeBlobDesigns(b *testing.B) {
	block, err := syscall.Mmap(-1, 0, 1<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(b, err)
	copy(block, generateRandomBytes(len(block)))
	for _, duplicatePercent := range []int{0, 70} {
		for _, design := range []struct {
			name  string
			flags int
			write func(*Store, int, []byte, bool) error
		}{{"paced", 0, writePacedFile}, {"unpaced", 0, writeLargeFile}, {"direct", syscall.O_DIRECT, writeLargeFile}} {
			b.Run(fmt.Sprintf("duplicates=%d/%s", duplicatePercent, design.name), func(b *testing.B) {
				store := openDiskStore(b, b.TempDir())
				var latencies []time.Duration
				var isDone atomic.Bool
				var group errgroup.Group
				group.Go(func() (err error) {
					for ; err == nil && (len(latencies) == 0 || !isDone.Load()); time.Sleep(time.Millisecond) {
						start := time.Now()
						_, err = store.Put(generateKey(), block[:16<<10])
						latencies = append(latencies, time.Since(start))
					}
					return err
				})
				b.SetBytes(32 << 20)
				startSeconds, _ := getResourceUsage(b)
				runClients(b, 4, func(index int) error { return design.write(store, design.flags, block, index*30%100 < duplicatePercent) })
				endSeconds, _ := getResourceUsage(b)
				isDone.Store(true)
				require.NoError(b, group.Wait())
				slices.Sort(latencies)
				b.ReportMetric((endSeconds-startSeconds)*1e3/float64(b.N), "cpu-ms/op")
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "small-p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "small-p99-ms")
			})
		}
	}
}
