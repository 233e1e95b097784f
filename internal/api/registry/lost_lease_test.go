package registry

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
)

// No backup has a blob without a manifest, so its lease can be all that a restore leaves lost.
func TestDeleteRemovesTheLeaseOfALostBlob(t *testing.T) { synctest.Test(t, deleteLeaseOfLostBlob) }

func deleteLeaseOfLostBlob(t *testing.T) {
	client, layer := startCluster(t), []byte("layer")
	client.pushBlob("app", layer)
	time.Sleep(time.Second) // A hedged seal can end after the save, and its blob would restore the content.
	client.deleteReplicas(layer)
	listLostEntries := func() []string {
		report, err := client.cluster.Nodes[0].Fsck.Run(t.Context(), false)
		require.NoError(t, err)
		return report.Problems[string(fsck.LostEntries)].Examples
	}
	waitForLostCount := func(expected int) {
		client.cluster.WaitUntil(func() error {
			if lost := listLostEntries(); len(lost) != expected {
				return fmt.Errorf("lost entries %q, expected %d", lost, expected)
			}
			return nil
		})
	}
	waitForLostCount(1)
	require.Contains(t, listLostEntries()[0], "app:blobs/sha256:")
	client.requireStatus(202, "DELETE", formatBlobURL("app", layer), nil)
	waitForLostCount(0)
}
