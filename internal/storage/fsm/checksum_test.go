package fsm

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestChecksumOmitsOnlyTheResultsWithoutAnExpiry(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	machine, state := &Machine{Kind: shard.Index}, &State{Descriptor: shard.Descriptor{Kind: shard.Index}}
	addResult := func(table Table) [sha256.Size]byte {
		key := (&Row{Table: table, Key: "key"}).AppendKey(nil, shard.Index)
		require.NoError(t, db.Set(key, codec.Encode(&routing.Result{}), pebble.NoSync))
		checksum, _, err := machine.ComputeChecksum(NewReader(db, machine, state, &WriteBackTable{}), nil)
		require.NoError(t, err)
		return checksum
	}
	initial := addResult(1)
	require.Equal(t, initial, addResult(resultTable))
	require.NotEqual(t, initial, addResult(expiringResultTable))
}

// BenchmarkChecksumOfAMillionLinks scans flushed tables that exceed the block cache, without pauses.
func BenchmarkChecksumOfAMillionLinks(b *testing.B) {
	const rowCount, table = 1_000_000, 1
	db, err := database.Open(database.Config{
		FS: vfs.Default, Directory: b.TempDir(), CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	defer db.Close()
	for index := range rowCount {
		path := fmt.Sprintf("projects/%04d/builds/%06d/artifact-%d.tar.gz", index/10_000, index/10, index%10)
		file := core.File{
			Path: core.Path(
				path,
			),
			Fingerprint: sha256.Sum256([]byte(path)),
			Size:        int64(index),
			Ref:         core.NewID[core.RefID](),
			Modified:    1 << 40,
			Attributes:  core.Attributes{ContentType: "application/gzip"},
		}
		key := (&Row{Table: table, Key: shard.Key(path)}).AppendKey(nil, shard.Namespace)
		require.NoError(b, db.Set(key, codec.Encode(&file), pebble.NoSync))
	}
	require.NoError(b, db.Flush())
	machine := &Machine{Kind: shard.Namespace, RowTypes: RowTypes{table: &core.File{}}}
	state, pageCount := &State{Descriptor: shard.Descriptor{Kind: shard.Namespace}}, 0
	for b.Loop() {
		_, scannedCount, err := machine.ComputeChecksum(NewReader(db, machine, state, &WriteBackTable{}), func() error {
			pageCount++
			return nil
		})
		require.NoError(b, err)
		require.EqualValues(b, rowCount, scannedCount)
	}
	b.ReportMetric(float64(pageCount)/float64(b.N), "pages/op")
}
