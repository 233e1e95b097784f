package blob

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

var (
	fragmentCount = flag.Int("fragments", 100_000, "number of fragments in BenchmarkFullStore")
	dropsCaches   = flag.Bool("drop-caches", false, "drop the page cache before each start of BenchmarkFullStore")
)

// fullStore is a store with four disks, which counts their reads.
type fullStore struct {
	*Store
	directory string
	readCount atomic.Int64
}

func (s *fullStore) open(b *testing.B) {
	config := Config{Directory: s.directory + "/blobs", Epochs: core.NewEpochClock(10 * time.Second)}
	config.Logger, config.OnFatal = slog.New(slog.DiscardHandler), func(err error) { b.Error(err) }
	config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isRead(op) && strings.Contains(op.Path, extentDirectory) {
			s.readCount.Add(1)
		}
		return nil
	}))
	for index := range 4 {
		config.Disks.Directories = append(config.Disks.Directories, fmt.Sprint(s.directory, "/disk-", index))
	}
	config.Disks.SharedDirectories = config.Disks.Directories
	config.Disks.Node, config.Disks.GetCluster = 1, func() core.ClusterID { return 1 }
	var err error
	config.DB, err = database.Open(database.Config{
		FS: vfs.Default, Directory: s.directory + "/db", Logger: config.Logger, OnFatal: config.OnFatal,
	})
	require.NoError(b, err)
	s.Store, err = Open(config)
	require.NoError(b, err)
	require.NoError(b, s.WaitForAdoption(b.Context()))
}

func (s *fullStore) close(b *testing.B) {
	require.NoError(b, s.Close())
	require.NoError(b, s.config.DB.Close())
	s.Store = nil
}

// fill catalogs count fragments of 1.25 MB, in extents that are holes. Their keys ascend, which spares Pebble most
// compactions.
func (s *fullStore) fill(b *testing.B, count int) {
	random, mounts := rand.NewChaCha8([32]byte{}), s.listDiskMounts()
	row := record{StoredSize: 1_250_000, Encoding: flagFragment | flagFinal}
	row.PackedSize = s.config.getPackedSize(row)
	for index := 0; index < count; {
		m := mounts[row.Extent%uint64(len(mounts))]
		row.Disk, row.Extent, row.Offset = m.id, row.Extent+1, headerSize
		m.extentLock.acquire()
		require.NoError(b, s.updateCatalog(func(t *transaction) error {
			for ; index < count && row.Offset < s.config.ExtentSize; index++ {
				var encoded [keySize]byte
				_, _ = random.Read(encoded[:]) // never fails
				binary.BigEndian.PutUint32(encoded[:], uint32(index))
				t.replaceRecord(decodeKey(encoded[:]), nil, &row)
				row.Offset += row.PackedSize
			}
			t.updateExtent(row.getExtentID(), func(u *extentUsage) { u.Length, u.IsIndexed = u.LiveBytes, true })
			return nil
		}))
		require.NoError(b, os.WriteFile(m.getExtentPath(row.Extent), nil, 0o600))
		require.NoError(b, os.Truncate(m.getExtentPath(row.Extent), row.Offset-headerSize))
		m.extentLock.release()
	}
}

func measureResidentBytes(b *testing.B) int {
	text, err := os.ReadFile("/proc/self/statm")
	require.NoError(b, err)
	var totalPages, residentPages int
	_, err = fmt.Sscan(string(text), &totalPages, &residentPages)
	require.NoError(b, err)
	return residentPages * os.Getpagesize()
}

// BenchmarkFullStore times what a node does with its store at a start: the recovery, the audit of the files, and the
// scan of the catalog that it compares with the index.
func BenchmarkFullStore(b *testing.B) {
	store := &fullStore{directory: b.TempDir()}
	store.open(b)
	store.fill(b, *fragmentCount)
	store.close(b)
	b.Run("start", func(b *testing.B) {
		for range b.N {
			store.measureStart(b)
		}
	})
}

func (s *fullStore) measureStart(b *testing.B) {
	if debug.FreeOSMemory(); *dropsCaches {
		require.NoError(b, os.WriteFile("/proc/sys/vm/drop_caches", []byte("3"), 0))
	}
	start := time.Now()
	reportStep := func(unit string) {
		b.ReportMetric(time.Since(start).Seconds(), unit)
		start = time.Now()
	}
	s.open(b)
	defer s.close(b)
	reportStep("open-s")
	report, err := s.Audit(b.Context(), false)
	require.NoError(b, err)
	require.Zero(b, report)
	reportStep("audit-s")
	scannedCount, maxResidentBytes := 0, 0
	for after := (Key{}); scannedCount < *fragmentCount; {
		infos, err := s.Scan(after, 16<<10)
		require.NoError(b, err)
		require.NotEmpty(b, infos)
		scannedCount, after = scannedCount+len(infos), infos[len(infos)-1].Key
		maxResidentBytes = max(maxResidentBytes, measureResidentBytes(b))
	}
	reportStep("scan-s")
	b.ReportMetric(float64(maxResidentBytes)/1e6, "RSS-MB")
	b.ReportMetric(float64(s.readCount.Load()), "extent-reads")
	b.ReportMetric(float64(s.config.DB.Metrics().Total().TablesSize)/float64(*fragmentCount), "catalog-B/blob")
}
