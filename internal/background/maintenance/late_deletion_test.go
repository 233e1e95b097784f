package maintenance_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// A replica is replaced while its node is dead. The nodes of the listed ones are lost before its deletion is delivered.
func TestQueuedDeletionSparesTheLastReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 6, func(config *node.Config) { config.DeadTimeout = 20 * time.Second })
		member := cluster.Nodes[0]
		stopHolders := func(count int) (indexes []int, ids []core.NodeID) {
			stored, _, err := member.LocateContent(t.Context(), sha256.Sum256(makeContent(0)))
			require.NoError(t, err)
			require.Len(t, stored.Replicas, 2)
			for _, replica := range stored.Replicas[:count] {
				index := slices.IndexFunc(cluster.Nodes, func(n *node.Node) bool { return n != nil && n.ID() == replica.Node })
				cluster.StopNode(index)
				indexes, ids = append(indexes, index), append(ids, replica.Node)
			}
			member = cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n *node.Node) bool { return n != nil })]
			return indexes, ids
		}
		putFile(t, member, 0)
		time.Sleep(2 * time.Minute)
		absent, _ := stopHolders(1)
		time.Sleep(3 * time.Minute)
		_, lost := stopHolders(2)
		cluster.WaitUntil(func() error {
			_, err := member.ForceRecovery(t.Context(), lost)
			return err
		})
		survivors := slices.Clone(cluster.Addresses)
		require.NoError(t, cluster.StartNode(absent[0], func(config *node.Config) { config.JoinAddresses = survivors }))
		cluster.WaitUntilReady()

		require.NoError(t, member.ResumeReclamation(t.Context()))
		readFile := func() error {
			time.Sleep(10 * time.Second)
			_, body, err := member.Volume.Get(t.Context(), "0", nil)
			if err != nil {
				return err
			}
			return body.Close()
		}
		cluster.WaitUntil(readFile)
		time.Sleep(2 * time.Minute)
		require.Empty(t, checkCluster(t, member).Problems)
	})
}
