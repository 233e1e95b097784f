package maintenance_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Node 0 has lost its blob in a restore. Its fence and its audits have missed the Commit, whose epoch was far ahead.
func TestSurvivorOfALateCommitRequestsARepair(t *testing.T) {
	for name, delayCommit := range map[string]func(*nodetest.Cluster) error{
		"running": func(cluster *nodetest.Cluster) error {
			for _, other := range []int{0, 2} { // Node 1 would otherwise fence the Commit.
				cluster.Network.SetBlocked(cluster.Addresses[1], cluster.Addresses[other], true)
			}
			time.Sleep(90 * time.Second)
			return nil
		},
		"restarted": func(cluster *nodetest.Cluster) error {
			cluster.StopNode(1)
			return cluster.StartNode(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Maintenance.ReclaimDelay = time.Hour })
				time.Sleep(4 * time.Minute)
				key := blob.Key{Fingerprint: computeFingerprint(1), ID: core.NewID[core.BlobID]()}
				block := blob.StoredBlock{Data: makeContent(1), RawSize: fileSize, IsFinal: true}
				sealed := cluster.Nodes[1].Blobs.PutBlocks([]blob.SmallBlob{{Key: key, Block: block}})[0]
				require.NoError(t, sealed.Err)
				lost := core.Location{Node: cluster.Nodes[0].ID(), Blob: core.NewID[core.BlobID]()}
				replicas := []core.Location{lost, {Node: cluster.Nodes[1].ID(), Blob: key.ID}}
				require.NoError(t, delayCommit(cluster))

				client := index.NewClient(cluster.Nodes[2].Router)
				outcome, err := client.Commit(t.Context(), index.Acquisition{
					Ref:    index.Ref{Fingerprint: key.Fingerprint, ID: core.NewID[core.RefID](), Epoch: sealed.Epoch},
					Sealed: core.Content{Size: fileSize, Replicas: replicas},
				})
				require.NoError(t, err)
				require.Equal(t, index.Listed, outcome)
				cluster.Network.Heal()
				time.Sleep(time.Minute)
				entry, err := client.Lookup(t.Context(), key.Fingerprint)
				require.NoError(t, err)
				require.Len(t, entry.Replicas, 2)
				require.False(t, slices.Contains(entry.Replicas, lost), "the entry lists the lost blob")
			})
		})
	}
}
