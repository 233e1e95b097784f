package shard

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// simulatedRoundTrip is measured on the simulated clock, like all durations in this file.
const simulatedRoundTrip = 200 * time.Microsecond

// runDelayedCluster starts test right after a tick. Node 1 leads.
func runDelayedCluster(t *testing.T, voterCount core.NodeID, test func(c *testCluster)) {
	t.Helper()
	runCluster(t, voterCount, voterCount, func(c *testCluster) {
		c.network.SetFaults(rpctest.Faults{MinDelay: simulatedRoundTrip / 2, MaxDelay: simulatedRoundTrip / 2})
		c.incrementCounter("a", 1)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 5*simulatedRoundTrip)))
		test(c)
	})
}

// splitFollowers separates the followers that have the last entry of node 1 from those that lack it.
func (c *testCluster) splitFollowers() (current, lagging []core.NodeID) {
	synctest.Wait()
	getLastIndex := func(node core.NodeID) uint64 {
		index, _ := c.stores[node].listReplicas()[0].storage.LastIndex()
		return index
	}
	for node := range c.stores {
		if getLastIndex(node) < getLastIndex(1) {
			lagging = append(lagging, node)
		} else if node != 1 {
			current = append(current, node)
		}
	}
	return current, lagging
}

func TestBusyLeaderSendsEntriesToAQuorumFirst(t *testing.T) {
	for _, voterCount := range []core.NodeID{3, 5} {
		runDelayedCluster(t, voterCount, func(c *testCluster) {
			c.incrementCounter("a", int(broadcastEntryCount))
			for range maxDeferredEntries - 1 {
				c.incrementCounter("a", 1)
				_, lagging := c.splitFollowers()
				require.Len(c, lagging, int(voterCount/2))
			}
			c.incrementCounter("a", 1)
			_, lagging := c.splitFollowers()
			require.Empty(c, lagging, "after a full batch")

			c.incrementCounter("a", 1)
			time.Sleep(c.stores[1].config.TickInterval)
			_, lagging = c.splitFollowers()
			require.Empty(c, lagging, "after a tick")
		})
	}
}

func TestLightlyLoadedLeaderDefersNothing(t *testing.T) {
	runDelayedCluster(t, 5, func(c *testCluster) {
		for range 20 {
			c.incrementCounter("a", 1)
			_, lagging := c.splitFollowers()
			require.Empty(c, lagging)
			time.Sleep(c.stores[1].config.TickInterval / 2)
		}
	})
}

func TestPausedFollowersDelayOneCommand(t *testing.T) {
	runDelayedCluster(t, 5, func(c *testCluster) {
		c.incrementCounter("a", int(broadcastEntryCount)+1)
		current, _ := c.splitFollowers()
		require.Len(c, current, 2)
		for _, node := range current {
			c.network.Pause(node.String())
		}
		var latencies []time.Duration
		for range 2 * maxDeferredEntries {
			start := time.Now()
			c.incrementCounter("a", 1)
			latencies = append(latencies, time.Since(start))
		}
		require.Equal(c, minHedgeDelay+2*simulatedRoundTrip, latencies[0])
		require.Equal(c, 2*simulatedRoundTrip, slices.Max(latencies[1:]))
	})
}

func TestHandoverReleasesDeferredAppends(t *testing.T) {
	runDelayedCluster(t, 5, func(c *testCluster) {
		c.incrementCounter("a", int(broadcastEntryCount)+1)
		_, lagging := c.splitFollowers()
		(&Leader{c.stores[1].listReplicas()[0]}).TransferLeadership(lagging[0])
		time.Sleep(5 * simulatedRoundTrip)
		require.True(c, c.stores[lagging[0]].listReplicas()[0].view.Load().isLeader)
	})
}
