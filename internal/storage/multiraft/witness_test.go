package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// suspendLeader stops the goroutine of the leader on node 1, which then takes itself for the leader
// whatever happens. It runs beforeSuspension on that goroutine, and returns a router that presumes node 1.
func (c *testCluster) suspendLeader(beforeSuspension func(*replica)) (router *routing.Router, resume func()) {
	time.Sleep(3 * time.Second)
	const readerNode core.NodeID = 101
	leader, router := c.stores[1].listReplicas()[0], c.attachRouter(readerNode).WithMap(&routing.Map{})
	router.Map().Update(leader.view.Load().state.Descriptor)
	router.Map().PresumeLeader(&leader.view.Load().state.Descriptor, 1)
	resumed := make(chan struct{})
	leader.postFunction(func() {
		beforeSuspension(leader)
		<-resumed
	})
	time.Sleep(time.Millisecond)
	return router, func() {
		close(resumed)
		c.network.Detach(readerNode.String())
	}
}

// readWithinTimeout ends before the router would ask another replica who leads.
func (c *testCluster) readWithinTimeout(router *routing.Router, key shard.Key) (counter, error) {
	ctx, cancel := context.WithTimeout(c.Context(), rpc.SuspicionDelay/2)
	defer cancel()
	return counterQuery.Call(ctx, router, fsm.Header{Key: key}, &codec.Empty{})
}

func TestReadNeedsNoRoundFromTheLeader(t *testing.T) {
	for _, voterCount := range []core.NodeID{2, 3, 5} {
		runCluster(t, voterCount, voterCount, func(c *testCluster) {
			c.incrementCounter("a", 1)
			router, resume := c.suspendLeader(func(*replica) {})
			defer resume()
			value, err := c.readWithinTimeout(router, "a")
			require.NoError(c, err)
			require.EqualValues(c, 1, value)
		})
	}
}

func TestWitnessesRefuteADeposedLeader(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		router, resume := c.suspendLeader(func(*replica) {})
		defer resume()
		c.incrementCounter("a", 1)
		_, err := c.readWithinTimeout(router, "a")
		require.ErrorIs(c, err, core.ErrUnavailable)
	})
}

func TestWitnessesDoNotSufficeDuringASplit(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		router, resume := c.suspendLeader(func(r *replica) {
			payload := codec.Encode(&splitRequest{Generation: r.state.Descriptor.Generation, Right: 7})
			split := routing.Operation{Code: fsm.CodeSplit, Key: "a", Payload: payload}
			r.acceptSubmissions([]*submission{{operations: []routing.Operation{split}, done: make(chan bool, 1)}})
		})
		defer resume()
		_, err := c.readWithinTimeout(router, "b")
		require.ErrorIs(c, err, core.ErrUnavailable)
	})
}

func TestSupersededWitnessIsNotCounted(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) {
		router, resume := c.suspendLeader(func(*replica) {})
		defer resume()
		c.setLinkBlocked(1, 2, true)
		successor := c.stores[2].endpoint.Incarnations().GetOwn()
		successor.Incarnation++
		c.stores[1].endpoint.Incarnations().Observe(successor)
		_, err := c.readWithinTimeout(router, "a")
		require.ErrorIs(c, err, core.ErrUnavailable)
	})
}

func TestSilentWitnessDelaysOneRead(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(3 * time.Second)
		c.incrementCounter("a", 1)
		c.network.Pause(core.NodeID(3).String())
		defer c.network.Resume(core.NodeID(3).String())
		start := time.Now()
		for range 100 {
			c.requireCounter("a", 1)
		}
		require.Equal(c, rpc.SuspicionDelay, time.Since(start))
	})
}

func TestOneWitnessOfAChainRefutesADeposedLeader(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		router, resume := c.suspendLeader(func(*replica) {})
		defer resume()
		for node := core.NodeID(3); node <= 5; node++ { // Node 2 stays in the old term.
			c.setLinkBlocked(2, node, true)
		}
		c.incrementCounter("a", 1)
		for range 20 { // The witnesses and their order are random.
			descriptor := c.stores[1].listReplicas()[0].view.Load().state.Descriptor
			router = router.WithMap(&routing.Map{})
			router.Map().Update(descriptor)
			router.Map().PresumeLeader(&descriptor, 1)
			_, err := c.readWithinTimeout(router, "a")
			require.ErrorIs(c, err, core.ErrUnavailable)
		}
	})
}

// messageReplayer answers each message for a router with the first one, as a network that repeats frames might.
type messageReplayer struct {
	rpc.Handler
	first []byte
}

func (r *messageReplayer) ServeMessage(message []byte) {
	if r.first == nil {
		r.first = message
	}
	r.Handler.ServeMessage(r.first)
}

func TestReplyOfAnEarlierChainIsNotCounted(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		router, resume := c.suspendLeader(func(*replica) {})
		defer resume()
		c.network.Attach(router.Endpoint().Self().String(), &messageReplayer{Handler: router.Endpoint()})
		_, err := c.readWithinTimeout(router, "a")
		require.NoError(c, err)
		_, err = c.readWithinTimeout(router, "a")
		require.ErrorIs(c, err, core.ErrUnavailable)
	})
}
