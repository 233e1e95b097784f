package multiraft

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The left shard is on nodes 1 and 2. The right one keeps its quorum on nodes 3 and 4.
func TestFrozenShardServesOnceItsNeighborIsRecovered(t *testing.T) {
	for name, test := range map[string]struct {
		lost         []core.NodeID
		expectedLeft counter
	}{
		"restart":         {nil, 1},
		"forced recovery": {[]core.NodeID{2}, 1},
		"abandoned range": {[]core.NodeID{1, 2}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 2, func(c *testCluster) {
				c.incrementCounter("a", 1)
				require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
				c.addVoter("m", 3)
				c.addVoter("m", 4)
				c.moveLeader("m", 3)
				c.removeVoter("m", 1)
				c.removeVoter("m", 2)
				c.incrementCounter("z", 2)
				require.NoError(c, c.findLeader("m").prepareLeftNeighbor(c.Context()))
				c.crashNode(2)
				freeze := &fsm.FreezeRequest{Shard: c.findLeader("m").replica.id, MaxIndex: math.MaxUint64}
				_, err := fsm.NewFreezeCommand(shard.Namespace).Call(c.Context(), c.router, fsm.Header{Key: "m"}, freeze)
				require.NoError(c, err)
				time.Sleep(5 * time.Second)

				switch len(test.lost) {
				case 0:
					c.startNode(2)
				case 2:
					c.crashNode(1)
				}
				c.recoverRanges(test.lost...)
				c.requireCounter("z", 2) // The merge has ended, and can void no change of voters.
				c.addMissingVoters("a")
				c.incrementCounter("z", 1)
				c.requireCounters(map[shard.Key]counter{"a": test.expectedLeft, "z": 3})
			})
		})
	}
}
