package repair

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSlotsGoToTheLowestToleranceFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := &prioritySlots{freeCount: 1}
		require.True(t, slots.acquireSlot(t.Context(), 3))
		canceled, cancel := context.WithCancel(t.Context())
		var order []int
		for number, tolerance := range []int{2, 0, 1, 0, -1} {
			ctx := t.Context()
			if tolerance < 0 {
				ctx = canceled
			}
			go func() {
				if slots.acquireSlot(ctx, tolerance) {
					order = append(order, number)
					slots.releaseSlot()
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		require.Empty(t, order)
		slots.releaseSlot()
		synctest.Wait()
		require.Equal(t, []int{1, 3, 2, 0}, order)
		require.False(t, slots.acquireSlot(canceled, 0))
		require.Equal(t, 1, slots.freeCount)
	})
}
