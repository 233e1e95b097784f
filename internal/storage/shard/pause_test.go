package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFailingElectionEndsThePause(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.moveLeader("", 1)
		time.Sleep(publicationDelay)
		c.stores[3].SetOutOfSpace(true)
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.incrementCounter("z", 1)
		time.Sleep(10 * time.Second)
		require.True(c, c.stores[3].isPaused.Load(), "the election of the right half ended the pause")

		c.crashNode(2) // staticMembers still reports it as alive
		c.incrementCounter("z", 1)
		c.stores[3].SetOutOfSpace(true)
		require.False(c, c.stores[3].isPaused.Load())
	})
}
