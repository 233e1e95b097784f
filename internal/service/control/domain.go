package control

import (
	"github.com/wutong-build/dedupvol/internal/core"
)

// CountDomainChanges returns how often node has registered with another host, zone or site. No old disk can lower that.
func (m *Mirror) CountDomainChanges(node core.NodeID) uint64 {
	return m.getRecord(formatMemberName(node)).DomainChangeCount
}

// countDomainChanges returns the DomainChangeCount of the record that replaces r with next.
func (r *record) countDomainChanges(next *core.Member) uint64 {
	if r.Member != nil && (r.Member.Host != next.Host || r.Member.Zone != next.Zone || r.Member.SiteLabel != next.SiteLabel ||
		r.Member.Role == core.Removed) {
		return r.DomainChangeCount + 1
	}
	return r.DomainChangeCount
}
