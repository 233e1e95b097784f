package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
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
