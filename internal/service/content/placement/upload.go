package placement

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// CountInitialReplicas returns the number of replicas that the save of a blob of size writes.
func (p *Placer) CountInitialReplicas(size core.BlobSize) int {
	return p.getGroups().topology.CountInitialReplicas(size)
}

// RequiresTwoSites reports whether a save must wait until IsSpread holds for its replicas.
func (p *Placer) RequiresTwoSites() bool { return p.getGroups().topology.RequiresTwoSites() }

// IsSpread reports whether nodes are in several domains, or only one domain can take blobs and that suffices.
func (p *Placer) IsSpread(nodes []core.NodeID) bool {
	domain := p.GetMember(nodes[0]).GetDomain()
	isElsewhere := func(node core.NodeID) bool { return p.GetMember(node).GetDomain() != domain }
	topology := p.getGroups().topology
	return !topology.HasSeveralZones() && !topology.RequiresTwoSites() || slices.ContainsFunc(nodes[1:], isElsewhere)
}

// GetStreamSize returns the size that a large body of unknown size is assumed to reach.
func (p *Placer) GetStreamSize() int64 { return p.getGroups().streamSize }
