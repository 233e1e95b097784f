package database

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

func TestUnreadableTableIsFatal(t *testing.T) {
	var isFailing, isFatal atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	onFatal := func(error) { isFatal.Store(true) }
	db, err := Open(Config{FS: fs, Directory: "/db", Logger: slog.New(slog.DiscardHandler), OnFatal: onFatal})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Set([]byte("key"), nil, pebble.Sync))
	require.NoError(t, db.Flush())
	isFailing.Store(true)
	_, err = Get(db, []byte("key"), &codec.Empty{})
	require.ErrorIs(t, err, syscall.EIO)
	require.True(t, isFatal.Load())
}
