package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersHaveSpareCapacity(t *testing.T) {
	for _, size := range []int{0, 1, 1024, 1025, 1<<20 - 1, 1 << 20, 1<<20 + 1} {
		b := New(size)
		require.Len(t, b.Data, size)
		require.GreaterOrEqual(t, cap(b.Data), size+SpareCapacity)
		require.EqualValues(t, cap(b.Data), GetCost(size))
		b.Release()
	}
}

func TestRetainedBufferIsNotReused(t *testing.T) {
	const size = 1 << 20
	retained := New(size).Retain()
	retained.Release()
	require.NotSame(t, retained, New(size))
}
