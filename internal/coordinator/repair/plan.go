package repair

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// plan is the next step that brings an entry toward its required replicas.
type plan struct {
	// keep lists the replicas that stay: present, on distinct hosts and on nodes that remain.
	keep []core.Location
	// missingCount is the number of copies still to make.
	missingCount int
	// excluded lists nodes whose hosts, like those of keep, must not get a copy.
	excluded []core.Location
}

// computePlan chooses among present, the verified replicas on distinct hosts. It does not keep the
// replica on evacuated, which may be zero, if another node can take it.
func computePlan(members core.Membership, entry *index.Entry, present []core.Location, evacuated core.NodeID) plan {
	if evacuated != 0 && !hasSpareNode(members, present, evacuated) {
		evacuated = 0
	}
	var keep []core.Location
	zoneRanks, zoneCounts := map[core.Location]int{}, map[string]int{}
	for _, location := range present {
		if member, _ := members.GetMember(location.Node); !member.NeedsReplacement() && location.Node != evacuated {
			keep, zoneRanks[location] = append(keep, location), zoneCounts[member.Zone]
			zoneCounts[member.Zone]++
		}
	}
	// A surplus replica is trimmed from a zone that has another.
	slices.SortStableFunc(keep, func(a, b core.Location) int { return cmp.Compare(zoneRanks[a], zoneRanks[b]) })
	requiredCount := entry.CountRequiredReplicas(CountUsableHosts(members))
	if len(keep) < requiredCount {
		return plan{keep: keep, missingCount: requiredCount - len(keep)}
	}
	return NewTopology(members).planZoneMove(keep[:requiredCount])
}

// hasSpareNode reports whether another node can take the replica of evacuated without misplacing present.
func hasSpareNode(members core.Membership, present []core.Location, evacuated core.NodeID) bool {
	isEvacuated := func(location core.Location) bool { return location.Node == evacuated }
	others, topology := slices.DeleteFunc(slices.Clone(present), isEvacuated), NewTopology(members)
	all, _ := members.ListMembers()
	return slices.ContainsFunc(all, func(member core.Member) bool {
		return member.ID != evacuated && member.AcceptsReplicas() &&
			!topology.IsMisplaced(append(others, core.Location{Node: member.ID}))
	})
}

// CountUsableHosts returns the number of hosts that can hold replicas, up to one more than
// index.MinReplicaCount, beyond which no entry's requirement changes.
func CountUsableHosts(members core.Membership) int {
	all, _ := members.ListMembers()
	return core.CountHosts(slices.Values(all), index.MinReplicaCount+1, func(member core.Member) bool { return !member.NeedsReplacement() })
}

// SelectDistinctHosts returns the first of locations on each host. It leaves out a removed node,
// whose disk may be erased at any time, and an unknown one, which may share a host with another.
func SelectDistinctHosts(members core.Membership, locations []core.Location) []core.Location {
	selected, hosts := make([]core.Location, 0, len(locations)), make([]string, 0, 4)
	for _, location := range locations {
		member, isKnown := members.GetMember(location.Node)
		if isKnown && member.Role != core.Removed && !slices.Contains(hosts, member.Host) {
			selected, hosts = append(selected, location), append(hosts, member.Host)
		}
	}
	return selected
}
