package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// simulatedRoundTrip is on the simulated clock, like all durations in this file.
const simulatedRoundTrip = 200 * time.Microsecond

// runDeferringCluster starts test when node 1 leads an idle shard, and its last entry has gone to all followers.
func runDeferringCluster(t *testing.T, voterCount core.NodeID, test func(c *testCluster)) {
	t.Helper()
	runCluster(t, voterCount, voterCount, func(c *testCluster) {
		c.network.SetFaults(rpctest.Faults{MinDelay: simulatedRoundTrip / 2})
		c.incrementCounter("a", 1)
		c.waitUntilIdle()
		for c.getLastIndex(1)%broadcastPeriod != 0 {
			c.incrementCounter("a", 1)
		}
		test(c)
	})
}

// partitionFollowers separates the followers that have the last entry of node 1 from those that lack it.
func (c *testCluster) partitionFollowers() (current, lagging []core.NodeID) {
	time.Sleep(simulatedRoundTrip)
	synctest.Wait()
	for node := range c.stores {
		if c.getLastIndex(node) < c.getLastIndex(1) {
			lagging = append(lagging, node)
		} else if node != 1 {
			current = append(current, node)
		}
	}
	return current, lagging
}

func TestLeaderSendsEntriesToAQuorumFirst(t *testing.T) {
	for _, voterCount := range []core.NodeID{3, 5, 6} {
		runDeferringCluster(t, voterCount, func(c *testCluster) {
			var lagging []core.NodeID
			counts := c.countMessages(func() {
				for range broadcastPeriod - 1 {
					c.incrementCounter("a", 1)
					_, lagging = c.partitionFollowers()
					require.Len(c, lagging, int(voterCount-1)/2)
				}
				time.Sleep(getDeferralPeriod(int(voterCount)).maxDelay + simulatedRoundTrip)
			})
			for _, node := range lagging {
				require.Equal(c, c.getLastIndex(1), c.getLastIndex(node))
				require.Equal(c, 1, counts[node], "one merged append")
			}
		})
	}
}

func TestDeferredAppendLeavesWithAnAppendOfAnotherShard(t *testing.T) {
	runDeferringCluster(t, 4, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.moveLeader("m", 1)
		left, right := c.findLeader("a").replica, c.findLeader("m").replica
		c.waitUntilIdle()
		hasDeferred := func() bool {
			return slices.ContainsFunc([]core.NodeID{2, 3, 4}, func(node core.NodeID) bool {
				_, hasAppend := c.stores[1].deferred.findSentIndex(left, node)
				return hasAppend
			})
		}
		for range 3 {
			if !hasDeferred() {
				c.incrementCounter("a", 1)
			}
		}
		require.True(c, hasDeferred())
		for _, expectsDeferred := range []bool{true, false} {
			right.postFunction(right.markActive) // An active shard defers nothing.
			c.incrementCounter("m", 1)
			require.Equal(c, expectsDeferred, hasDeferred(), "an append collects entries for minDelay")
			time.Sleep(getDeferralPeriod(4).minDelay)
		}
	})
}

func TestLeaderSleepsDuringADeferralAndRepeatsALostAppend(t *testing.T) {
	runDeferringCluster(t, 6, func(c *testCluster) {
		c.incrementCounter("a", 1)
		_, lagging := c.partitionFollowers()
		maxDelay := getDeferralPeriod(6).maxDelay
		time.Sleep(maxDelay / 2)
		require.False(c, c.stores[1].listReplicas()[0].awaitsFollowers.Load())
		c.isolateNode(lagging[0])
		time.Sleep(maxDelay/2 + simulatedRoundTrip)
		require.Less(c, c.getLastIndex(lagging[0]), c.getLastIndex(1))
		c.network.Heal()
		time.Sleep((lateFollowerTicks + 2) * c.stores[1].config.TickInterval)
		require.Equal(c, c.getLastIndex(1), c.getLastIndex(lagging[0]))
	})
}

func TestPausedQuorumDelaysOneCommand(t *testing.T) {
	runDeferringCluster(t, 5, func(c *testCluster) {
		c.incrementCounter("a", 1)
		current, _ := c.partitionFollowers()
		require.Len(c, current, 2)
		for _, node := range current {
			c.network.Pause(node.String())
		}
		var latencies []time.Duration
		for range 2 * broadcastPeriod {
			latencies = append(latencies, c.measureIncrement())
		}
		require.Equal(c, minHedgeDelay+2*simulatedRoundTrip, latencies[0])
		require.Equal(c, 2*simulatedRoundTrip, slices.Max(latencies[1:]))
	})
}

func TestHandoverSendsDeferredAppends(t *testing.T) {
	runDeferringCluster(t, 5, func(c *testCluster) {
		c.incrementCounter("a", 1)
		_, lagging := c.partitionFollowers()
		(&Leader{c.stores[1].listReplicas()[0]}).TransferLeadership(lagging[0])
		time.Sleep(5 * simulatedRoundTrip)
		require.True(c, c.stores[lagging[0]].ListStatuses()[0].IsLeader)
	})
}

func TestEntrySurvivesTheLeaderAndAllButOneOfItsQuorum(t *testing.T) {
	runDeferringCluster(t, 5, func(c *testCluster) {
		expected, err := c.sendIncrement(c.newHeader("a"))
		require.NoError(c, err)
		current, _ := c.partitionFollowers()
		c.crashNode(1)
		c.crashNode(current[0])
		require.Less(c, c.measureIncrement(), 200*time.Millisecond)
		c.requireCounter("a", expected+1)
	})
}
