package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// declareLost tells the running nodes that the disk of node is gone, without forcing any shard.
func (c *testCluster) declareLost(node core.NodeID) {
	for _, store := range c.stores {
		store.endpoint.Losses().AddNodes([]core.NodeID{node})
	}
}

func TestCandidateCreatesTheVoterThatMissedASplit(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.isolateNode(3)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.incrementCounter("z", 1)
		c.incrementCounter("a", 200) // Node 3 will get the left half by a snapshot.
		c.crashNode(1)
		c.declareLost(1)
		c.network.Heal()
		c.findLeader("z")
		c.requireCounter("z", 1)
	})
}

func TestFollowersCommitARemovalWithoutItsLeader(t *testing.T) {
	runCluster(t, 4, 4, func(c *testCluster) {
		c.incrementCounter("a", 1)
		c.removeVoter("", 4)
		c.crashNode(2) // The entry is durable, and its commit is not.
		c.crashNode(3)
		c.waitUntil("the replica is removed", func() bool {
			c.stores[4].shards.Update(c.stores[1].ListStatuses()[0].Descriptor)
			return len(c.stores[4].ListStatuses()) == 0
		})
		c.crashNode(1)
		c.startNode(2)
		c.startNode(3)
		c.declareLost(1)
		c.findLeader("a")
		c.requireCounter("a", 1)
	})
}
