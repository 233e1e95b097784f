package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

func TestSplitBetweenPagesRepeatsNoRow(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		var expected, actual []Key
		calls := make([]Call[codec.Empty, counter], scanPageSize+10)
		for index := range calls {
			expected = append(expected, Key(fmt.Sprintf("%04d", index)))
			calls[index].Header = c.newHeader(expected[index])
		}
		incrementCommand.CallBatch(c.Context(), c.router, calls)
		for page, err := range ScanTable[counter](c.Context(), c.router, Namespace, counterTable) {
			require.NoError(c, err)
			if actual == nil {
				require.NoError(c, c.findLeader("").Split(c.Context(), expected[scanPageSize/2]))
			}
			for _, record := range page {
				actual = append(actual, record.Key)
			}
		}
		require.Equal(c, expected, actual)
	})
}

func TestScanOfPartitionsYieldsEachRowOnce(t *testing.T) {
	const keyCount, splitKey = scanPageSize * 3 / 4, "0300" // The first page ends in the second partition.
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
				expectedCounts, actualCounts := map[Row]int{}, map[Row]int{}
				calls := make([]Call[counter, codec.Empty], 3*keyCount)
				for index := range calls {
					key, partition := Key(fmt.Sprintf("%04d", index%keyCount)), counter(index/keyCount)
					calls[index].Header, calls[index].Request = c.newHeader(key), partition
					expectedCounts[Row{Table: partitionedTable, Partition: uint64(partition), Key: key}] = 1
				}
				partitionCommand.CallBatch(c.Context(), c.router, calls)
				test.beforeScan(c)
				rowCount := 0
				for page, err := range ScanTable[counter](c.Context(), c.router, Namespace, partitionedTable) {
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
