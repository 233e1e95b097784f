package namespace_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestTrashBytesMatchModelAcrossBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 2).Nodes[0]
		client, random := namespace.NewClient(first.Router), rand.New(rand.NewPCG(1, 0))
		require.NoError(t, first.Control.UpdatePolicy(t.Context(), control.ProtectionParts,
			core.Policy{TrashAge: time.Hour}))
		require.NoError(t, client.InstallProtections(t.Context(), first.Mirror.GetVersionedPolicies, ""))
		expected := map[core.Path]int64{"": 0, "a/": 0, "a/1": 0, "b/1/": 0, "c/7": 0}
		for range 4 {
			links := usageModel{}
			for _, file := range generateLinks(random, 600) {
				links[file.Path] = file
			}
			paths := slices.Sorted(maps.Keys(links))
			var files []core.File
			for _, path := range paths {
				files = append(files, links[path])
			}
			require.NoError(t, client.LinkFiles(t.Context(), files))
			time.Sleep(2 * time.Second) // rebuilds blocks that have both links and trashed links
			require.NoError(t, client.UnlinkPaths(t.Context(), paths))
			for prefix := range expected {
				deleted, _ := links.measurePrefix(prefix)
				expected[prefix] += deleted.LogicalBytes
				actual, err := client.MeasureUsage(t.Context(), prefix)
				require.NoError(t, err)
				require.Equal(t, namespace.Usage{TrashBytes: expected[prefix]}, actual, "prefix %q", prefix)
			}
		}
	})
}
