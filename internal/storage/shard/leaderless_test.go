package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// loseNode gives the address of node to another one, as after the loss of its disk.
func (c *testCluster) loseNode(node core.NodeID) {
	c.crashNode(node)
	c.network.Attach(node.String(), rpc.NewEndpoint(node+50, nil, staticMembers{}, core.NewEpochClock(time.Second)))
}

func TestCandidateCreatesTheVoterThatMissedASplit(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.isolateNode(3)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.incrementCounter("z", 1)
		c.incrementCounter("a", 200) // Node 3 will get the left half by a snapshot.
		c.loseNode(1)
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
		c.loseNode(1)
		c.startNode(2)
		c.startNode(3)
		c.findLeader("a")
		c.requireCounter("a", 1)
	})
}
