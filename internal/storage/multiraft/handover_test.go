package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestHandoverRightAfterAMembershipChangeIsNotDropped(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		time.Sleep(time.Second)
		leader := c.findLeader("a")
		status := leader.GetStatus()
		successor := status.Leader%3 + 1
		c.network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond})
		// The successor acknowledges the change, and then gets its commit and the handover at once.
		time.AfterFunc(1500*time.Microsecond, func() {
			c.stores[successor].findReplica(status.Descriptor.ID).postFunction(func() {
				time.Sleep(10 * time.Millisecond)
			})
		})
		require.NoError(c, leader.AddLearner(c.Context(), status.Descriptor.Generation, 4))
		leader.TransferLeadership(successor)
		time.Sleep(50 * time.Millisecond)
		require.True(c, c.stores[successor].ListStatuses()[0].IsLeader)
	})
}

// A voter can report the successor's term before the successor does. A campaign could then end that term.
func TestLeaderDoesNotCampaignAgainstItsSuccessor(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		c.waitUntilIdle()
		leader, resume := c.findLeader("a"), make(chan struct{})
		status := leader.GetStatus()
		successor := status.Leader%3 + 1
		c.syncBlockers.Store(successor, resume) // It asks for votes only once its term is durable.
		leader.TransferLeadership(successor)
		time.Sleep(time.Millisecond)
		c.setLinkBlocked(status.Leader, successor, true)
		close(resume)
		time.Sleep(150 * time.Millisecond)
		r := leader.replica
		actual, err := callReplica(c.Context(), r, r.raft.BasicStatus)
		require.NoError(c, err)
		require.Equal(c, status.Term+1, actual.GetTerm())
		require.Equal(c, raft.StateFollower, actual.RaftState)
	})
}
