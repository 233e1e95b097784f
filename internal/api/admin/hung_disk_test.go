package admin_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/node"
)

// noReuseFS creates each write-ahead log anew, because errorfs injects nothing into a reused file.
type noReuseFS struct{ vfs.FS }

func (fs noReuseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Remove(oldName); err != nil {
		return nil, err
	}
	return fs.Create(newName, category)
}

// The node leads no shard, and no control record changes, so nothing else makes its heartbeats wait for the disk.
func TestVoterWithAHungDataDirectoryIsNotReliedOn(t *testing.T) {
	var isHung atomic.Bool
	delaySyncs := errorfs.InjectorFunc(func(op errorfs.Op) error {
		for (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && isHung.Load() {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		hung, stopping := f.Nodes[2], f.Nodes[1].ID()
		hung.Shards.Drain(t.Context())
		time.Sleep(2 * time.Minute)
		require.True(t, f.checkStop(stopping).IsOK)

		isHung.Store(true)
		defer isHung.Store(false)
		time.Sleep(35 * time.Second)
		require.NotEmpty(t, f.checkStop(stopping).UnavailableShards)
		status := fetchJSON[schema.Status](f, "GET /v1/status")
		require.False(t, status.Healthy)
		require.Zero(t, status.ToleratedHostFailures)
		require.ErrorContains(t, hung.CheckReady(t.Context()), "--data")

		isHung.Store(false)
		time.Sleep(10 * time.Second)
		require.NoError(t, hung.CheckReady(t.Context()))
		require.True(t, f.checkStop(stopping).IsOK)
	}, func(config *node.Config) {
		if config.Host == "host-2" {
			config.FS = noReuseFS{errorfs.Wrap(config.FS, delaySyncs)}
		}
	})
}
