package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// simulateSlowCalls gives all nodes the latencies of a saturated cluster, and has node 1 call the others, until the test ends.
func (c *testCluster) simulateSlowCalls() {
	endpoints := []*rpc.Endpoint{c.router.Endpoint()}
	for _, store := range c.stores {
		endpoints = append(endpoints, store.endpoint)
	}
	first, followers := c.stores[1], c.findLeader("a").GetStatus().Descriptor.Replicas[1:]
	first.group.Go(func() {
		for core.Sleep(first.group.Context(), 50*time.Millisecond) {
			for _, endpoint := range endpoints {
				for range 1000 {
					endpoint.Silence().RecordCallLatency(time.Second)
				}
			}
			for _, follower := range followers {
				first.endpoint.Silence().StartCheck(follower.Node)
			}
		}
	})
	time.Sleep(time.Second)
}

// callCounter counts the calls that its node receives.
type callCounter struct {
	rpc.Handler
	count *atomic.Int64
}

func (h callCounter) ServeCall(ctx context.Context, request []byte) []byte {
	h.count.Add(1)
	return h.Handler.ServeCall(ctx, request)
}

func TestLateLeaderOfASlowClusterCausesFewChecks(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		time.Sleep(publicationDelay)
		c.incrementCounter("a", 1)
		for node, store := range c.stores {
			if node != 1 {
				<-store.endpoint.Silence().StartCheck(1)
			}
		}
		c.simulateSlowCalls()
		var pingCount, pollCount atomic.Int64
		for node, store := range c.stores {
			counter := callCounter{store.endpoint, &pollCount}
			if node == 1 {
				counter.count = &pingCount
			}
			c.network.Attach(node.String(), counter)
		}
		const waitDuration = 3 * time.Second
		c.network.SetBlocked(core.NodeID(1).String(), c.router.Endpoint().Self().String(), true)
		ctx, cancel := context.WithTimeout(c.Context(), waitDuration)
		defer cancel()
		_, err := incrementCommand.Call(ctx, c.router, c.newHeader("a"), &codec.Empty{})
		require.ErrorIs(c, err, core.ErrOutcomeUnknown)
		require.EqualValues(c, 1, pingCount.Load(), "the leader gets only the command")
		simulatedCount := int64(4 * waitDuration / (50 * time.Millisecond))
		require.Less(c, pollCount.Load()-simulatedCount, int64(20))
	})
}

func TestPausedLeaderOfASlowClusterIsReplaced(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		time.Sleep(publicationDelay)
		c.incrementCounter("a", 1)
		c.simulateSlowCalls()
		c.network.Pause(core.NodeID(1).String())
		defer c.network.Resume(core.NodeID(1).String())
		require.Less(c, c.measureIncrement(), 500*time.Millisecond)
	})
}
