package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// A replica moves from node 3 to node 4 while the partition {1,4}|{2,3} heals for less than one heartbeat.
// Node 2 then has both changes in its log. If it did not know that the first is committed, it would campaign among
// the voters {1,2,3} and win with node 3, while nodes 1 and 4 are a majority of {1,2,4}.
func TestMoveDuringFlappingPartitionKeepsOneLeader(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		getStatus := func(node core.NodeID) Status { return c.stores[node].ListStatuses()[0] }
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		leader := c.findLeader("")
		require.NoError(c, leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, 4))
		time.Sleep(1500 * time.Millisecond)
		c.stopPublication()

		c.setPartitioned(2, true)
		descriptor := leader.GetStatus().Descriptor
		learner, _ := descriptor.FindReplica(4)
		require.NoError(c, leader.PromoteLearner(c.Context(), descriptor.Generation, learner))
		time.Sleep(10 * time.Millisecond)

		c.setPartitioned(3, true)
		descriptor = leader.GetStatus().Descriptor
		removed, _ := descriptor.FindReplica(3)
		ctx, cancel := context.WithTimeout(c.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(c, leader.RemoveReplica(ctx, descriptor.Generation, removed), core.ErrOutcomeUnknown)
		c.waitUntil("node 1 steps down", func() bool { return !getStatus(1).IsLeader })

		c.setPartitioned(2, false)
		for max(getStatus(1).Descriptor.Generation, getStatus(4).Descriptor.Generation) == descriptor.Generation {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
		c.setPartitioned(2, true)
		time.Sleep(2 * time.Second)

		acknowledged, err := c.sendIncrement(c.newHeader("a"))
		require.NoError(c, err)
		majorityLeader := getStatus(1).Leader
		require.LessOrEqual(c, getStatus(2).Applied.Term, getStatus(majorityLeader).Applied.Term,
			"both sides have committed")

		c.crashNode(majorityLeader)
		c.network.Heal()
		time.Sleep(5 * time.Second)
		c.requireCounter("a", acknowledged)
	})
}

// Node 3 cannot apply a merge (see TestLateMergeKeepsRowsOfNewerShard), nor the move from node 2 to node 4 that
// follows it in the log. It must not campaign among the voters {1,2,3} while nodes 1 and 4 are a majority of {1,3,4}.
func TestReplicaThatAwaitsASnapshotDoesNotCampaignOnOldMembers(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.moveLeader("", 1)
		time.Sleep(publicationDelay)
		id, resume := c.findLeader("").replica.id, make(chan struct{})
		lagging := c.stores[3].findReplica(id)
		lagging.postFunction(func() { <-resume })
		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.incrementCounter("z", 1)
		time.Sleep(publicationDelay)
		require.NoError(c, c.findLeader("").Split(c.Context(), "t"))
		c.waitUntil("node 3 has the new shard", func() bool { return len(c.stores[3].listReplicas()) == 2 })
		c.stopPublication()
		c.addVoter("", 4)
		leader := c.findLeader("")
		descriptor := leader.GetStatus().Descriptor
		second, _ := descriptor.FindReplica(2)
		// Node 2 acknowledges its removal, and does not learn that it is committed.
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
		from, to := core.NodeID(1).String(), core.NodeID(2).String()
		time.AfterFunc(time.Millisecond/2, func() { c.network.SetBlocked(from, to, true) })
		require.NoError(c, leader.RemoveReplica(c.Context(), descriptor.Generation, second))
		c.incrementCounter("a", 1)

		for _, node := range []core.NodeID{2, 3} {
			c.setPartitioned(node, true)
		}
		removed := c.stores[2].findReplica(id)
		term := removed.term.Load()
		close(resume)
		time.Sleep(10 * time.Second)
		require.Equal(c, term, removed.term.Load(), "nodes 2 and 3 held an election")

		c.network.Heal()
		c.moveLeader("", 3)
		c.requireCounter("a", 1)
		require.True(c, lagging.needsSnapshot)
	})
}

// setPartitioned separates node from nodes 1 and 4.
func (c *testCluster) setPartitioned(node core.NodeID, isBlocked bool) {
	c.setLinkBlocked(node, 1, isBlocked)
	c.setLinkBlocked(node, 4, isBlocked)
}

// stopPublication keeps publishDescriptor, which crosses partitions, from informing the stores.
func (c *testCluster) stopPublication() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.maps = []*routing.Map{c.router.Map()}
}
