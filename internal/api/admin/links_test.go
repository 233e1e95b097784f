package admin_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/node"
)

func (f *fixture) cutLink(first, second int) {
	f.Network.SetBlocked(f.Addresses[first], f.Addresses[second], true)
	f.Network.SetBlocked(f.Addresses[second], f.Addresses[first], true)
}

func TestBrokenLinkBetweenVotersIsReported(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		require.True(t, f.checkStop(f.Nodes[0].ID()).IsOK)
		f.cutLink(1, 2)
		require.NotEmpty(t, f.checkStop(f.Nodes[0].ID()).UnavailableShards)
		time.Sleep(40 * time.Second)
		require.Contains(t, f.fetchProblems(), "link_broken")
		require.Zero(t, fetchJSON[schema.Status](f, "GET /v1/status").ToleratedHostFailures)
		f.Network.Heal()
		time.Sleep(20 * time.Second)
		require.Empty(t, f.fetchProblems())
		require.True(t, f.checkStop(f.Nodes[0].ID()).IsOK)
	})
}

func TestReplicasOnOneHostTolerateNoFailure(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveFile("a", "content")
		f.StopNode(2)
		require.NoError(t, f.StartNode(2, func(config *node.Config) { config.Host = "host-1" }))
		time.Sleep(time.Minute)
		require.Contains(t, f.fetchProblems(), "content_misplaced")
		require.Zero(t, fetchJSON[schema.Status](f, "GET /v1/status").ToleratedHostFailures)
	}, func(config *node.Config) {
		config.FS = sizedFS{config.FS}
		if config.Host == "host-0" || config.Host == "host-3" {
			config.Blob.ReserveBytes = 1 << 50
		}
	})
}

// sizedFS reports an empty disk of 1 TiB.
type sizedFS struct{ vfs.FS }

func (sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}
