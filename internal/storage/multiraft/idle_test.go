package multiraft

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// messageCounter counts the one-way messages that all stores receive.
type messageCounter struct {
	mu     sync.Mutex
	counts map[core.NodeID]int
}

type countingHandler struct {
	rpc.Handler
	node    core.NodeID
	counter *messageCounter
}

func (h countingHandler) ServeMessage(encoded []byte) {
	h.counter.mu.Lock()
	h.counter.counts[h.node]++
	h.counter.mu.Unlock()
	h.Handler.ServeMessage(encoded)
}

// countMessages returns the number of messages that each node receives during action.
func (c *testCluster) countMessages(action func()) map[core.NodeID]int {
	counter := &messageCounter{counts: map[core.NodeID]int{}}
	for node, store := range c.stores {
		c.network.Attach(node.String(), countingHandler{store.endpoint, node, counter})
	}
	action()
	for node, store := range c.stores {
		c.network.Attach(node.String(), store.endpoint)
	}
	counter.mu.Lock()
	defer counter.mu.Unlock()
	return counter.counts
}

// waitUntilIdle returns just after an idle tick, so that the next 2 s have no idle heartbeat.
func (c *testCluster) waitUntilIdle() {
	tickInterval := c.stores[1].config.TickInterval
	time.Sleep(publicationDelay)
	time.Sleep(core.ComputeTickDelay(idleTickDivisor*tickInterval) + tickInterval/2)
	for _, store := range c.stores {
		require.True(c, store.listReplicas()[0].isIdle.Load())
	}
}

func (c *testCluster) getLastIndex(node core.NodeID) uint64 {
	index, _ := c.stores[node].listReplicas()[0].storage.LastIndex()
	return index
}

func TestWritesCauseNoHeartbeats(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		const writeCount = 20
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
		c.incrementCounter("a", 1)
		c.waitUntilIdle()
		counts := c.countMessages(func() {
			for range writeCount {
				c.incrementCounter("a", 1)
				time.Sleep(70 * time.Millisecond)
			}
			time.Sleep(time.Second)
		})
		for follower := core.NodeID(2); follower <= 5; follower++ {
			require.LessOrEqual(c, counts[follower], writeCount, "messages for node %d", follower)
			require.Equal(c, c.getLastIndex(1), c.getLastIndex(follower))
		}
	})
}

func TestIdleHeartbeatAnnouncesTheLastCommit(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilIdle()
		c.incrementCounter("a", 1)
		time.Sleep(idleTickDivisor * c.stores[1].config.TickInterval)
		for node, store := range c.stores {
			require.Equal(c, c.getLastIndex(1), store.ListStatuses()[0].Applied.Index, "node %d", node)
		}
	})
}

func TestIdleLeaderRepeatsALostAppend(t *testing.T) {
	for _, blocked := range [][]core.NodeID{{2}, {2, 3}} {
		runCluster(t, 3, 3, func(c *testCluster) {
			tickInterval := c.stores[1].config.TickInterval
			c.incrementCounter("a", 1)
			c.waitUntilIdle()
			for _, follower := range blocked {
				c.network.SetBlocked(core.NodeID(1).String(), follower.String(), true)
			}
			time.AfterFunc(10*time.Millisecond, c.network.Heal)
			// A router would wake the shard.
			leader := c.stores[1].listReplicas()[0]
			submitted := &submission{
				operations: []routing.Operation{{Code: 1, Key: "a", Payload: codec.Encode(&codec.Empty{})}},
			}
			start := time.Now()
			require.True(c, leader.runSubmission(c.Context(), submitted))
			require.LessOrEqual(c, time.Since(start), 2*tickInterval)
			time.Sleep(time.Second)
			require.Equal(c, c.getLastIndex(1), c.getLastIndex(2))
		})
	}
}

func TestIdleLeaderWithoutAQuorumStepsDown(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilIdle()
		c.isolateNode(1)
		start := time.Now()
		require.False(c, c.stores[1].listReplicas()[0].runSubmission(c.Context(), &submission{}))
		require.LessOrEqual(c, time.Since(start), (2*electionTicks+2)*c.stores[1].config.TickInterval)
	})
}
