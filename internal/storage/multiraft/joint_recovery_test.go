package multiraft

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// As in joint_test.go, the voter on node 3 moves to node 4.

// appendWithoutCommit calls change on node 1, which leads, while no other node receives its log.
func (c *testCluster) appendWithoutCommit(change func(context.Context, *Leader, *shard.Descriptor) error) {
	c.Helper()
	time.Sleep(time.Second)
	leader := c.findLeader("")
	c.isolateNode(1)
	ctx, cancel := context.WithTimeout(c.Context(), 50*time.Millisecond)
	defer cancel()
	require.Error(c, change(ctx, leader, new(leader.GetStatus().Descriptor)))
	require.Len(c, callNodeReplica(c, 1, (*replica).listPendingDescriptors), 1)
}

func runCommittedSwap(t *testing.T, test func(c *testCluster)) {
	runJointCluster(t, func(c *testCluster) {
		time.Sleep(time.Second)
		test(c)
	})
}

func runUncommittedSwap(t *testing.T, test func(c *testCluster)) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		leader := c.findLeader("")
		require.NoError(c, leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, 4))
		time.Sleep(time.Second)
		c.appendWithoutCommit(func(ctx context.Context, leader *Leader, descriptor *shard.Descriptor) error {
			outgoing, _ := descriptor.FindReplica(3)
			learner, _ := descriptor.FindReplica(4)
			return leader.SwapVoter(ctx, descriptor.Generation, outgoing, learner)
		})
		test(c)
	})
}

func runUncommittedRemoval(t *testing.T, test func(c *testCluster)) {
	runJointCluster(t, func(c *testCluster) {
		c.appendWithoutCommit(func(ctx context.Context, leader *Leader, descriptor *shard.Descriptor) error {
			return leader.RemoveReplica(ctx, descriptor.Generation, descriptor.GetOutgoingVoter())
		})
		test(c)
	})
}

func TestForcedRecoveryAtEachStepOfASwap(t *testing.T) {
	for step, runSwap := range map[string]func(*testing.T, func(*testCluster)){
		"entering": runUncommittedSwap, "joint": runCommittedSwap, "leaving": runUncommittedRemoval,
	} {
		for _, lost := range [][]core.NodeID{
			{1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}, {1, 2, 3}, {1, 2, 4}, {1, 3, 4}, {2, 3, 4},
		} {
			t.Run(fmt.Sprint(step, lost), func(t *testing.T) {
				runSwap(t, func(c *testCluster) {
					for _, node := range lost {
						c.crashNode(node)
					}
					c.network.Heal()
					require.Empty(c, c.recoverRanges(lost...))
					c.requireCounter("a", 1)
					c.disks[5] = vfs.NewCrashableMem()
					c.startNode(5)
					if len(lost) == 3 {
						c.addVoter("", 5) // One voter accepts no write.
					}
					c.incrementCounter("a", 1)
					time.Sleep(5 * time.Second)
					c.requireCounter("a", 2)
				})
			})
		}
	}
}

// Nodes 1 and 2 commit entries that the host of nodes 3 and 4 lacks. Node 2 then forgets them and the swap.
func TestOldDiskFromBeforeASwapElectsNoStaleLeader(t *testing.T) {
	for _, isLeft := range []bool{false, true} {
		runCluster(t, 4, 3, func(c *testCluster) {
			c.moveLeader("", 1)
			c.incrementCounter("a", 1)
			oldDisk := c.copyDisk(2)
			c.enterJoint()
			time.Sleep(time.Second)
			c.isolateNode(3)
			c.isolateNode(4)
			if isLeft {
				c.removeVoter("", 3)
			}
			c.incrementCounter("a", 5)
			c.crashNode(1)
			c.crashNode(2)
			c.disks[2] = oldDisk
			c.network.Heal()
			c.startNode(2)
			_, err := c.readCounter("a")
			require.ErrorIs(c, err, core.ErrUnavailable)
			c.startNode(1)
			c.requireCounter("a", 6)
		})
	}
}

// Nodes 2 and 4 commit entries after the swap. Node 2 forgets them, and nodes 1 and 3 are a majority of its voters.
func TestOldDiskAwaitsTheIncomingVoter(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		oldDisk := c.copyDisk(2)
		c.moveLeader("", 2)
		c.isolateNode(1)
		c.enterJoint()
		c.stopPublication()
		c.removeVoter("", 3)
		c.incrementCounter("a", 5)
		c.crashNode(4)
		c.crashNode(2)
		c.disks[2] = oldDisk
		c.network.Heal()
		c.startNode(2)
		_, err := c.readCounter("a")
		require.ErrorIs(c, err, core.ErrUnavailable)
		c.startNode(4)
		c.requireCounter("a", 6)
	})
}

func TestSnapshotOfAJointShardCarriesBothConfigurations(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.crashNode(2)
		c.enterJoint()
		c.incrementCounter("a", 1)
		c.disks[2] = vfs.NewCrashableMem()
		c.startNode(2)
		c.moveLeader("", 2)
		c.crashNode(1)
		c.crashNode(3)
		_, err := c.sendIncrement(c.newHeader("b"))
		require.Error(c, err, "nodes 2 and 4 are no majority of the old voters")
		c.startNode(1)
		c.startNode(3)
		c.leaveJoint("", 2)
		c.requireCounter("a", 1)
	})
}

func TestJointShardsMerge(t *testing.T) {
	for _, jointKeys := range [][]shard.Key{{""}, {"m"}, {"", "m"}} {
		runJointCluster(t, func(c *testCluster) {
			require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
			c.incrementCounter("z", 2)
			for _, key := range []shard.Key{"", "m"} {
				if !slices.Contains(jointKeys, key) {
					c.leaveJoint(key, 1)
				}
			}
			require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
			for node, store := range c.stores {
				expectedCount := 1
				if node == 3 && !slices.Contains(jointKeys, "") { // It has left the shard that remains.
					expectedCount = 0
				}
				c.waitUntil(
					"every node has the expected shards",
					func() bool { return len(store.ListStatuses()) == expectedCount },
				)
			}
			c.restartNodes()
			isJoint := new(c.findLeader("z").GetStatus().Descriptor).IsJoint()
			if require.Equal(c, slices.Contains(jointKeys, ""), isJoint); isJoint {
				c.leaveJoint("", 4)
			}
			c.requireCounters(map[shard.Key]counter{"a": 1, "z": 2})
		})
	}
}
