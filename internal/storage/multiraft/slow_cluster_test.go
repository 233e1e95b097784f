package multiraft

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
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
		require.EqualValues(c, 2, pingCount.Load(), "the leader gets only the command and the router's ping")
		simulatedCount := int64(4 * waitDuration / (50 * time.Millisecond))
		require.Less(c, pollCount.Load()-simulatedCount, int64(20))
	})
}

// methodCounter counts the frames that name method.
type methodCounter struct {
	rpc.Handler
	method string
	count  *atomic.Int64
}

func (h methodCounter) countFrame(frame []byte) {
	if bytes.Contains(frame, []byte(h.method)) {
		h.count.Add(1)
	}
}

func (h methodCounter) ServeCall(ctx context.Context, request []byte) []byte {
	h.countFrame(request)
	return h.Handler.ServeCall(ctx, request)
}

func (h methodCounter) ServeMessage(message []byte) {
	h.countFrame(message)
	h.Handler.ServeMessage(message)
}

// countFrames returns the number of calls or messages of method that the stores receive during action.
func (c *testCluster) countFrames(method string, action func()) int {
	var count atomic.Int64
	for node, store := range c.stores {
		c.network.Attach(node.String(), methodCounter{store.endpoint, method, &count})
	}
	action()
	return int(count.Load())
}

func TestLateAnswersOfASlowClusterCauseNoFurtherFrames(t *testing.T) {
	write := func(c *testCluster) { c.incrementCounter("a", 1) }
	read := func(c *testCluster) { c.requireCounter("a", 1) }
	for name, test := range map[string]struct {
		request       func(c *testCluster)
		method        string
		expectedCount int
	}{
		"commit":    {write, "shard.message", 2 * 5},
		"witnesses": {read, "shard.message", 0},
		"leader":    {write, "shard.execute", 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, 6, func(c *testCluster) {
				c.incrementCounter("a", 1)
				c.waitUntilIdle()
				c.network.SetFaults(rpctest.Faults{MinDelay: 110 * time.Millisecond})
				c.router.Endpoint().Silence().StartCheck(1) // Its latency raises the timeout of the next check.
				c.simulateSlowCalls()
				c.waitUntilIdle()
				time.Sleep(time.Second / 2) // for the responses to the idle heartbeats
				require.Equal(c, test.expectedCount, c.countFrames(test.method, func() {
					test.request(c)
					time.Sleep(time.Second)
				}))
			})
		})
	}
}

func TestLateFollowerOfACommittedEntryCausesNoHeartbeats(t *testing.T) {
	runDeferringCluster(t, 3, func(c *testCluster) {
		c.incrementCounter("a", broadcastPeriod-1)
		time.Sleep(getDeferralPeriod(3).maxDelay + time.Second/4)
		follower := core.NodeID(3).String()
		require.Equal(c, 2*2, c.countFrames("shard.message", func() {
			c.network.Pause(follower)
			c.incrementCounter("a", 1)
			time.Sleep((lateFollowerTicks - 1) * c.stores[1].config.TickInterval)
			c.network.Resume(follower)
			time.Sleep(time.Second / 2)
		}))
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
