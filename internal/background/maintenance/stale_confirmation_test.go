package maintenance_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Node 0 confirms its blob from its own index replica, which has not seen the command that unlists the blob.
func TestBlobThatAStaleEntryHasConfirmedIsStillDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(4 * time.Minute) // The audits that follow a start end.
		holder, client := cluster.Nodes[0], index.NewClient(cluster.Nodes[1].Router)
		putFile(t, holder, 1)
		time.Sleep(5 * time.Second) // Every index replica applies the Commit.
		for _, other := range cluster.Addresses[1:] {
			cluster.Network.SetBlocked(cluster.Addresses[0], other, true)
			cluster.Network.SetBlocked(other, cluster.Addresses[0], true)
		}
		entry, err := client.Lookup(t.Context(), computeFingerprint(1))
		require.NoError(t, err)
		position := slices.IndexFunc(entry.Replicas, func(replica core.Location) bool { return replica.Node == holder.ID() })
		key := blob.Key{Fingerprint: computeFingerprint(1), ID: entry.Replicas[position].Blob}
		change := index.Relisting{Expected: entry.ToContent(key.Fingerprint), Epoch: entry.LinkEpoch}
		change.Content.Replicas = slices.Delete(slices.Clone(entry.Replicas), position, position+1)
		require.NoError(t, client.Relist(t.Context(), change))
		require.EqualValues(t, 1, holder.Blobs.GetUsage().PendingCount)

		time.Sleep(time.Minute)
		require.Zero(t, holder.Blobs.GetUsage().PendingCount)
		require.NoError(t, holder.Blobs.CheckPresence(key))

		cluster.Network.Heal()
		cluster.WaitUntil(func() error {
			if holder.Blobs.CheckPresence(key) == nil {
				return fmt.Errorf("the unlisted blob %s still exists", key)
			}
			return nil
		})
		waitForBlobCount(t, cluster, 2)
	})
}
