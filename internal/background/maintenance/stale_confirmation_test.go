package maintenance_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// unlistReplica removes the replica on holder from the entry of content 1.
func unlistReplica(t *testing.T, client *index.Client, holder core.NodeID) blob.Key {
	entry, err := client.Lookup(t.Context(), computeFingerprint(1))
	require.NoError(t, err)
	position := slices.IndexFunc(entry.Replicas, func(replica core.Location) bool { return replica.Node == holder })
	key := blob.Key{Fingerprint: computeFingerprint(1), ID: entry.Replicas[position].Blob}
	change := index.Relisting{Expected: entry.ToContent(key.Fingerprint), Epoch: entry.LinkEpoch}
	change.Content.Replicas = slices.Delete(slices.Clone(entry.Replicas), position, position+1)
	require.NoError(t, client.Relist(t.Context(), change))
	return key
}

// waitForDeletion waits until node 0 lacks the blob with key.
func waitForDeletion(cluster *nodetest.Cluster, key blob.Key) {
	cluster.WaitUntil(func() error {
		if cluster.Nodes[0].Blobs.CheckPresence(key) == nil {
			return fmt.Errorf("the unlisted blob %s still exists", key)
		}
		return nil
	})
}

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
		key := unlistReplica(t, client, holder.ID())
		require.EqualValues(t, 1, holder.Blobs.GetUsage().PendingCount)

		time.Sleep(time.Minute)
		require.Zero(t, holder.Blobs.GetUsage().PendingCount)
		require.NoError(t, holder.Blobs.CheckPresence(key))

		cluster.Network.Heal()
		waitForDeletion(cluster, key)
		waitForBlobCount(t, cluster, 2)
	})
}

// messageDroppingHandler serves calls and streams, so that only the node's Raft replicas are cut off.
type messageDroppingHandler struct{ rpc.Handler }

func (messageDroppingHandler) ServeMessage([]byte) {}

// A rollback restores a pending blob whose deletion was delivered. An old disk's replica answers nothing until it has
// recovered, so the test restores only the blob, within the epoch of the start.
func TestStaleEntryDoesNotConfirmARestoredBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.EpochInterval = time.Minute })
		time.Sleep(70 * time.Second) // The second epoch has begun.
		cluster.StopNode(0)
		require.NoError(t, cluster.StartNode(0))
		holder := cluster.Nodes[0]
		time.Sleep(5 * time.Second)
		putFile(t, holder, 1)
		time.Sleep(2 * time.Second) // Every index replica applies the Commit.
		cluster.Network.Attach(cluster.Addresses[0], messageDroppingHandler{holder.Endpoint})
		time.Sleep(5 * time.Second) // Other nodes take over the shards that holder led.
		key := unlistReplica(t, index.NewClient(cluster.Nodes[1].Router), holder.ID())
		waitForDeletion(cluster, key)
		time.Sleep(5 * time.Second)

		block := blob.StoredBlock{Data: makeContent(1), RawSize: fileSize, IsFinal: true}
		require.NoError(t, holder.Blobs.PutBlocks([]blob.SmallBlob{{Key: key, Block: block}})[0].Err)
		stale := index.NewClient(holder.Router).LookupLocally(t.Context(), []core.Fingerprint{key.Fingerprint})[0]
		require.Contains(t, stale.Entry.Replicas, core.Location{Node: holder.ID(), Blob: key.ID})
		time.Sleep(3 * time.Minute)

		cluster.Network.Attach(cluster.Addresses[0], holder.Endpoint)
		time.Sleep(5 * time.Minute)
		require.Error(t, holder.Blobs.CheckPresence(key))
	})
}
