package redundancy

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// CanDeferRepair reports whether the repair of content may wait for the return of its absent hosts. That needs:
//
//   - Each of its nodes is awaited, or needs no replacement.
//   - It stays readable after one further failure.
//   - It survives two further losses. The disks of a host in maintenance count for that, since they are known to return.
func (t *Topology) CanDeferRepair(content core.Content) bool {
	isReplaced := func(location core.Location) bool {
		member, isKnown := t.members[location.Node]
		return !isKnown || member.NeedsReplacement() && !member.IsAwaited()
	}
	if slices.ContainsFunc(content.ListLocations(), isReplaced) || !PredictProbe(t, content).IsDurable(t) {
		return false
	}
	return NewProbeResult(content, func(location core.Location) core.Presence {
		if member := t.members[location.Node]; member.Liveness == core.Alive || member.MaintenanceUntil != 0 {
			return core.Present
		}
		return core.Unknown
	}).HasMargin(t)
}

// AwaitsHostsFor reports whether code cannot be placed only until the awaited nodes return. Content that has it then needs
// no conversion.
func (t *Topology) AwaitsHostsFor(code core.Scheme) bool {
	if t.hasUsableHosts(code) || !t.fitsZones(code) {
		return false
	}
	hostCounts := t.countPresentHosts(func(member core.Member) bool { return member.Liveness == core.Dead && !member.IsAwaited() })
	return code.CountBlobs() <= sumHostCounts(hostCounts) && !t.isPreventedByOutage(code, hostCounts)
}
