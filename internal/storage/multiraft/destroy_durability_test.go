package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfAReplicaSurvivesAPowerCut(t *testing.T) {
	runCluster(t, 4, 4, func(c *testCluster) {
		c.incrementCounter("a", 3)
		c.isolateNode(2)
		c.removeVoter("", 2)
		store := c.stores[2]
		store.removeSuperseded(store.listReplicas()[0], c.findLeader("").GetStatus().Descriptor)
		c.crashNode(2)
		c.startNode(2)
		require.Empty(c, c.stores[2].ListStatuses())
	})
}
