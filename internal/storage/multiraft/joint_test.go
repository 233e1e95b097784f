package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// In these tests the voter on node 3 moves to node 4, which is on the same host.

// runJointCluster starts test with a joint configuration that node 1 leads, and counter "a" at 1.
func runJointCluster(t *testing.T, test func(c *testCluster)) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		c.enterJoint()
		test(c)
	})
}

func (c *testCluster) enterJoint() {
	c.Helper()
	leader := c.findLeader("")
	require.NoError(c, leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, 4))
	time.Sleep(2 * time.Second)
	descriptor := leader.GetStatus().Descriptor
	outgoing, _ := descriptor.FindReplica(3)
	learner, _ := descriptor.FindReplica(4)
	require.NoError(c, leader.SwapVoter(c.Context(), descriptor.Generation, outgoing, learner))
}

func (c *testCluster) leaveJoint(key shard.Key, leader core.NodeID) {
	c.Helper()
	c.moveLeader(key, leader)
	c.removeVoter(key, 3)
	descriptor := c.findLeader(key).GetStatus().Descriptor
	require.False(c, descriptor.IsJoint())
	require.Len(c, descriptor.Replicas, 3)
	require.Equal(c, 3, descriptor.CountVoters())
}

func TestSwapToleratesTheCrashOfEachHost(t *testing.T) {
	for _, host := range [][]core.NodeID{{1}, {2}, {3, 4}} {
		for _, step := range []string{"entered", "restarted", "left"} {
			t.Run(fmt.Sprint(host, step), func(t *testing.T) {
				runJointCluster(t, func(c *testCluster) {
					switch step {
					case "restarted":
						c.restartNodes()
						time.Sleep(5 * time.Second)
					case "left":
						c.leaveJoint("", 1)
					}
					for _, node := range host {
						c.crashNode(node)
					}
					c.incrementCounter("a", 1)
					if step != "left" {
						c.leaveJoint("", slices.Min(slices.Collect(maps.Keys(c.stores))))
					}
					c.requireCounter("a", 2)
				})
			})
		}
	}
}

// Nodes 1 and 4 are a majority of the new configuration, and nodes 2 and 3 of the old one.
func TestJointShardNeedsBothMajorities(t *testing.T) {
	runJointCluster(t, func(c *testCluster) {
		time.Sleep(time.Second)
		c.requireCounter("a", 1)
		leader := c.findLeader("")
		require.Nil(c, leader.replica.reportLeaderTerm(leader.GetStatus().Descriptor.Generation), "reads use witnesses")
		c.crashNode(2)
		c.crashNode(3)
		_, err := c.readCounter("a")
		require.ErrorIs(c, err, core.ErrUnavailable)
		_, err = c.sendIncrement(c.newHeader("b"))
		require.Error(c, err)

		c.recoverRanges(2, 3)
		require.False(c, new(c.findLeader("").GetStatus().Descriptor).IsJoint())
		c.incrementCounter("a", 1)
		c.requireCounter("a", 2)
	})
}

func TestHandshakeOfAJointShardAwaitsBothConfigurations(t *testing.T) {
	for _, silent := range []core.NodeID{3, 4} {
		runJointCluster(t, func(c *testCluster) {
			time.Sleep(time.Second)
			c.crashNode(silent)
			c.crashNode(2)
			c.startNode(2)
			time.Sleep(5 * time.Second)
			require.Equal(c, []core.NodeID{silent}, c.stores[2].ListStatuses()[0].AwaitedNodes)
		})
	}
}

func TestJointShardSplitsAndAcceptsNoOtherChange(t *testing.T) {
	runJointCluster(t, func(c *testCluster) {
		leader := c.findLeader("")
		descriptor := leader.GetStatus().Descriptor
		second, _ := descriptor.FindReplica(2)
		require.Error(c, leader.RemoveReplica(c.Context(), descriptor.Generation, second))
		require.NoError(c, leader.Split(c.Context(), "m"))
		c.moveLeader("m", 3)
		c.incrementCounter("z", 1)
		for _, key := range []shard.Key{"", "m"} {
			c.leaveJoint(key, 4)
		}
		c.requireCounter("z", 1)
		c.waitUntil("node 3 has no replica", func() bool { return len(c.stores[3].ListStatuses()) == 0 })
	})
}

// TestReportsCoverTheCommitsAroundAChange shows why.
func TestOneOfThreeVotersLeavesByAJointConfiguration(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		generation := c.findLeader("").GetStatus().Descriptor.Generation
		c.removeVoter("", 3)
		descriptor := c.findLeader("").GetStatus().Descriptor
		require.Equal(c, generation+2, descriptor.Generation)
		require.Len(c, descriptor.Replicas, 2)
		c.crashNode(1)
		c.startNode(1)
		c.requireCounter("a", 1)
	})
}
