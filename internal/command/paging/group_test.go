package paging

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
)

func TestGroupBySize(t *testing.T) {
	const limit = client.MaxBatchFileSize
	sizes := slices.Concat([]int64{1, limit + 1}, slices.Repeat([]int64{limit}, 4),
		make([]int64, client.MaxBatchLength+1))
	items := func(yield func(int64, error) bool) {
		slices.Values(sizes)(func(size int64) bool { return yield(size, nil) })
	}
	var lengths []int
	for group, err := range GroupBySize(items, func(size int64) int64 { return size }) {
		require.NoError(t, err)
		lengths = append(lengths, len(group))
	}
	require.Equal(t, []int{1, 5, client.MaxBatchLength, 1}, lengths)
}
