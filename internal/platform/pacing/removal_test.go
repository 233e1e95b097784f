package pacing

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRemovalsYieldOnlyToSmallRequests(t *testing.T) {
	chunkInterval := time.Duration(removalChunkLength / removalPolicy.MinRate * float64(time.Second))
	for name, test := range map[string]struct {
		hasRequest         bool
		itemCount          int
		expectedChunkCount int
		expectedDuration   time.Duration
	}{
		"idle node":     {false, 10 * removalChunkLength, 1, 0},
		"small batch":   {true, removalChunkLength, 1, 0},
		"large batch":   {true, 10 * removalChunkLength, 10, 9 * chunkInterval},
		"bounded delay": {true, 1000 * removalChunkLength, 1000, maxRemovalDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := core.NewGroup()
			defer group.Close()
			// No sample succeeds, so the rate stays at its minimum.
			congestion := NewCongestionControl(1, group, func(context.Context, core.NodeID) error { return core.ErrUnavailable })
			if test.hasRequest {
				congestion.RecordRequest()
			}
			items := make([]int, test.itemCount)
			for index := range items {
				items[index] = index
			}
			start := time.Now()
			chunks := slices.Collect(PaceRemovals(t.Context(), NewPacers(congestion, 1<<20, false).Removals, items))
			require.Equal(t, items, slices.Concat(chunks...), name)
			require.Len(t, chunks, test.expectedChunkCount, name)
			require.Equal(t, test.expectedDuration, time.Since(start), name)
		})
	}
}
