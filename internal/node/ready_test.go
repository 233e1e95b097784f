package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestNodesThatAreCutOffTogetherAreNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		time.Sleep(time.Minute)
		partitionCluster(cluster, 2)
		time.Sleep(30 * time.Second)
		for index, member := range cluster.Nodes {
			require.Equal(t, index >= 2, member.CheckReady(t.Context()) == nil, "node %d", index)
		}
		cluster.Network.Heal()
		cluster.WaitUntilReady()
	})
}

func TestOneHostWithHalfOfTheNodesIsNotReadyAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			if config.Host == "host-1" {
				config.Host = "host-0"
			}
		})
		time.Sleep(time.Minute)
		partitionCluster(cluster, 2)
		time.Sleep(30 * time.Second)
		for index, member := range cluster.Nodes {
			require.Equal(t, index >= 2, member.CheckReady(t.Context()) == nil, "node %d", index)
		}
	})
}

func TestNodesAreNotReadyWhileMostRequestsLackAQuorum(t *testing.T) {
	for _, kinds := range [][]shard.Kind{{shard.Namespace}, {shard.Namespace, shard.Control}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.Start(t, 9, func(config *node.Config) { config.Balance.LargeClusterHosts = 10 })
			time.Sleep(time.Minute)
			var stopped []int // Most hosts keep running.
			for _, kind := range kinds {
				for _, voter := range cluster.Nodes[0].Mirror.GetDirectoryEntry(kind, "").Descriptor.Replicas[:2] {
					stopped = append(stopped,
						slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool { return member.ID() == voter.Node }))
				}
			}
			for _, index := range stopped {
				cluster.StopNode(index)
			}
			time.Sleep(30 * time.Second)
			for index, member := range cluster.Nodes {
				if member == nil {
					continue
				}
				require.ErrorContains(t, member.CheckReady(t.Context()), "most requests need a shard", "node %d", index)
			}
			for _, index := range slices.Compact(slices.Sorted(slices.Values(stopped))) {
				require.NoError(t, cluster.StartNode(index))
			}
			cluster.WaitUntilReady()
		})
	}
}
