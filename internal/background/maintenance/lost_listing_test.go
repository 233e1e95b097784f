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

// startWithStaleReplica returns a cluster whose stopped node at deadIndex has the only replica of file 0. That was
// replaced, and its deletion is queued. The running nodes have then lost both listed replicas.
func startWithStaleReplica(t *testing.T) (cluster *nodetest.Cluster, member *node.Node, deadIndex int, dead core.NodeID) {
	cluster = nodetest.Start(t, 4, func(config *node.Config) { config.DeadTimeout = 20 * time.Second })
	putFile(t, cluster.Nodes[0], 0)
	time.Sleep(4 * time.Minute) // past the audits that follow a start
	listHolders := func(through *node.Node) (indexes []int) {
		stored, _, err := through.LocateContent(t.Context(), sha256.Sum256(makeContent(0)))
		require.NoError(t, err)
		for _, replica := range stored.Replicas {
			isHolder := func(n *node.Node) bool { return n != nil && n.ID() == replica.Node }
			indexes = append(indexes, slices.IndexFunc(cluster.Nodes, isHolder))
		}
		require.Len(t, indexes, 2)
		return indexes
	}
	holders := listHolders(cluster.Nodes[0])
	deadIndex, dead, member = holders[0], cluster.Nodes[holders[0]].ID(), cluster.Nodes[holders[1]]
	cluster.StopNode(deadIndex)
	time.Sleep(3 * time.Minute)
	for _, index := range listHolders(member) {
		loseOnlyBlob(t, cluster.Nodes[index])
	}
	return cluster, member, deadIndex, dead
}

func waitUntilFileIsReadable(t *testing.T, cluster *nodetest.Cluster, through *node.Node) {
	cluster.WaitUntil(func() error {
		time.Sleep(10 * time.Second)
		_, body, err := through.Volume.Get(t.Context(), "0", nil)
		if err != nil {
			return err
		}
		return body.Close()
	})
}

func TestQueuedDeletionWaitsWhileRunningNodesLackTheListedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, member, deadIndex, _ := startWithStaleReplica(t)
		require.NoError(t, cluster.StartNode(deadIndex))
		waitUntilFileIsReadable(t, cluster, member)
		time.Sleep(4 * time.Minute)
		require.Empty(t, checkCluster(t, member).Problems)
	})
}

func TestDeadNodeIsNotRemovedWhileAQueuedRepairHasNoSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, member, deadIndex, dead := startWithStaleReplica(t)
		_, err := member.Fsck.RunAndRepair(t.Context(), false)
		require.NoError(t, err)
		for range 2 { // before and after the status reports it
			require.ErrorContains(t, member.RemoveMember(t.Context(), dead), "may hold the last copies")
			time.Sleep(time.Minute)
		}

		require.NoError(t, cluster.StartNode(deadIndex))
		waitUntilFileIsReadable(t, cluster, member)
	})
}
