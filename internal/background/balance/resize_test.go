package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestPlanResize(t *testing.T) {
	for name, test := range map[string]struct {
		descriptor     shard.Descriptor
		rowCount, rate int64
		expected       resize
	}{
		"small":   {rowCount: 5000},
		"large":   {rowCount: 10_001, expected: resize{splitsAtMedian: true}},
		"emptied": {descriptor: shard.Descriptor{Start: "a"}, rate: 7, expected: resize{mergesLeft: true}},
		"empty, with half the load of the smallest part of a split": {descriptor: shard.Descriptor{Start: "a"}, rate: 8},
		"not empty": {descriptor: shard.Descriptor{Start: "a"}, rowCount: 1001},
		"initial index boundary": {
			descriptor: shard.Descriptor{Kind: shard.Index, Start: ListInitialSplitKeys()[shard.Index][0]},
		},
	} {
		planner := resizePlanner{Thresholds: Thresholds{SplitRows: 10_000, SplitRate: 1000}}
		var actual resize
		for interval := 0; interval < 10 && actual == (resize{}); interval++ {
			actual = planner.planResize(measurement{
				descriptor: test.descriptor, rowCount: test.rowCount, operationCount: test.rate * int64(interval+1),
				elapsed: time.Second, splitRate: 1000,
			})
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestLargeClusterWithFewShardsSplitsAtLowerRate(t *testing.T) {
	thresholds := Thresholds{SplitRate: 1600, LargeClusterHosts: 12}
	for _, test := range []struct{ shardCount, hostCount, expectedRate int }{
		{1, 8, 1600}, {1, 400, 100}, {4, 64, 400}, {16, 64, 1600}, {500, 64, 1600},
	} {
		require.EqualValues(t, test.expectedRate, thresholds.computeSplitRate(test.shardCount, test.hostCount), test)
	}
}

func TestInexactRowCounterIsCorrected(t *testing.T) {
	for name, test := range map[string]struct {
		splitRows, estimate, rowCount int64
		expectsScan                   bool
		expected                      resize
	}{
		"emptied":                           {100_000, 1000, 0, false, resize{mergesLeft: true}},
		"emptied, counter too high":         {100_000, 12_500, 1000, true, resize{mergesLeft: true}},
		"not empty":                         {100_000, 12_500, 1001, true, resize{}},
		"between the thresholds":            {100_000, 100_000, 100_000, false, resize{}},
		"large":                             {100_000, 100_001, 100_001, true, resize{splitsAtMedian: true}},
		"halves too large to merge":         {100_000, 100_001, 4001, true, resize{splitsAtMedian: true}},
		"halves would merge":                {100_000, 100_001, 2000, true, resize{}},
		"low SplitRows, large":              {80, 81, 81, true, resize{splitsAtMedian: true}},
		"low SplitRows, halves would merge": {80, 81, 20, true, resize{}},
	} {
		planner, hasScanned := resizePlanner{Thresholds: Thresholds{SplitRows: test.splitRows, SplitRate: 1000}}, false
		rowCount := planner.correctRowCount(test.estimate, func(limit int64) bool {
			hasScanned = true
			return test.rowCount > limit
		})
		var actual resize
		for range quietChecksToMerge {
			actual = planner.planResize(measurement{
				descriptor: shard.Descriptor{Start: "a"}, rowCount: rowCount, elapsed: time.Second,
			})
		}
		require.Equal(t, test.expected, actual, name)
		require.Equal(t, test.expectsScan, hasScanned, name)
	}
}

func TestSplitHasMorePartsWhileHostsAreIdle(t *testing.T) {
	for _, test := range []struct{ rate, shardCount, hostCount, expected int }{
		{10_000, 1, 400, maxPartCount}, {300, 1, 400, 3}, {10_000, 20, 400, 5}, {10_000, 100, 400, 2}, {10_000, 1, 8, 2},
	} {
		require.Equal(t, test.expected, computePartCount(float64(test.rate), 100, test.shardCount, test.hostCount), test)
	}
}
