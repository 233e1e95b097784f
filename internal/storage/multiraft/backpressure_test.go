package multiraft

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A waiter that polled would leave at a multiple of its interval, and not at the moment of the change.
func TestWaitersLeaveAtTheMomentOfTheChange(t *testing.T) {
	const maxRowCount, delay = 10, 1234567 * time.Microsecond
	for name, test := range map[string]struct {
		change   func(*outboxBacklog)
		expected time.Duration
	}{
		"delivered":  {func(b *outboxBacklog) { b.addRows(-2) }, delay},
		"stalled":    {func(b *outboxBacklog) { b.addStalledRows(2) }, delay},
		"split":      {(*outboxBacklog).resetRows, delay},
		"still full": {func(b *outboxBacklog) { b.addRows(-1) }, maxOutboxWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			var backlog outboxBacklog
			backlog.addRows(maxRowCount + 2)
			var waiters sync.WaitGroup
			for range 3 {
				waiters.Go(func() {
					start := time.Now()
					backlog.waitForCapacity(t.Context(), maxRowCount)
					assert.Equal(t, test.expected, time.Since(start), name)
				})
			}
			time.Sleep(delay)
			test.change(&backlog)
			waiters.Wait()
		})
	}
}

func TestDeposedLeaderRedirectsItsWaiters(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.findLeader("").replica.backlog.addRows(2 * c.stores[1].config.MaxOutboxRows)
		time.AfterFunc(maxOutboxWait/10, func() { c.findLeader("").TransferLeadership(2) })
		start := time.Now()
		request := &routing.Request{
			Kind:  shard.Namespace,
			Shard: c.findLeader("").replica.id,
			Operations: []routing.Operation{
				enqueueCommand.EncodeCall(fsm.Header{Key: "a"}, new(core.NewID[core.RefID]())).Operation,
			},
		}
		reply, err := routing.ExecuteMethod.Call(c.Context(), c.router.Endpoint(), 1, request)
		require.NoError(c, err)
		require.Empty(c, reply.Results)
		require.InDelta(c, maxOutboxWait/10, time.Since(start), float64(maxOutboxWait/20))
	})
}

func TestSlowLeaderGetsNoRepeatsBecauseOfItsStalledPredecessor(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		router, resume := c.suspendLeader(func(*replica) {})
		defer resume()
		c.stores[2].listReplicas()[0].enqueueWake()
		var successor *replica
		c.waitUntil("another node leads", func() bool {
			for _, node := range []core.NodeID{2, 3} {
				if successor = c.stores[node].listReplicas()[0]; successor.view.Load().isLeader {
					return true
				}
			}
			return false
		})
		time.Sleep(time.Second)
		require.True(c, c.stores[1].listReplicas()[0].view.Load().isLeader, "the predecessor still names itself")
		successor.backlog.addRows(2 * c.stores[1].config.MaxOutboxRows)
		leader := &Leader{successor}
		countBefore := leader.CountOperations()

		_, err := enqueueCommand.Call(c.Context(), router, fsm.Header{Key: "a"}, new(core.NewID[core.RefID]()))
		require.NoError(c, err)
		require.EqualValues(c, 1, leader.CountOperations()-countBefore)
	})
}
