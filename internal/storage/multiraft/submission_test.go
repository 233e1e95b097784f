package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

// Raft holds a ReadIndex request until the leader's first commit, even if that comes in a later term.
// Its heartbeats then precede the reads of that term, and must confirm none of them.
func TestReadIndexOfAnEarlierTermConfirmsNoRead(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const delay = 4 * time.Millisecond
		r := c.stores[1].listReplicas()[0]
		electNode1 := func(isReached func(*view) bool) {
			c.moveLeader("", 2)
			time.Sleep(time.Second)
			c.findLeader("").TransferLeadership(1)
			for current := r.view.Load(); !current.isLeader || !isReached(current); current = r.view.Load() {
				<-current.replaced
			}
		}
		c.network.SetFaults(rpctest.Faults{MinDelay: delay})

		electNode1(func(*view) bool { return true })
		c.isolateNode(1)
		require.False(c, r.runSubmission(c.Context(), &submission{}))
		c.network.Heal()

		electNode1(func(current *view) bool { return current.state.Applied.Term == current.term })
		time.Sleep(delay + delay/2) // the followers' responses are in flight
		c.isolateNode(1)
		require.False(c, r.runSubmission(c.Context(), &submission{}), "no follower has heard of this read")
	})
}
