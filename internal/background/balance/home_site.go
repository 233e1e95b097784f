package balance

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard's home site has its leader whenever a voter there is fit to lead. That of a namespace shard follows from the
// policies, and that of an index shard from its first key, so that neither depends on counts that other leaders change.
// See journal/site-locality.md.

// homeMap gives the home sites of one version of the mirror. It is empty in a cluster without sites.
type homeMap struct {
	// ranges has the longer of two nested prefixes last.
	ranges []homeRange
	// hostSites has the site of each active host, in order.
	hostSites []string
}

type homeRange struct {
	shard.KeyRange
	site string
}

func newHomeMap(members []core.Member, policies core.Policies, directory []control.DirectoryEntry) (homes homeMap) {
	if len(members) == 0 || members[0].Site == "" {
		return homes
	}
	isCounted := map[string]bool{}
	for _, member := range members {
		if member.Role == core.Active && !isCounted[member.Host] {
			isCounted[member.Host], homes.hostSites = true, append(homes.hostSites, member.Site)
		}
	}
	slices.Sort(homes.hostSites)
	var striped []shard.KeyRange
	for index := range directory {
		striped = append(striped, directory[index].Descriptor.StripedRanges...)
	}
	for _, policy := range policies.Select((*core.Policy).HasHomeSite) {
		for _, keys := range namespace.ListStoredRanges(policy.Prefix, striped) {
			homes.ranges = append(homes.ranges, homeRange{keys, policy.HomeSite})
		}
	}
	return homes
}

// findSite returns "" for a shard without a home. The sites divide the fingerprints in proportion to their hosts.
func (m *homeMap) findSite(descriptor *shard.Descriptor) string {
	switch {
	case len(m.hostSites) == 0, descriptor.Kind == shard.Control:
		return ""
	case descriptor.Kind == shard.Index:
		var prefix [8]byte
		copy(prefix[:], descriptor.Start)
		index, _ := bits.Mul64(binary.BigEndian.Uint64(prefix[:]), uint64(len(m.hostSites)))
		return m.hostSites[index]
	}
	for _, home := range slices.Backward(m.ranges) {
		if home.Contains(descriptor.Start) {
			return home.site
		}
	}
	return ""
}

// listBoundaries returns, in order, the keys from descriptor.Start to its end at which a range with a home begins or ends.
func (m *homeMap) listBoundaries(descriptor *shard.Descriptor) (keys []shard.Key) {
	for _, home := range m.ranges {
		for _, key := range []shard.Key{home.Start, home.End} {
			if descriptor.Kind == shard.Namespace && descriptor.Contains(key) {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// adjustResize splits the shard at its middle boundary first, and keeps it from merging across one.
func (m *homeMap) adjustResize(descriptor *shard.Descriptor, planned resize) resize {
	boundaries := m.listBoundaries(descriptor)
	planned.mergesLeft = planned.mergesLeft && !slices.Contains(boundaries, descriptor.Start)
	if inner := slices.DeleteFunc(boundaries, func(key shard.Key) bool { return !isValidBoundary(descriptor, key) }); len(inner) > 0 {
		return resize{splitKey: inner[len(inner)/2]}
	}
	return planned
}

// isAway reports whether the shard has a home site, and member is in another.
func (p *planInput) isAway(member core.Member) bool {
	return p.homeSite != "" && member.Site != p.homeSite
}
