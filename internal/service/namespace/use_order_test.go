package namespace_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

func TestCompactedHistogramsEvictAtLeastOneFileAndNeverTooMuch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var exact, merged namespace.UseHistogram
		for _, rank := range random.Perm(1 + random.IntN(200)) {
			exact = append(exact, namespace.UsePoint{Rank: namespace.UseRank(rank + 1), Bytes: 1 + random.Int64N(1<<random.IntN(12))})
		}
		maxBytes, maxPointCount := random.Int64N(exact.SumBytes()), 1+random.IntN(20)
		excessBytes := exact.SumBytes() - maxBytes
		for part := range slices.Chunk(exact, 1+random.IntN(50)) {
			merged = append(merged, slices.Clone(part).Compact(excessBytes, maxPointCount)...)
		}
		merged = merged.Compact(excessBytes, maxPointCount)
		require.LessOrEqual(t, len(merged), maxPointCount+1)
		require.Equal(t, exact.SumBytes(), merged.SumBytes())
		cutoff := merged.FindCutoff(maxBytes)
		require.Positive(t, cutoff)
		fromCutoff := slices.DeleteFunc(exact, func(point namespace.UsePoint) bool { return point.Rank < cutoff })
		require.Greater(t, fromCutoff.SumBytes(), maxBytes)
	}
}

func TestCompactionLeavesTheFirstFileBehindKeptOnesItsOwnRank(t *testing.T) {
	var histogram namespace.UseHistogram
	for itemIndex := range namespace.UseRank(100) {
		histogram = append(histogram, namespace.UsePoint{Rank: itemIndex + 1, Bytes: 1, IsKept: itemIndex < 97})
	}
	require.EqualValues(t, 98, histogram.Compact(98, 10).Compact(98, 3).FindCutoff(2))
}
