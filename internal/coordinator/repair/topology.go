package repair

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// minFreePercent is the free share of a disk below which no replica moves there for the sake of its zone.
const minFreePercent = 2

// Topology decides whether replicas lie in separate failure domains.
type Topology struct {
	members core.Membership
	// zoneMembers has a member that can take replicas from each of up to two zones.
	zoneMembers []core.Member
}

// NewTopology makes one pass over members. Use the result for one batch of entries.
func NewTopology(members core.Membership) Topology {
	t := Topology{members: members}
	all, _ := members.ListMembers()
	for _, member := range all {
		isUsable := !member.NeedsReplacement() && member.FreeBytes >= member.CapacityBytes/100*minFreePercent
		if isUsable && (len(t.zoneMembers) == 0 || member.Zone != t.zoneMembers[0].Zone) {
			t.zoneMembers = append(t.zoneMembers, member)
		}
		if t.HasSeveralZones() {
			break
		}
	}
	return t
}

// HasSeveralZones reports whether more than one zone can take replicas.
func (t Topology) HasSeveralZones() bool { return len(t.zoneMembers) > 1 }

// IsMisplaced reports whether two of replicas share a host, or all share a zone although another can
// take one. A replica on a dead node counts, because the node may return before it is replaced.
func (t Topology) IsMisplaced(replicas []core.Location) bool {
	holders := t.listRemainingHolders(replicas)
	hostCount := core.CountHosts(slices.Values(holders), len(holders), func(core.Member) bool { return true })
	return hostCount < len(holders) || t.needsSecondZone(holders)
}

func (t Topology) listRemainingHolders(replicas []core.Location) []core.Member {
	holders := make([]core.Member, 0, len(replicas))
	for _, location := range replicas {
		if member, isKnown := t.members.GetMember(location.Node); isKnown && member.Role != core.Removed {
			holders = append(holders, member)
		}
	}
	return holders
}

func (t Topology) needsSecondZone(holders []core.Member) bool {
	isInOtherZone := func(holder core.Member) bool { return holder.Zone != holders[0].Zone }
	return t.HasSeveralZones() && len(holders) > 1 && !slices.ContainsFunc(holders, isInOtherZone)
}

// planZoneMove returns the plan for a complete set of replicas on distinct hosts. It replaces one
// if they need a second zone.
func (t Topology) planZoneMove(replicas []core.Location) plan {
	holders := t.listRemainingHolders(replicas)
	if len(holders) < len(replicas) || !t.needsSecondZone(holders) {
		return plan{keep: replicas}
	}
	zone, destination := holders[0].Zone, t.zoneMembers[0]
	if destination.Zone == zone {
		destination = t.zoneMembers[1]
	}
	// The host of destination stays free, because it may be the only one with a node in another zone.
	moved := slices.IndexFunc(holders, func(holder core.Member) bool { return holder.Host == destination.Host })
	if moved < 0 {
		moved = len(holders) - 1
	}
	next := plan{keep: slices.Delete(slices.Clone(replicas), moved, moved+1), missingCount: 1}
	all, _ := t.members.ListMembers()
	for _, member := range all {
		if member.Role == core.Active && member.Zone == zone && member.Host != destination.Host {
			next.excluded = append(next.excluded, core.Location{Node: member.ID})
		}
	}
	return next
}
