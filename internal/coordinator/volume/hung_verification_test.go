package volume_test

import (
	"crypto/sha256"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

func TestReplicaWhoseVerificationHangsIsReplaced(t *testing.T) {
	const hangDuration = 5 * time.Minute
	var hung atomic.Pointer[core.Location]
	hangReads := errorfs.InjectorFunc(func(op errorfs.Op) error {
		replica := hung.Load()
		if replica != nil && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, replica.Blob.String()) {
			time.Sleep(hangDuration)
		}
		return nil
	})
	runCluster(t, func(c testCluster) {
		data := generateData(12 << 20)
		c.putFile(0, "old", data)
		_, others := c.splitByReplica(data)
		listReplicas := func() []core.Location {
			stored, _, err := c.Nodes[others[0]].LocateContent(c.Context(), sha256.Sum256(data))
			require.NoError(c, err)
			return stored.Replicas
		}
		hung.Store(&listReplicas()[0])
		defer time.Sleep(hangDuration)
		defer hung.Store(nil)

		link, start := newLink("new", data), time.Now()
		link.Claimant = "new"
		_, err := c.getVolume(others[0]).Link(c.Context(), link)
		require.NoError(c, err)
		require.Less(c, time.Since(start), 25*time.Second)
		time.Sleep(2 * time.Minute)
		require.Len(c, listReplicas(), 2)
		require.NotContains(c, listReplicas(), *hung.Load())
	}, disableScrubber, func(config *node.Config) { config.FS = errorfs.Wrap(config.FS, hangReads) })
}
