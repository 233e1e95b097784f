package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
