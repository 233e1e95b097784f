package namespace_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func countAllocations() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.Mallocs
}

// Simulated time does not advance with CPU use, so the test measures the search by its allocations.
func TestFindNewestSendsNoQueryForEachOverwrittenFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, maxAllocationsPerFile = 10_000, 25
		client := namespace.NewClient(nodetest.Start(t, 3).Nodes[0].Router)
		files := []core.File{{Path: "cache/", Modified: 3 * fileCount}, {Path: "cache/nested", Modified: 3 * fileCount}}
		for index := range fileCount {
			files = append(files, core.File{
				Path:    core.Path(fmt.Sprintf("cache/%04d", index)),
				Created: core.Timestamp(1 + index), Modified: core.Timestamp(2*fileCount - index),
			})
		}
		for batch := range slices.Chunk(files, core.MaxListLimit) {
			require.NoError(t, client.LinkFiles(t.Context(), batch))
		}
		time.Sleep(5 * time.Second) // The usage index divides its blocks in the background.

		initialCount := countAllocations()
		newest, err := client.FindNewest(t.Context(), "cache/", 3, []core.Path{"cache/nested"}, 3*fileCount)
		allocationsPerFile := int(countAllocations()-initialCount) / fileCount
		require.NoError(t, err)
		var kept []core.Path
		for _, file := range files {
			if newest.Contains(&file) {
				kept = append(kept, file.Path)
			}
		}
		require.Equal(t, []core.Path{
			"cache/", "cache/0000", "cache/0001", "cache/0002", "cache/9997", "cache/9998", "cache/9999",
		}, kept)
		t.Logf("%d allocations per file", allocationsPerFile)
		require.LessOrEqual(t, allocationsPerFile, maxAllocationsPerFile)
	})
}
