package multiraft

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func TestFrozenShardServesAfterItsNeighborLosesItsQuorum(t *testing.T) {
	var violation error
	runCluster(t, 3, 2, func(c *testCluster) {
		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.addVoter("m", 3)
		require.NoError(c, c.findLeader("m").prepareLeftNeighbor(c.Context()))
		c.crashNode(2)
		c.incrementCounter("z", 1)
		right := c.findLeader("m")
		_, err := fsm.NewFreezeCommand(shard.Namespace).Call(c.Context(), right.Router(), fsm.Header{Key: "m"},
			&fsm.FreezeRequest{Shard: right.replica.id, MaxIndex: math.MaxUint64})
		require.NoError(c, err)
		_, violation = c.sendIncrement(c.newHeader("z"))
	})
	knownbug.Expect(t, violation)
}
