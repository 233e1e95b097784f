package coding

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// rankSources returns all fragment indexes, in an order of their nodes that depends only on seed and site. Different seeds
// share the reads of a repair between all hosts. Those in site come first, and those of each other site together.
func rankSources(fragments *fragment.Set, seed uint64, site string) []int {
	getRank := func(fragment int) uint64 {
		return rand.NewPCG(seed, uint64(fragments.Locations[fragment].Node)).Uint64()
	}
	sources := fragments.ListFragments()
	slices.SortFunc(sources, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
	if site == "" {
		return sources
	}
	getSite := func(fragment int) string { return fragments.Endpoint.GetSite(fragments.Locations[fragment].Node) }
	sites := slices.Concat([]string{site}, batching.Map(sources, getSite))
	slices.SortStableFunc(sources, func(a, b int) int { return slices.Index(sites, getSite(a)) - slices.Index(sites, getSite(b)) })
	return sources
}

// canCopy reports whether the required fragments are probably readable, so that they need no decoding.
func canCopy(fragments *fragment.Set, required []int) bool {
	return !slices.ContainsFunc(required, fragments.IsAvoided)
}

// PrefetchSources has the disks load what Rebuild with sourceSeed will read, to replace the fragments of contents
// that are on departing nodes, or that damaged nodes have lost. A failure costs only seeks, and is not reported.
func (c *Coder) PrefetchSources(
	ctx context.Context, contents []core.Content, departing, damaged []core.NodeID, sourceSeed uint64,
) {
	keysByNode := map[core.NodeID][]blob.Key{}
	for _, content := range contents {
		fragments := c.fragments.NewSet(content, content.Encoding)
		isLost := func(fragment int) bool { return slices.Contains(damaged, fragments.Locations[fragment].Node) }
		sources := slices.DeleteFunc(fragments.ListFragments(), func(fragment int) bool {
			return !slices.Contains(departing, fragments.Locations[fragment].Node) && !isLost(fragment)
		})
		if !canCopy(fragments, sources) || slices.ContainsFunc(sources, isLost) {
			site := c.Endpoint.GetSite(fragments.Locations[sources[0]].Node) // where its replacement usually goes
			sources = fragments.SortByHealth(slices.DeleteFunc(rankSources(fragments, sourceSeed, site), isLost))
			sources = sources[:min(len(sources), fragments.Layout.DataCount)]
		}
		for _, source := range sources {
			node := fragments.Locations[source].Node
			keysByNode[node] = append(keysByNode[node], fragments.GetKey(source))
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range slices.Sorted(maps.Keys(keysByNode)) {
		calls.Go(func() { c.PrefetchBlobs(ctx, node, keysByNode[node]) })
	}
}
