package multiraft

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// publicationDelay is the time in which the router learns of all voters.
const publicationDelay = 3 * time.Second

// measureIncrement returns the simulated time of one command.
func (c *testCluster) measureIncrement() time.Duration {
	start := time.Now()
	c.incrementCounter("a", 1)
	return time.Since(start)
}

func TestFailedLeaderIsReplacedBeforeTheElectionTimeout(t *testing.T) {
	pauseNode := func(c *testCluster, node core.NodeID) { c.network.Pause(node.String()) }
	for _, failure := range []struct {
		name        string
		failNode    func(*testCluster, core.NodeID)
		maxDuration time.Duration
	}{
		{"crash", (*testCluster).crashNode, 100 * time.Millisecond},
		{"pause", pauseNode, 200 * time.Millisecond},
	} {
		for _, voterCount := range []core.NodeID{3, 5} {
			for _, idleDuration := range []time.Duration{0, 10 * time.Second} {
				t.Run(fmt.Sprintf("%s/voters=%d/idle=%s", failure.name, voterCount, idleDuration), func(t *testing.T) {
					runCluster(t, voterCount, voterCount, func(c *testCluster) {
						c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
						time.Sleep(publicationDelay)
						c.incrementCounter("a", 10)
						leader := c.findLeader("a").GetStatus()
						time.Sleep(idleDuration)
						failure.failNode(c, leader.Leader)
						require.Less(c, c.measureIncrement(), failure.maxDuration)
						c.network.Resume(leader.Leader.String())
						c.requireCounter("a", 11)
						require.Equal(c, leader.Term+1, c.findLeader("a").GetStatus().Term, "the vote was split")
					})
				})
			}
		}
	}
}

func TestShardServesAtOnceWhenItsPausedMajorityResumes(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(publicationDelay)
		c.incrementCounter("a", 10)
		leader := c.findLeader("a").GetStatus()
		// A paused process gets no ticks, so the followers do not notice that the leader steps down.
		const pauseDuration = 3 * time.Second
		for _, follower := range []core.NodeID{2, 3} {
			c.stores[follower].findReplica(leader.Descriptor.ID).postFunction(func() { time.Sleep(pauseDuration) })
		}
		require.Less(c, c.measureIncrement(), pauseDuration+100*time.Millisecond)
		require.Greater(c, c.findLeader("a").GetStatus().Term, leader.Term)
	})
}

func TestLeaderThatAMajorityHearsIsNotReplaced(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(publicationDelay)
		c.incrementCounter("a", 1)
		term := c.findLeader("a").GetStatus().Term
		c.setLinkBlocked(1, c.router.Endpoint().Self(), true)
		c.setLinkBlocked(1, 2, true)
		time.AfterFunc(3*time.Second, c.network.Heal)
		c.incrementCounter("a", 1)
		require.Equal(c, term, c.findLeader("a").GetStatus().Term)
	})
}

func TestBusyLeaderIsNotReplaced(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const busyDuration = 350 * time.Millisecond
		time.Sleep(publicationDelay)
		c.incrementCounter("a", 1)
		leader := c.findLeader("a")
		term := leader.GetStatus().Term
		leader.replica.postFunction(func() { time.Sleep(busyDuration) })
		require.GreaterOrEqual(c, c.measureIncrement(), busyDuration)
		require.Equal(c, term, c.findLeader("a").GetStatus().Term)
	})
}

func TestBlockedLeaderIsReplaced(t *testing.T) {
	for _, expected := range []struct {
		version            core.ClusterVersion
		isSaturated        bool
		minTicks, maxTicks time.Duration
	}{
		{core.Version5, false, blockedLeaderTicks - 1, blockedLeaderTicks + 1},
		{core.Version5, true, saturatedTicks - 1, saturatedTicks + 1},
		{core.Version4, false, blockedLeaderTicks, blockedLeaderTicks + 2*electionTicks},
	} {
		runClusterAtVersion(t, expected.version, 3, 3, func(c *testCluster) {
			c.incrementCounter("a", 1)
			c.waitUntilIdle()
			leader, resume := c.stores[1], make(chan struct{})
			defer close(resume)
			leader.config.IsProcessorSaturated = func() bool { return expected.isSaturated }
			leader.listReplicas()[0].postFunction(func() { <-resume })
			tickCount := c.measureIncrement() / leader.config.TickInterval
			require.GreaterOrEqual(c, tickCount, expected.minTicks)
			require.LessOrEqual(c, tickCount, expected.maxTicks)
		})
	}
}

func TestLateCallsOfASlowClusterLeaveTheShardIdle(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.incrementCounter("a", 1)
		c.waitUntilIdle()
		for _, store := range c.stores {
			for range 5000 {
				store.endpoint.Silence().RecordCallLatency(20 * time.Millisecond)
			}
		}
		c.network.SetFaults(rpctest.Faults{MinDelay: 10 * time.Millisecond})
		counts := c.countMessages(func() {
			require.Greater(c, c.measureIncrement(), rpc.SuspicionDelay)
			time.Sleep(time.Second)
		})
		require.Equal(c, map[core.NodeID]int{1: 4, 2: 1, 3: 1, 4: 1, 5: 1}, counts, "only appends and their responses")
	})
}

func TestSplitVoteIsRepeatedBeforeTheElectionTimeout(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		time.Sleep(publicationDelay)
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
		term := c.findLeader("a").GetStatus().Term
		c.crashNode(1)
		for _, store := range c.stores {
			r := store.listReplicas()[0]
			// skips the pre-vote
			r.postFunction(func() { r.stepAll([]*raftpb.Message{{Type: raftpb.MsgTimeoutNow.Enum()}}) })
		}
		require.Less(c, c.measureIncrement(), 200*time.Millisecond)
		require.Equal(c, term+2, c.findLeader("a").GetStatus().Term)
	})
}

// byteCounter counts the bytes of the messages that a node receives.
type byteCounter struct {
	rpc.Handler
	byteCount atomic.Int64
}

func (b *byteCounter) ServeMessage(message []byte) {
	b.byteCount.Add(int64(len(message)))
	b.Handler.ServeMessage(message)
}

func TestResumedLeaderGetsItsBacklogOnlyAFewTimes(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const requestCount, maxBytesPerRequest = 300, 2 << 10
		c.maxLogBytes = 64 << 20 // A truncated log would force a snapshot.
		c.restartNodes()
		c.moveLeader("a", 1)
		time.Sleep(publicationDelay)
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
		received := &byteCounter{Handler: c.stores[1].endpoint}
		address := core.NodeID(1).String()
		c.network.Attach(address, received)
		c.network.Pause(address)
		c.incrementCounter("a", requestCount)
		successor := c.findLeader("a").replica
		for range requestCount {
			require.True(c, successor.runSubmission(c.Context(), &submission{}))
		}
		c.network.Resume(address)
		time.Sleep(time.Second)
		require.Equal(c, successor.view.Load().state.Applied, c.stores[1].ListStatuses()[0].Applied)
		require.Less(c, received.byteCount.Load(), int64(requestCount*maxBytesPerRequest))
	})
}
