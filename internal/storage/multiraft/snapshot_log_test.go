package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A follower that finds the log truncated after each snapshot never catches up with a busy shard.
func TestLogBeyondItsShareOutlastsASnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.maxLogBytes, c.maxTotalLogBytes = 1<<20, 4<<10
		c.restartNodes()
		c.moveLeader("", 1)
		c.isolateNode(3)
		c.incrementCounter("a", 200)
		time.Sleep(5 * time.Second)

		require.NoError(c, c.stores[3].lockRanges(c.Context())) // delays the installation
		c.network.Heal()
		time.Sleep(2 * time.Second)
		snapshotIndex := c.findLeader("").GetStatus().Applied.Index
		c.incrementCounter("a", 200)
		time.Sleep(2 * time.Second)
		truncated := callNodeReplica(c, 1, func(r *replica) shard.Position { return r.state.Truncated })
		c.stores[3].unlockRanges()
		require.LessOrEqual(c, truncated.Index, snapshotIndex)

		c.moveLeader("", 3)
		c.requireCounter("a", 400)
		time.Sleep(time.Minute)
		require.LessOrEqual(c, callNodeReplica(c, 1, func(r *replica) int { return r.appliedLogBytes }), 4<<10)
	})
}
