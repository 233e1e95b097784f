package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The node returns without replicas, so no Raft message reaches it, and every address that it knows is stale.
func TestControlLeaderFindsANodeWhosePeersAllMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const absent = 3
		cluster := nodetest.Start(t, 4, func(config *node.Config) { config.DeadTimeout = 5 * time.Second })
		cluster.StopNode(absent)
		time.Sleep(30 * time.Second)
		for index := range absent {
			cluster.StopNode(index)
			cluster.Addresses[index] = fmt.Sprintf("moved-%d:1", index)
		}
		for index := range absent {
			joinFirstNode := func(config *node.Config) { config.JoinAddresses = cluster.Addresses[:1] }
			require.NoError(t, cluster.StartNode(index, joinFirstNode))
		}
		cluster.WaitUntilReady()
		require.NoError(t, cluster.StartNode(absent))
		cluster.WaitUntilReady()
	})
}
