package quota

import "github.com/wutong-build/dedupvol/internal/core"

// EstimateBytes returns the logical bytes of a prefix with a quota, by the node's last poll and its own saves since.
func (g *Guard) EstimateBytes(prefix core.Path) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if known := g.accounts[prefix]; known != nil {
		return known.logical.estimateBytes()
	}
	return 0
}
