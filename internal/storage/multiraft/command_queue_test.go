package multiraft

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

const backlogCommandCount = 5 * maxUnappliedCommands

// startBacklog sends backlogCommandCount increments at once, half of them for keys from "b" on, and returns when they
// have reached the leader. appliedCount counts the acknowledged ones.
func (c *testCluster) startBacklog(delay time.Duration) (requests *sync.WaitGroup, appliedCount *atomic.Int64) {
	const batchLength = 256
	requests, appliedCount = &sync.WaitGroup{}, &atomic.Int64{}
	c.network.SetFaults(rpctest.Faults{MinDelay: delay})
	for batch := range backlogCommandCount / batchLength {
		calls := make([]fsm.Call[codec.Empty, counter], batchLength)
		for index := range calls {
			calls[index].Header = c.newHeader(shard.Key(fmt.Sprintf("%c%d-%d", 'a'+batch%2, batch, index)))
		}
		requests.Go(func() {
			incrementCommand.CallBatch(c.Context(), c.router, calls)
			for index := range calls {
				if calls[index].Err == nil && calls[index].Response == 1 {
					appliedCount.Add(1)
				}
			}
		})
	}
	time.Sleep(delay + delay/2)
	return requests, appliedCount
}

func TestSplitAndChangeOfReplicasPassTheQueuedCommands(t *testing.T) {
	for name, change := range map[string]func(*testCluster, *Leader) error{
		"split": func(c *testCluster, leader *Leader) error { return leader.Split(c.Context(), "b") },
		"learner": func(c *testCluster, leader *Leader) error {
			return leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, 4)
		},
	} {
		runCluster(t, 4, 3, func(c *testCluster) {
			c.incrementCounter("first", 1)
			leader := c.findLeader("")
			requests, appliedCount := c.startBacklog(4 * time.Millisecond)
			require.NoError(c, change(c, leader), name)
			require.LessOrEqual(c, leader.GetStatus().Counters.Rows, int64(2*maxUnappliedCommands+1), name)
			requests.Wait()
			require.EqualValues(c, backlogCommandCount, appliedCount.Load(), name)
		})
	}
}

func TestQueuedCommandsApplyOnceAfterAHandover(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("first", 1)
		leader := c.findLeader("")
		requests, appliedCount := c.startBacklog(4 * time.Millisecond)
		leader.TransferLeadership(2)
		requests.Wait()
		require.EqualValues(c, backlogCommandCount, appliedCount.Load())
		require.EqualValues(c, 2, c.findLeader("").GetStatus().Leader)
	})
}
