package shard

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A replica moves from node 3 to node 4 while the partition {1,4}|{2,3} heals for less than one heartbeat.
// Node 2 then has both changes in its log. If it did not know that the first is committed, it would campaign among
// the voters {1,2,3} and win with node 3, while nodes 1 and 4 are a majority of {1,2,4}.
func TestMoveDuringFlappingPartitionKeepsOneLeader(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		getStatus := func(node core.NodeID) Status { return c.stores[node].ListStatuses()[0] }
		setPartitioned := func(node core.NodeID, isBlocked bool) {
			c.setLinkBlocked(node, 1, isBlocked)
			c.setLinkBlocked(node, 4, isBlocked)
		}
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		leader := c.findLeader("")
		require.NoError(c, leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, 4))
		time.Sleep(1500 * time.Millisecond)
		c.mu.Lock()
		c.maps = []*Map{c.router.shards} // publishDescriptor would otherwise cross the partition
		c.mu.Unlock()

		setPartitioned(2, true)
		descriptor := leader.GetStatus().Descriptor
		learner, _ := descriptor.FindReplica(4)
		require.NoError(c, leader.PromoteLearner(c.Context(), descriptor.Generation, learner))
		time.Sleep(10 * time.Millisecond)

		setPartitioned(3, true)
		descriptor = leader.GetStatus().Descriptor
		removed, _ := descriptor.FindReplica(3)
		ctx, cancel := context.WithTimeout(c.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(c, leader.RemoveReplica(ctx, descriptor.Generation, removed), core.ErrOutcomeUnknown)
		c.waitUntil("node 1 steps down", func() bool { return !getStatus(1).IsLeader })

		setPartitioned(2, false)
		for max(getStatus(1).Descriptor.Generation, getStatus(4).Descriptor.Generation) == descriptor.Generation {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
		setPartitioned(2, true)
		time.Sleep(2 * time.Second)

		acknowledged, err := c.sendIncrement(c.newHeader("a"))
		require.NoError(c, err)
		majorityLeader := getStatus(1).Leader
		require.LessOrEqual(c, getStatus(2).Applied.Term, getStatus(majorityLeader).Applied.Term, "both sides have committed")

		c.crashNode(majorityLeader)
		c.network.Heal()
		time.Sleep(5 * time.Second)
		c.requireCounter("a", acknowledged)
	})
}
