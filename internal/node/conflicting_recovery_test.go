package node_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Node 1 takes part in the mistaken recovery of node 0. Node 5 joins later, so node 1 has no reason to refuse it.
func TestNewMemberAdoptsNothingFromAConflictingRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		time.Sleep(time.Minute)
		partitionCluster(cluster, 2)
		time.Sleep(time.Minute)
		majority := []core.NodeID{cluster.Nodes[2].ID(), cluster.Nodes[3].ID(), cluster.Nodes[4].ID()}
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), majority)
		require.NoError(t, err)
		cluster.StopNode(1)
		_, err = cluster.Nodes[2].ForceRecovery(t.Context(), stopNodes(cluster, 0))
		require.NoError(t, err)
		cluster.Network.Heal()
		cluster.AddNode()
		cluster.WaitUntilReady()
		saveFiles(t, cluster.Nodes[5], "a")

		require.NoError(t, cluster.StartNode(1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = cluster.Nodes[5].Control.SyncFromAddress(ctx, cluster.Addresses[1])
		require.ErrorContains(t, err, "empty data directories")
		<-ctx.Done()
		for _, member := range cluster.Nodes[2:] {
			require.NoError(t, member.Control.CheckAdmission())
			requireFiles(t, member, "a")
		}
		member, _ := cluster.Nodes[2].Mirror.GetMember(cluster.Nodes[1].ID())
		require.NotEqual(t, core.Alive, member.Liveness)
	})
}
