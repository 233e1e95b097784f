package database

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWriteAheadLogsFitTheReserveOfASmallDisk(t *testing.T) {
	const capacityBytes = 1 << 30
	files := vfs.NewMem()
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes})
	db, err := Open(Config{FS: files, Directory: "/db", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	value := make([]byte, 100<<10)
	for range 640 {
		require.NoError(t, db.Set([]byte("key"), value, pebble.Sync))
	}
	names, err := files.List("/db")
	require.NoError(t, err)
	for _, name := range names {
		if info, err := files.Stat("/db/" + name); err == nil && strings.HasSuffix(name, ".log") {
			require.Less(t, info.Size(), int64(capacityBytes/8/32), name)
		}
	}
}
