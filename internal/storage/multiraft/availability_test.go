package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// missSplit leaves node 3 isolated, and in need of a snapshot of each half of a split.
func (c *testCluster) missSplit() {
	c.isolateNode(3)
	require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
	c.incrementCounter("z", 1)
	c.incrementCounter("a", 200)
}

func TestRunningVoterThatMissedASplitNeedsNoHandshake(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(time.Second)
		c.missSplit()
		c.crashNode(1)
		c.network.Heal()
		c.findLeader("z")
		c.incrementCounter("z", 1)
		c.requireCounter("z", 2)
	})
}

// Nodes 1 and 3 commit an entry of the right half. Node 3 then returns to a disk from before the split.
func TestOldDiskFromBeforeASplitNeedsTheHandshake(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(time.Second)
		oldDisk := c.copyDisk(3)
		c.missSplit()
		c.network.Heal()
		c.moveLeader("z", 3)
		c.moveLeader("z", 1)
		c.isolateNode(2)
		c.incrementCounter("z", 1)
		c.crashNode(3)
		c.stores[1].findReplica(c.stores[1].ListStatuses()[1].Descriptor.ID).stop()
		c.disks[3] = oldDisk
		c.network.Heal()
		c.startNode(3)
		c.moveLeader("a", 3)
		c.waitForShardCount(2)
		time.Sleep(time.Minute)
		right := c.stores[3].ListStatuses()[1]
		require.Zero(c, right.Leader)
		require.Equal(c, []core.NodeID{1}, right.AwaitedNodes)
	})
}

func TestShardDoesNotFreezeBesideANeighborWithoutAQuorum(t *testing.T) {
	runCluster(t, 3, 2, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("m", 3)
		c.crashNode(2)
		require.ErrorIs(c, c.findLeader("m").MergeLeft(c.Context()), core.ErrUnavailable)
		c.incrementCounter("z", 1)
	})
}

func TestLogsForADeadVoterShareOneLimit(t *testing.T) {
	const shardCount, maxTotalLogBytes = 8, 32 << 10
	runCluster(t, 3, 3, func(c *testCluster) {
		c.maxLogBytes, c.maxTotalLogBytes = 1<<20, maxTotalLogBytes
		c.restartNodes()
		for index := 1; index < shardCount; index++ {
			require.NoError(c, c.findLeader(formatKey(index)).Split(c.Context(), formatKey(index)))
		}
		time.Sleep(time.Second)
		c.crashNode(3)
		for index := range shardCount {
			c.incrementCounter(formatKey(index), 100)
		}
		time.Sleep(2 * time.Minute)
		byteCount := 0
		for _, r := range c.stores[1].listReplicas() {
			logBytes, err := callReplica(c.Context(), r, func() int { return r.appliedLogBytes })
			require.NoError(c, err)
			byteCount += logBytes
		}
		require.LessOrEqual(c, byteCount, maxTotalLogBytes)
		c.startNode(3)
		c.moveLeader("", 3)
		c.requireCounter(formatKey(0), 100)
	})
}

// Node 2 restarts, and node 1 reports an entry that it alone has. Node 1 then fails.
func TestReplicaNamesTheVoterThatHasItsRequiredLog(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(time.Second)
		c.crashNode(2)
		c.isolateNode(3)
		_, err := c.sendIncrement(c.newHeader("a"))
		require.ErrorIs(c, err, core.ErrOutcomeUnknown)
		c.stores[1].isDraining.Store(true) // suppresses its election
		c.network.Heal()
		c.startNode(2)
		time.Sleep(5 * time.Second)
		require.Equal(c, catchingUp, callNodeReplica(c, 2, func(r *replica) recoveryPhase { return r.recovery.phase }))
		c.crashNode(1)
		time.Sleep(5 * time.Second)
		require.Equal(c, []core.NodeID{1}, c.stores[2].ListStatuses()[0].AwaitedNodes)

		c.declareLost(1)
		c.incrementCounter("a", 1)
		require.Empty(c, c.stores[2].ListStatuses()[0].AwaitedNodes)
	})
}
