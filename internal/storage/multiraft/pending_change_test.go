package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Nodes 1 and 2 are a quorum only until they commit the promotion of node 4.
func TestRecoveryAwaitsAPendingPromotionOfALostNode(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		c.incrementCounter("a", 1)
		leader := c.findLeader("")
		require.NoError(c, leader.AddLearner(c.Context(), leader.GetStatus().Descriptor.Generation, 4))
		time.Sleep(2 * time.Second)
		c.crashNode(3)
		c.crashNode(4)
		c.isolateNode(2)
		descriptor := leader.GetStatus().Descriptor
		learner, _ := descriptor.FindReplica(4)
		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
		defer cancel()
		require.Error(c, leader.PromoteLearner(ctx, descriptor.Generation, learner))
		c.network.Heal()

		c.recoverRanges(3, 4)
		c.incrementCounter("a", 1)
		time.Sleep(5 * time.Second)
		c.requireCounter("a", 2)
	})
}
