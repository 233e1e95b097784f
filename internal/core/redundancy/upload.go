package redundancy

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// minCodedUploadBlockCount is the size from which a save writes fragments. Below it, the files and fsyncs of the
// fragments would cost the save more than its bytes do. See journal/inline-coding.md.
const minCodedUploadBlockCount = 4

// GetMinCodedUploadSize returns the size of the smallest content that is coded during its upload.
func (t *Topology) GetMinCodedUploadSize() int64 { return minCodedUploadBlockCount * t.blockSize }

// RequiresTwoSites reports whether the replicas of a save must be in two sites before it is acknowledged.
func (t *Topology) RequiresTwoSites() bool { return t.requiresTwoSites }

// hasSecondSite computes RequiresTwoSites. Of three sites, a save needs two for the quorum of its shard anyway. Of two, one
// may have that quorum, and continues once the other is suspect or full.
func (t *Topology) hasSecondSite() bool {
	liveSiteCount := 0
	for _, inSite := range t.destinations {
		if slices.ContainsFunc(inSite, func(candidate destination) bool { return t.members[candidate.node].Liveness == core.Alive }) {
			liveSiteCount++
		}
	}
	return len(t.domainHostCounts) > 2 || liveSiteCount > 1
}

// CanAcknowledgeFragments reports whether a save may be acknowledged with the fragments of scheme on nodes, which
// omits those that are not sealed. They must have the margin, and survive the loss of any zone if codes follow the zones.
func (t *Topology) CanAcknowledgeFragments(scheme core.Scheme, nodes []core.NodeID) bool {
	encoding := &core.Encoding{Scheme: scheme}
	for _, node := range nodes {
		encoding.Fragments = append(encoding.Fragments, core.Location{Node: node})
	}
	holders := t.listHolders(encoding.Fragments)
	isFatal := func(holder core.Member) bool {
		return len(holders)-holders.countInDomain(holder.GetDomain()) < scheme.DataCount
	}
	if holders.shareHost() || t.hasZoneLimit(scheme) && slices.ContainsFunc(holders, isFatal) {
		return false
	}
	sealed := NewProbeResult(core.Content{Encoding: encoding}, func(core.Location) core.Presence { return core.Present })
	return sealed.HasMargin(t)
}
