package multiraft

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func encodeCounterQuery(key shard.Key) routing.Operation {
	return counterQuery.EncodeCall(fsm.Header{Key: key}, &codec.Empty{}).Operation
}

// requireHotCounter is requireCounter for the key "a", with a query that followers may answer.
func (c *testCluster) requireHotCounter(expected counter) {
	actual, err := counterQuery.AllowFollowerReads().Call(c.Context(), c.router, fsm.Header{Key: "a"}, &codec.Empty{})
	require.NoError(c, err)
	require.Equal(c, expected, actual)
}

// startHotShard returns the idle leader on node 1, once the counter "a" is 1.
func (c *testCluster) startHotShard() *Leader {
	c.moveLeader("a", 1)
	c.waitUntilIdle()
	synctest.Wait()
	for _, store := range c.stores {
		store.machines[shard.Namespace].Handlers[encodeCounterQuery("a").Code].AllowsFollowerReads = true
	}
	leader := c.findLeader("a")
	leader.SetHot(true)
	c.incrementCounter("a", 1)
	return leader
}

// readFromFollower reports whether the replica of leader's shard on node has answered.
func (c *testCluster) readFromFollower(leader *Leader, node core.NodeID, key shard.Key) (value counter, isAnswered bool) {
	received, err := routing.FollowerReadMethod.Call(
		c.Context(),
		c.router.Endpoint(),
		node,
		&routing.Request{
			Kind:       shard.Namespace,
			Shard:      leader.replica.id,
			Operations: []routing.Operation{encodeCounterQuery(key)},
		},
	)
	if err != nil || len(received.Results) == 0 || received.Results[0].IsMisrouted {
		return 0, false
	}
	require.NoError(c, codec.Decode(received.Results[0].Payload, &value))
	return value, true
}

func TestEveryFollowerReadsTheLastWriteAtOnce(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		leader, start := c.startHotShard(), time.Now()
		for expected := counter(2); expected < 20; expected++ {
			c.incrementCounter("a", 1)
			value, isAnswered := c.readFromFollower(leader, 2+core.NodeID(expected%4), "a")
			require.True(c, isAnswered)
			require.Equal(c, expected, value)
		}
		require.Zero(c, time.Since(start), "no follower may wait for a deferred append or a heartbeat")
	})
}

func TestReadsShareTheRequestsToTheLeader(t *testing.T) {
	const readCount, followerCount = 400, 4
	runCluster(t, 5, 5, func(c *testCluster) {
		leader := c.startHotShard()
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		leader.TakeLoadSample()
		var readers sync.WaitGroup
		for range readCount {
			readers.Go(func() { c.requireHotCounter(1) })
		}
		readers.Wait()
		sample := leader.TakeLoadSample()
		require.LessOrEqual(c, len(sample.Keys), 2*followerCount, "requests at the leader")
		require.EqualValues(c, readCount, sample.ReadCount)
	})
}

func TestFollowerReadSharesNoRoundThatHasStarted(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		leader, resumed := c.startHotShard(), make(chan struct{})
		time.Sleep(time.Millisecond)
		synctest.Wait()
		// The first read index is delayed after the leader has determined it.
		handler := &leader.replica.machine.Handlers[fsm.CodeReadIndex]
		query := handler.Query
		handler.Query = func(ctx context.Context, reader *fsm.Reader, key shard.Key, payload []byte) ([]byte, error) {
			defer func() { <-resumed }()
			return query(ctx, reader, key, payload)
		}
		go c.readFromFollower(leader, 2, "a")
		time.Sleep(time.Millisecond)
		c.incrementCounter("a", 1)
		time.AfterFunc(time.Millisecond, func() { close(resumed) })
		value, _ := c.readFromFollower(leader, 2, "a")
		require.EqualValues(c, 2, value)
	})
}

func TestLeaderAnswersNoReadBeforeItHasAppliedItsCommits(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		leader, resumed := c.startHotShard(), make(chan struct{})
		leader.SetHot(false)
		c.requireCounter("a", 1)
		handler := &leader.replica.machine.Handlers[incrementCommand.EncodeCall(fsm.Header{}, &codec.Empty{}).Operation.Code]
		apply := handler.Apply
		synctest.Wait()
		leader.replica.postFunction(func() {
			handler.Apply = func(tx *fsm.Transaction, key shard.Key, payload []byte) ([]byte, error) {
				<-resumed // A follower may have served the result by now.
				return apply(tx, key, payload)
			}
		})
		synctest.Wait()
		go c.incrementCounter("a", 1)
		time.Sleep(time.Millisecond)
		time.AfterFunc(time.Millisecond, func() { close(resumed) })
		c.requireCounter("a", 2)
		time.Sleep(time.Millisecond)
	})
}

func TestFollowerThatMissedASplitServesNoKeyOfIt(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		leader := c.startHotShard()
		c.setLinkBlocked(1, 3, true)
		require.NoError(c, leader.Split(c.Context(), "b"))
		c.moveLeader("b", 2)
		c.incrementCounter("b", 1)
		_, isAnswered := c.readFromFollower(leader, 3, "b")
		require.False(c, isAnswered)
	})
}

func TestFailedFollowerDelaysOneRead(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.startHotShard()
		c.network.Pause(core.NodeID(3).String())
		defer c.network.Resume(core.NodeID(3).String())
		start := time.Now()
		for range 100 {
			c.requireHotCounter(1)
		}
		require.Positive(c, time.Since(start))
		require.Less(c, time.Since(start), routing.FollowerReadTimeout/4)
	})
}

func TestNoShardIsHotBeforeVersion5(t *testing.T) {
	runClusterAtVersion(t, core.Version4, 3, 3, func(c *testCluster) {
		c.startHotShard()
		require.False(c, c.router.Map().IsHot(shard.Namespace, "a"))
	})
}
