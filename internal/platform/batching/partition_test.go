package batching

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessPartitionsKeepsThePositionsOfResults(t *testing.T) {
	multiplyBy := func(factor int) func([]int) {
		return func(items []int) {
			for index := range items {
				items[index] *= factor
			}
		}
	}
	items := []int{1, 2, 3, 4, 5}
	ProcessPartitions(items, func(index int) bool { return index%2 == 1 }, multiplyBy(10), multiplyBy(-1))
	require.Equal(t, []int{-1, 20, -3, 40, -5}, items)
	ProcessPartitions(items, func(int) bool { return false }, nil, multiplyBy(-1))
	require.Equal(t, []int{1, -20, 3, -40, 5}, items)
}
