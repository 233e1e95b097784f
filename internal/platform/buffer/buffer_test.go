package buffer

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/directio"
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

func TestLargeBuffersSuitDirectIO(t *testing.T) {
	for range 10 {
		require.True(t, directio.IsAligned(New(MinAlignedSize).Data, 0))
	}
}

func TestRetainedBufferIsNotReused(t *testing.T) {
	const size = 1 << 20
	retained := New(size).Retain()
	retained.Release()
	require.NotSame(t, retained, New(size))
}

func TestFreeListDropsOnlyIdleBuffers(t *testing.T) {
	var list freeList
	idle, used := &Buffer{}, &Buffer{}
	list.pushBuffer(idle)
	list.pushBuffer(used)
	list.dropIdleBuffers()
	list.pushBuffer(list.popBuffer())
	list.dropIdleBuffers()
	require.Same(t, used, list.popBuffer())
	require.Nil(t, list.popBuffer())
}

func TestCollectionsFreeAnIdleBuffer(t *testing.T) {
	b := New(1 << 20)
	released := weak.Make(b)
	b.Release()
	require.Eventually(t, func() bool {
		runtime.GC()
		return released.Value() == nil
	}, time.Minute, time.Millisecond)
}
