package blob

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

func openDiskStore(b testing.TB) *Store {
	directory := b.TempDir()
	logger, onFatal := slog.New(slog.DiscardHandler), func(err error) { b.Error(err) }
	db, err := database.Open(database.Config{
		FS: vfs.Default, Directory: directory + "/db", Logger: logger, OnFatal: onFatal,
	})
	require.NoError(b, err)
	store, err := Open(Config{
		FS: vfs.Default, Directory: directory + "/blobs", DB: db, Epochs: core.NewEpochClock(time.Second),
		Logger: logger, OnFatal: onFatal,
	})
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, store.Close())
		require.NoError(b, db.Close())
	})
	return store
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func generateKey() Key {
	id := core.NewID[core.BlobID]()
	return Key{Fingerprint: sha256.Sum256(id[:]), ID: id}
}

// runClients times b.N operations in a closed loop, and reports their latency.
func runClients(b *testing.B, clientCount int, operation func(index int) error) {
	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	var group errgroup.Group
	b.ResetTimer()
	for range clientCount {
		group.Go(func() error {
			for index := int(startedCount.Add(1)) - 1; index < b.N; index = int(startedCount.Add(1)) - 1 {
				start := time.Now()
				if err := operation(index); err != nil {
					return err
				}
				latencies[index] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
}

func BenchmarkWrite(b *testing.B) {
	for _, test := range []struct{ size, clientCount int }{{16 << 10, 1}, {16 << 10, 64}, {32 << 20, 1}} {
		b.Run(fmt.Sprintf("size=%d/clients=%d", test.size, test.clientCount), func(b *testing.B) {
			store, data := openDiskStore(b), generateRandomBytes(test.size)
			b.SetBytes(int64(test.size))
			runClients(b, test.clientCount, func(int) error { return writeBlob(store, generateKey(), data) })
		})
	}
}

// BenchmarkCheckPresences reports the time for one of 20,000 small blobs, which share a segment.
func BenchmarkCheckPresences(b *testing.B) {
	store := openDiskStore(b)
	keys, blobs := make([]Key, 20_000), make([]SmallBlob, 20_000)
	for index := range keys {
		keys[index] = generateKey()
		blobs[index] = SmallBlob{Key: keys[index], Block: CompressBlock([]byte{1}, nil)}
	}
	require.NoError(b, store.PutBlocks(blobs)[0].Err)
	for _, batchLength := range []int{1, 100} {
		b.Run(fmt.Sprint("batch=", batchLength), func(b *testing.B) {
			for index := 0; index < b.N; index += batchLength {
				batch := keys[index%len(keys):][:batchLength]
				if err := errors.Join(store.CheckPresences(batch, time.Second)...); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
