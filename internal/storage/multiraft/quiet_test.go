package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// runQuietCluster has node 1 lead shardCount shards, all of which are quiet.
func runQuietCluster(t *testing.T, shardCount int, test func(c *testCluster)) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		for index := range shardCount - 1 {
			require.NoError(c, c.findLeader(formatKey(index)).Split(c.Context(), formatKey(index)))
			c.moveLeader(formatKey(index), 1)
		}
		time.Sleep(2 * time.Minute)
		test(c)
	})
}

func TestHeartbeatsDoNotGrowWithTheQuietShardsOfANode(t *testing.T) {
	// The window exceeds the election timeout of a follower that ignores the divisor.
	const window = 9 * time.Minute
	for _, shardCount := range []int{10, 90} {
		runQuietCluster(t, shardCount, func(c *testCluster) {
			roundCount := int(window / (idleTickDivisor * c.stores[1].config.TickInterval))
			counts := c.countMessages(func() { time.Sleep(window) })
			require.InDelta(c, roundCount, counts[2], float64(roundCount)/10, "%d shards", shardCount)
			for _, r := range c.stores[1].listReplicas() {
				require.True(c, r.estimateTime().isUnanimous, "a write to shard %s would wait for new clock reports", r.id)
			}
		})
	}
}

func TestFollowersOfAQuietShardLearnOfACommitInOneIdlePeriod(t *testing.T) {
	runQuietCluster(t, 40, func(c *testCluster) {
		for index := range 8 {
			c.incrementCounter(formatKey(index), 1)
		}
		time.Sleep(maxIdlePeriod*idleTickDivisor*c.stores[1].config.TickInterval + time.Second)
		for _, leader := range c.stores[1].listReplicas() {
			for _, follower := range []core.NodeID{2, 3} {
				applied := c.stores[follower].findReplica(leader.id).view.Load().state.Applied
				require.Equal(c, leader.view.Load().state.Applied, applied)
			}
		}
	})
}

// A node that restarts may have an old disk, which lacks replicas that only a heartbeat can restore.
func TestRestartOfAFollowerEndsTheQuietOfItsShards(t *testing.T) {
	runQuietCluster(t, 20, func(c *testCluster) {
		known := c.stores[1].endpoint.Incarnations()
		known.Observe(rpc.Process{Node: 3, Incarnation: known.GetTable().Highest[3] + 1})
		counts := c.countMessages(func() { time.Sleep(maxIdlePeriod * idleTickDivisor * c.stores[1].config.TickInterval) })
		require.GreaterOrEqual(c, counts[2], 20)
	})
}
