package placement

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// CountInitialReplicas returns the number of replicas that the save of a blob of size writes.
func (p *Placer) CountInitialReplicas(size core.BlobSize) int {
	return p.getGroups().topology.CountInitialReplicas(size)
}

// IsSpread reports whether nodes are in several zones, or only one zone can take blobs.
func (p *Placer) IsSpread(nodes []core.NodeID) bool {
	zone := p.GetMember(nodes[0]).Zone
	isElsewhere := func(node core.NodeID) bool { return p.GetMember(node).Zone != zone }
	return !p.getGroups().topology.HasSeveralZones() || slices.ContainsFunc(nodes[1:], isElsewhere)
}

// GetStreamSize returns the size that a large body of unknown size is assumed to reach.
func (p *Placer) GetStreamSize() int64 { return p.getGroups().streamSize }
