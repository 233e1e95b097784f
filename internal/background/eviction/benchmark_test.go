package eviction_test

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

var benchmarkFileCount = flag.Int("files", 300_000, "number of files in each benchmark")

// The names are in random order. Run it with -benchtime 1x.
func BenchmarkEvictionOfAThird(b *testing.B) {
	const batchLength = 1000
	cluster := nodetest.Start(b, 3)
	f, paths := fixture{b, cluster.Nodes[1], cluster}, generatePaths("", *benchmarkFileCount)
	for batch := range slices.Chunk(paths, batchLength) {
		f.saveBatch(batch)
	}
	evictedCount := len(paths) / 3 / batchLength * batchLength
	initialCount, rule := readCounter(b, counters.EvictionRows), core.Policy{MaxBytes: int64(len(paths) - evictedCount)}
	b.ResetTimer()
	f.setPolicy(control.RetentionPart, rule)
	for byteCount := int64(len(paths)); byteCount > rule.MaxBytes; time.Sleep(100 * time.Millisecond) {
		var err error
		byteCount, err = f.Evictor.MeasureRule(b.Context(), nil, &rule)
		require.NoError(b, err)
	}
	b.StopTimer()
	b.ReportMetric(float64(evictedCount)/b.Elapsed().Seconds(), "evictions/s")
	b.ReportMetric(float64(readCounter(b, counters.EvictionRows)-initialCount)/float64(evictedCount), "links/eviction")
	require.True(b, slices.Equal(slices.Sorted(slices.Values(paths[evictedCount:])), f.listPaths("")), "other files remain")
}

// Each call checks 1,000 paths that are kept already.
func BenchmarkKeepAll(b *testing.B) {
	const batchLength = 1000
	cluster := nodetest.Start(b, 3)
	f := fixture{b, cluster.Nodes[1], cluster}
	batches := slices.Collect(slices.Chunk(generatePaths("cache/cas/"+strings.Repeat("0", 58), *benchmarkFileCount), batchLength))
	for _, batch := range batches {
		f.saveBatch(batch)
		f.Volume.KeepAll(b.Context(), batch)
	}
	for index := 0; b.Loop(); index++ {
		for _, outcome := range f.Volume.KeepAll(b.Context(), batches[index%len(batches)]) {
			if outcome.Err != nil {
				b.Fatal(outcome.Err)
			}
		}
	}
	b.ReportMetric(float64(b.N*batchLength)/b.Elapsed().Seconds(), "paths/s")
}
