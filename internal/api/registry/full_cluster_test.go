package registry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestReadsAndDeletesContinueWithALowReserve(t *testing.T) {
	// Without the first node, a manifest has one replica, and no host can take another.
	for _, stopsNode := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c = c.withVolume(c.cluster.Nodes[0].Volume)
			deleted, expired := prepareImage(c, "deleted"), prepareImage(c, "expired")
			c.requireStatus(201, "PUT", "/v2/deleted/manifests/v1", deleted.manifest)
			expired.pushUntagged()
			expired.attachReferrer(expired.manifest, ".sig")
			c.pushBlob("leased", []byte("blob"))
			deleted.setRule(core.Policy{IsUntaggedOnly: true})
			for _, files := range c.cluster.Disks {
				files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 64 << 20})
			}
			c = c.withVolume(c.cluster.Nodes[1].Volume)
			expired.testClient = c
			if stopsNode {
				c.cluster.StopNode(0)
			}
			time.Sleep(20 * time.Second)
			c.requireStatus(507, "POST", "/v2/new/blobs/uploads/", nil)

			c.requireStatus(200, "HEAD", formatManifestURL("deleted", deleted.manifest), nil)
			c.requireStatus(202, "DELETE", "/v2/leased/blobs/"+digest.FromString("blob").String(), nil)
			c.requireStatus(202, "DELETE", "/v2/deleted/manifests/v1", nil)
			c.requireStatus(202, "DELETE", formatManifestURL("deleted", deleted.manifest), nil)
			require.NoError(t, expired.expireUntagged())
			require.Empty(t, c.listPermanentPaths())
		})
	}
}
