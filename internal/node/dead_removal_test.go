package node_test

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

func TestDeadHolderOfInheritedBlobsIsRemovedOnlyAfterTheirReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithInheritedBlobs(t)
		staying, leaving := cluster.Nodes[0], stopNodes(cluster, 3)[0]
		time.Sleep(6 * time.Minute)
		err := staying.RemoveMember(t.Context(), leaving)
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.ErrorContains(t, err, "dedupvol recover declare-lost "+leaving.String())

		require.NoError(t, cluster.StartNode(3))
		time.Sleep(5 * time.Minute)
		cluster.StopNode(3)
		time.Sleep(4 * time.Minute)
		require.NoError(t, staying.RemoveMember(t.Context(), leaving))
		requireFiles(t, staying, "a")
	})
}

// A forced recovery has lost the entry of a link, so nothing shows which node has its blobs.
func TestDeadNodeIsRemovedAfterAForcedRecoveryOnlyIfDeclaredLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4)
		staying, leaving := cluster.Nodes[0], stopNodes(cluster, 3)[0]
		time.Sleep(5 * time.Minute)
		require.NoError(t, staying.Control.RecordLoss(t.Context(), nil))
		linkWithoutEntry(t, staying, "a", []byte("a"))
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, staying.RemoveMember(t.Context(), leaving), "dedupvol recover resume")
		require.NoError(t, staying.ResumeReclamation(t.Context()))
		require.ErrorContains(t, staying.RemoveMember(t.Context(), leaving), "may hold the last copies")

		_, err := staying.ForceRecovery(t.Context(), []core.NodeID{leaving})
		require.NoError(t, err)
		require.NoError(t, staying.RemoveMember(t.Context(), leaving))
	})
}

func TestDeadNodeIsNotRemovedWhileTheHoldersOfAFileAreSuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 6, func(config *node.Config) {
			config.Balance.LargeClusterHosts, config.DeadTimeout = 5, time.Minute
		})
		dead := stopNodes(cluster, 5)[0]
		time.Sleep(2 * time.Minute)
		saveFiles(t, cluster.Nodes[0], "a")
		time.Sleep(5 * time.Second)
		stored, _, err := cluster.Nodes[0].LocateContent(t.Context(), sha256.Sum256([]byte("a/0")))
		require.NoError(t, err)
		var staying *node.Node
		for index, member := range cluster.Nodes[:5] {
			if slices.ContainsFunc(stored.Replicas, func(replica core.Location) bool { return replica.Node == member.ID() }) {
				cluster.StopNode(index)
			} else {
				staying = member
			}
		}
		time.Sleep(30 * time.Second)
		require.ErrorContains(t, staying.RemoveMember(t.Context(), dead), "may hold the last copies")
	})
}
