package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestSumFollowsSplitAndMerge(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		firstEpoch := c.newHeader("").Epoch
		addOne := func(key shard.Key, period core.Epoch) {
			header := fsm.Header{Key: key, Epoch: firstEpoch + period*fsm.SumPeriodEpochs}
			_, err := incrementCommand.Call(c.Context(), c.router, header, &codec.Empty{})
			require.NoError(c, err)
		}
		requireSums := func(firstPeriod core.Epoch, expected ...uint64) {
			for offset, expectedSum := range expected {
				epoch := firstEpoch + (firstPeriod+core.Epoch(offset))*fsm.SumPeriodEpochs
				sum, err := fsm.CollectSum(c.Context(), c.router, shard.Namespace, epoch)
				require.NoError(c, err)
				require.Equal(c, expectedSum, sum, "offset %d", offset)
			}
		}
		addOne("a", 0)
		addOne("z", 1)
		requireSums(0, 0, 1, 2, 2)

		require.NoError(c, c.findLeader("").Split(c.Context(), "m"))
		c.waitForShardCount(2)
		addOne("a", 3)
		addOne("z", 5)
		addOne("z", 0) // arrives late
		requireSums(2, 3, 3, 4, 4, 5)

		require.NoError(c, c.findLeader("m").MergeLeft(c.Context()))
		c.waitForShardCount(1)
		requireSums(2, 3, 3, 4, 4, 5)
		_, err := fsm.CollectSum(c.Context(), c.router, shard.Namespace, firstEpoch+fsm.SumPeriodEpochs)
		require.ErrorIs(c, err, core.ErrFenced)
	})
}
