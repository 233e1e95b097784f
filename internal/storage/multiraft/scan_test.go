package multiraft

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestSplitBetweenPagesRepeatsNoRow(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		var expected, actual []shard.Key
		calls := make([]fsm.Call[codec.Empty, counter], fsm.ScanPageSize+10)
		for index := range calls {
			expected = append(expected, shard.Key(fmt.Sprintf("%04d", index)))
			calls[index].Header = c.newHeader(expected[index])
		}
		incrementCommand.CallBatch(c.Context(), c.router, calls)
		for page, err := range fsm.ScanTable[counter](c.Context(), c.router, shard.Namespace, counterTable) {
			require.NoError(c, err)
			if actual == nil {
				require.NoError(c, c.findLeader("").Split(c.Context(), expected[fsm.ScanPageSize/2]))
			}
			for _, record := range page {
				actual = append(actual, record.Key)
			}
		}
		require.Equal(c, expected, actual)
	})
}

func TestScanOfPartitionsYieldsEachRowOnce(t *testing.T) {
	const keyCount, splitKey = fsm.ScanPageSize * 3 / 4, "0300" // The first page ends in the second partition.
	split := func(c *testCluster) { require.NoError(c, c.findLeader("").Split(c.Context(), splitKey)) }
	merge := func(c *testCluster) {
		require.NoError(c, c.findLeader(splitKey).MergeLeft(c.Context()))
		c.waitForShardCount(1)
		require.Empty(c, c.findLeader("").GetStatus().Descriptor.End)
	}
	for name, test := range map[string]struct{ beforeScan, afterFirstPage func(*testCluster) }{
		"split": {func(*testCluster) {}, split},
		"merge": {split, merge},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				expectedCounts, actualCounts := map[fsm.Row]int{}, map[fsm.Row]int{}
				calls := make([]fsm.Call[counter, codec.Empty], 3*keyCount)
				for index := range calls {
					key, partition := shard.Key(fmt.Sprintf("%04d", index%keyCount)), counter(index/keyCount)
					calls[index].Header, calls[index].Request = c.newHeader(key), partition
					expectedCounts[fsm.Row{Table: partitionedTable, Partition: uint64(partition), Key: key}] = 1
				}
				partitionCommand.CallBatch(c.Context(), c.router, calls)
				test.beforeScan(c)
				rowCount := 0
				for page, err := range fsm.ScanTable[counter](c.Context(), c.router, shard.Namespace, partitionedTable) {
					require.NoError(c, err)
					if rowCount == 0 {
						test.afterFirstPage(c)
					}
					rowCount += len(page)
					for _, record := range page {
						actualCounts[record.Row]++
					}
				}
				require.Equal(c, len(calls), rowCount)
				require.Equal(c, expectedCounts, actualCounts)
			})
		})
	}
}
