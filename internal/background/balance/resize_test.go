package balance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func TestPlanResize(t *testing.T) {
	getUniformBuild := func(_, sample int) int { return sample }
	for name, test := range map[string]struct {
		descriptor     shard.Descriptor
		rowCount, rate int64
		// getBuild returns the build number of one of the 100 samples of an interval.
		getBuild    func(interval, sample int) int
		isSaturated bool
		expected    resize
	}{
		"small":                {rowCount: 5000},
		"large":                {rowCount: 10_001, expected: resize{splitsAtMedian: true}},
		"below the split rate": {rate: 999, getBuild: getUniformBuild},
		"uniform load":         {rate: 1000, getBuild: getUniformBuild, expected: resize{splitKey: "builds/0050"}},
		"no spare host":        {rate: 1000, getBuild: getUniformBuild, isSaturated: true},
		"concurrent builds": {
			rate: 1000, getBuild: func(interval, sample int) int { return 10*interval + sample },
			expected: resize{splitKey: "builds/0050"},
		},
		"sequential builds": {
			rate: 1000, getBuild: func(interval, sample int) int { return 100*interval + sample },
		},
		"one hot key": {rate: 1000, getBuild: func(_, sample int) int { return min(sample, 10) }},
		"not a fingerprint": {
			descriptor: shard.Descriptor{Kind: shard.Index}, rate: 1000, getBuild: getUniformBuild,
		},
		"emptied":        {descriptor: shard.Descriptor{Start: "a"}, expected: resize{mergesLeft: true}},
		"empty but busy": {descriptor: shard.Descriptor{Start: "a"}, rate: 300},
		"not empty":      {descriptor: shard.Descriptor{Start: "a"}, rowCount: 1001},
		"initial index boundary": {
			descriptor: shard.Descriptor{Kind: shard.Index, Start: ListInitialSplitKeys()[shard.Index][0]},
		},
	} {
		planner := resizePlanner{Thresholds: Thresholds{SplitRows: 10_000, SplitRate: 1000}}
		var actual resize
		for interval := 0; interval < 10 && actual == (resize{}); interval++ {
			load := multiraft.Load{OperationCount: test.rate * int64(interval+1)}
			for sample := 0; sample < 100 && test.getBuild != nil; sample++ {
				load.RecentKeys = append(load.RecentKeys,
					shard.Key(fmt.Sprintf("builds/%04d", test.getBuild(interval, sample))))
			}
			slices.Sort(load.RecentKeys)
			actual = planner.planResize(measurement{
				descriptor: test.descriptor, rowCount: test.rowCount, load: load, elapsed: time.Second,
				hasSpareHost: !test.isSaturated,
			})
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestLargeClusterWithFewShardsSplitsAtLowerRate(t *testing.T) {
	planner := resizePlanner{Thresholds: Thresholds{SplitRate: 1600, LargeClusterHosts: 12}}
	for _, test := range []struct{ shardCount, hostCount, expectedRate int }{
		{1, 8, 1600}, {1, 64, 100}, {16, 64, 400}, {500, 64, 1600},
	} {
		require.EqualValues(t, test.expectedRate,
			planner.computeSplitRate(measurement{shardCount: test.shardCount, hostCount: test.hostCount}), test)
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
