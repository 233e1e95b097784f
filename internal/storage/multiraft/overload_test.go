package multiraft

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// offerLoad starts an increment every interval, and returns when all have ended. It passes each outcome to visit.
func (c *testCluster) offerLoad(interval, duration time.Duration, visit func(latency time.Duration, err error)) {
	const keyCount = 250
	var requests sync.WaitGroup
	var mu sync.Mutex
	for index := range int(duration / interval) {
		requests.Go(func() {
			start := time.Now()
			header := c.newHeader(formatKey(index % keyCount))
			header.Caller = c.Context() // The leader then returns some commands for keys that are being written.
			_, err := c.sendIncrement(header)
			mu.Lock()
			defer mu.Unlock()
			visit(time.Since(start), err)
		})
		time.Sleep(interval)
	}
	requests.Wait()
}

// largeMembership makes a router one of 1,000.
type largeMembership struct{ staticMembers }

func (largeMembership) ListMembers() ([]core.Member, <-chan struct{}) {
	return make([]core.Member, 1000), nil
}

// serialHandler stands in for one processor that takes serviceTime for each request of a router.
type serialHandler struct {
	rpc.Handler
	serviceTime time.Duration
	processor   chan struct{}
	queuedCount atomic.Int64
}

func (h *serialHandler) ServeCall(ctx context.Context, request []byte) []byte {
	if !bytes.Contains(request, []byte(routing.ExecuteMethod.GetName())) {
		return h.Handler.ServeCall(ctx, request)
	}
	h.queuedCount.Add(1)
	h.processor <- struct{}{}
	time.Sleep(h.serviceTime)
	<-h.processor
	h.queuedCount.Add(-1)
	return h.Handler.ServeCall(ctx, request)
}

func TestOverloadedLeaderServesItsCapacityAndTheRestIsRefused(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const serviceTime, duration = 10 * time.Millisecond, 20 * time.Second
		const clientNode core.NodeID = 101
		endpoint := rpc.NewEndpoint(clientNode, c.network.NewTransport(clientNode.String()), largeMembership{},
			core.NewEpochClock(time.Second))
		endpoint.SetCluster(c.router.Endpoint().Cluster())
		c.network.Attach(clientNode.String(), endpoint)
		defer c.network.Detach(clientNode.String())
		c.router = routing.NewRouter(endpoint, c.router.Map())
		c.incrementCounter("a", 1)
		c.waitUntilIdle()
		leader, term := c.stores[1], c.stores[1].ListStatuses()[0].Term
		handler := &serialHandler{Handler: leader.endpoint, serviceTime: serviceTime, processor: make(chan struct{}, 1)}
		leader.config.IsProcessorSaturated = func() bool { return handler.queuedCount.Load() > 2 }
		c.network.Attach(core.NodeID(1).String(), handler)

		var stream errgroup.Group
		stream.Go(func() (err error) {
			time.Sleep(duration / 4)
			for index := 0; index < 30 && err == nil; index++ {
				_, err = incrementCommand.Call(routing.WithWindowWait(c.Context()), c.router, c.newHeader("stream"), &codec.Empty{})
			}
			return err
		})
		servedCount := 0
		c.offerLoad(serviceTime/2, duration, func(latency time.Duration, err error) {
			if err == nil {
				servedCount++
				require.Less(c, latency, routing.AttemptTimeout)
			} else {
				require.ErrorIs(c, err, core.ErrUnavailable)
				require.ErrorContains(c, err, "overloaded")
				require.Less(c, latency, 100*time.Millisecond)
			}
		})
		require.NoError(c, stream.Wait(), "the steps of a stream wait for the window")
		require.Greater(c, servedCount, int(duration/serviceTime)*9/10)
		require.Equal(c, term, c.findLeader("a").GetStatus().Term)

		time.Sleep(routing.WindowLifetime)
		c.offerLoad(time.Microsecond, 30*time.Microsecond, func(_ time.Duration, err error) { require.NoError(c, err) })
	})
}

func TestOneLongIterationCausesNoRefusal(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		c.waitUntilIdle()
		leader := c.stores[1].listReplicas()[0]
		leader.postFunction(func() { time.Sleep(routing.OverloadLatency + 90*time.Millisecond) })
		c.offerLoad(5*time.Millisecond, time.Second, func(_ time.Duration, err error) { require.NoError(c, err) })
		require.True(c, leader.isOverloaded())
		time.Sleep(overloadSignalLifetime)
		require.False(c, leader.isOverloaded())
	})
}

func TestSaturatedLeaderToleratesALateLogWrite(t *testing.T) {
	for isSaturated, timeoutTicks := range map[bool]int{false: stalledDiskTicks, true: saturatedTicks} {
		runCluster(t, 3, 3, func(c *testCluster) {
			c.incrementCounter("a", 1)
			c.waitUntilIdle()
			leader, resume := c.stores[1], make(chan struct{})
			defer close(resume)
			leader.config.IsProcessorSaturated = func() bool { return isSaturated }
			c.syncBlockers.Store(core.NodeID(1), resume)
			timeout := time.Duration(timeoutTicks) * leader.config.TickInterval
			require.InDelta(c, timeout, c.measureIncrement(), float64(2*leader.config.TickInterval))
			synctest.Wait() // The successor can answer before the old leader has processed its messages.
			require.False(c, leader.ListStatuses()[0].IsLeader)
		})
	}
}
