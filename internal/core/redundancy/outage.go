package redundancy

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A zone has an outage while absent hosts leave it fewer than the blobs that a scheme may put there. Those hosts may return
// with their disks, just as another zone is lost. Their blobs are therefore never exchanged for ones that exceed the limit
// of another zone. The content gets a code that fits the remaining hosts instead. See journal/zone-outage.md.

// countPresentHosts returns the number of active hosts in each zone that have a node which is not absent.
func (t *Topology) countPresentHosts(isAbsent func(core.Member) bool) map[string]int {
	hostCounts, isCounted := map[string]int{}, map[string]bool{}
	for _, id := range t.ListNodes(func(member core.Member) bool { return member.Role == core.Active && !isAbsent(member) }) {
		if member := t.members[id]; !isCounted[member.Host] {
			isCounted[member.Host] = true
			hostCounts[member.GetDomain()]++
		}
	}
	return hostCounts
}

// hasOutage takes a result of countPresentHosts. It returns false if only one zone remains, since no scheme can then
// survive the loss of that.
func (t *Topology) hasOutage(scheme core.Scheme, presentCounts map[string]int) bool {
	for zone, hostCount := range t.domainHostCounts {
		if presentCounts[zone] < min(hostCount, scheme.ParityCount) {
			return len(presentCounts) > 1
		}
	}
	return false
}

// isPreventedByOutage reports whether an outage leaves too few of presentCounts for code, within the limits of the zones.
func (t *Topology) isPreventedByOutage(code core.Scheme, presentCounts map[string]int) bool {
	return t.hasOutage(code, presentCounts) && !fitsHostCounts(code, presentCounts)
}

// WaitsForZone reports whether scheme is a code that cannot be placed until the suspect hosts of a zone return. If they die
// instead, the target scheme changes.
func (t *Topology) WaitsForZone(scheme core.Scheme) bool {
	return scheme.IsCoded() && t.isPreventedByOutage(scheme, t.aliveDomainHostCounts)
}

// AddsZoneDependency reports whether, during an outage, changed would not survive the loss of a zone that the blobs of
// probed survive once their hosts have returned. unreachable lists absent nodes that may still be recorded as alive.
//
// Without an outage, a zone exceeds its limit only because the others are full or draining. That must not block a repair.
func (t *Topology) AddsZoneDependency(probed ProbeResult, changed core.Content, unreachable []core.NodeID) bool {
	planned := NewProbeResult(changed, func(core.Location) core.Presence { return core.Present })
	isNewDependency := func(holder core.Member) bool {
		return !t.survivesZoneLoss(planned, holder.GetDomain()) && t.survivesZoneLoss(probed, holder.GetDomain())
	}
	return t.domainHostCounts != nil && slices.ContainsFunc(t.listHolders(changed.ListLocations()), isNewDependency) &&
		t.hasOutage(changed.GetScheme(), t.countPresentHosts(func(member core.Member) bool {
			return member.Liveness != core.Alive || slices.Contains(unreachable, member.ID)
		}))
}

// survivesZoneLoss counts the blobs of silent hosts, but not those of removed nodes.
func (t *Topology) survivesZoneLoss(probed ProbeResult, zone string) bool {
	probed.Presence = slices.Clone(probed.Presence)
	for index, location := range probed.ListLocations() {
		if member, isKnown := t.members[location.Node]; !isKnown || member.Role == core.Removed || member.GetDomain() == zone {
			probed.Presence[index] = core.Missing
		}
	}
	return probed.CombinePresence() != core.Missing
}
