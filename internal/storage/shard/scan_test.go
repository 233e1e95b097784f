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
