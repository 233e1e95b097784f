package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/core/ring"
)

const (
	replicaRingCount = 8
	maxRingCount     = 16
	// maxExcessUtilization is how much fuller than the cluster a host may be before groups skip it.
	// Hosts of unequal size therefore fill evenly, and stay below the threshold of rebalancing.
	maxExcessUtilization = 0.05
	// maxStreamSize bounds the space that a body of unknown size is assumed to need. Without it, all such uploads would
	// go to the two emptiest hosts.
	maxStreamSize = 16 << 30
)

// countRings returns the number of placement groups per host for scheme. More groups repair a host faster, and
// let more sets of simultaneous failures lose data. Codes with little parity are the likeliest to lose some,
// and hold few bytes in a large cluster. See journal/placement-groups.md.
func countRings(scheme core.Scheme) int {
	switch {
	case !scheme.IsCoded():
		return replicaRingCount
	case scheme.ParityCount <= 2:
		return 1
	case scheme.ParityCount == 3:
		return 4
	}
	return maxRingCount
}

// placementGroups is derived from one version of the membership.
type placementGroups struct {
	changed    <-chan struct{} // identifies that version
	rings      *ring.Set
	topology   *redundancy.Topology
	countRings func(core.Scheme) int
	// utilization is the used fraction of the space of all nodes that accept blobs.
	utilization float64
	// streamSize is the result of computeStreamSize.
	streamSize int64
	copysets   map[core.NodeID][]*core.Member // guarded by placement.mu
}

func newPlacementGroups(members []core.Member) *placementGroups {
	var total core.Member
	for _, member := range members {
		if member.AcceptsReplicas() {
			total.CapacityBytes += member.CapacityBytes
			total.FreeBytes += member.FreeBytes
		}
	}
	return &placementGroups{
		rings:       ring.NewSet(members, maxRingCount),
		countRings:  countRings,
		topology:    redundancy.NewTopology(members, 0), // the block size affects only the choice of a scheme
		utilization: getUtilization(&total),
		streamSize:  computeStreamSize(members),
		copysets:    map[core.NodeID][]*core.Member{},
	}
}

// computeStreamSize returns nearly the size of the largest blob that two hosts can store, up to maxStreamSize.
func computeStreamSize(members []core.Member) int64 {
	spaceByHost := map[string]int64{}
	for _, member := range members {
		if member.AcceptsReplicas() {
			spaceByHost[member.Host] = max(spaceByHost[member.Host], member.GetUsableBytes(false))
		}
	}
	if len(spaceByHost) < redundancy.MinReplicaCount {
		return 0
	}
	size := slices.Sorted(maps.Values(spaceByHost))[len(spaceByHost)-redundancy.MinReplicaCount]
	return min(size-2*size/core.FreeSpaceSteps, maxStreamSize) // The records of equal hosts differ by up to two steps.
}

func getUtilization(member *core.Member) float64 {
	return float64(member.CapacityBytes-member.FreeBytes) / float64(max(member.CapacityBytes, 1))
}

func (p *Placer) getGroups() *placementGroups {
	members, changed := p.members.ListMembers()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.groups == nil || p.groups.changed != changed {
		p.groups = newPlacementGroups(members)
		p.groups.changed = changed
	}
	return p.groups
}

// getCopyset returns the second node of each group that begins at anchor.
func (p *Placer) getCopyset(anchor core.Member) []*core.Member {
	groups := p.getGroups()
	p.mu.Lock()
	defer p.mu.Unlock()
	copyset, isCached := groups.copysets[anchor.ID]
	if !isCached {
		copyset = groups.computeCopyset(anchor)
		groups.copysets[anchor.ID] = copyset
	}
	return copyset
}

func (g *placementGroups) computeCopyset(anchor core.Member) (copyset []*core.Member) {
	constraints := ring.Constraints{
		Size:           2,
		MaxPerDomain:   1,
		GetEligibility: func(*core.Member) ring.Eligibility { return ring.Preferred },
	}
	findPartner := func(start ring.Start) []*core.Member {
		return g.rings.FillGroup(start, []*core.Member{&anchor}, constraints)[1:]
	}
	// With no more peers than rings, the successors on the rings would repeat some peers and omit others.
	nodes := g.topology.ListNodes(func(member core.Member) bool { return member.Role == core.Active })
	if len(nodes)-1 <= replicaRingCount {
		for _, node := range nodes {
			if partner := findPartner(ring.GetStart(0, node)); len(partner) > 0 && partner[0].ID == node {
				copyset = append(copyset, partner...)
			}
		}
		return copyset
	}
	for index := range replicaRingCount {
		copyset = append(copyset, findPartner(ring.GetStart(index, anchor.ID))...)
	}
	return copyset
}

// ChooseNodes returns the nodes that complete keep to a placement group of scheme, for content whose replica has
// size. They are alive, active, on distinct hosts and not in exclude. A zone exceeds
// Topology.GetZoneLimit only if no other host is left. The error is core.ErrNoSpace or core.ErrUnavailable.
func (p *Placer) ChooseNodes(
	scheme core.Scheme, size core.BlobSize, keep, exclude []core.NodeID,
) ([]core.NodeID, error) {
	return p.completeGroup(scheme, size, keep, exclude, false)
}

// completeGroup is ChooseNodes. With isSpread, the group has as many zones as possible, and only its first node in the zone
// of that.
func (p *Placer) completeGroup(
	scheme core.Scheme, size core.BlobSize, keep, exclude []core.NodeID, isSpread bool,
) ([]core.NodeID, error) {
	var kept []*core.Member
	for _, node := range keep {
		member, isKnown := p.members.GetMember(node)
		if !isKnown {
			return nil, fmt.Errorf("%w: the host of node %s is unknown", core.ErrUnavailable, node)
		}
		kept = append(kept, &member)
	}
	groups, errorClass := p.getGroups(), core.ErrUnavailable
	constraints := ring.Constraints{Size: scheme.CountBlobs(), MaxPerDomain: groups.topology.GetZoneLimit(scheme)}
	constraints.GetEligibility = func(member *core.Member) ring.Eligibility {
		switch {
		case !member.AcceptsReplicas() || slices.Contains(exclude, member.ID):
			return ring.Excluded
		case !member.CanStore(size.Divide(scheme)):
			errorClass = core.ErrNoSpace
			return ring.Excluded
		case getUtilization(member) > groups.utilization+maxExcessUtilization, p.getPenalty(member, core.BlobSize{}) > 0:
			return ring.Fallback
		}
		return ring.Preferred
	}
	rings := groups.rings.SelectRings(groups.countRings(scheme))
	if isSpread {
		constraints.MaxPerDomain = 1
	}
	start, getEligibility := rings.FindStart(kept, constraints), constraints.GetEligibility
	constraints.GetEligibility = func(member *core.Member) ring.Eligibility {
		if isSpread && member.GetDomain() == kept[0].GetDomain() {
			return ring.Excluded
		}
		return getEligibility(member)
	}
	group := rings.FillGroup(start, kept, constraints)
	if len(group) < constraints.Size {
		return nil, fmt.Errorf("%w: %d hosts can hold a blob, expected %d", errorClass, len(group), constraints.Size)
	}
	var added []core.NodeID
	for _, member := range group[len(kept):] {
		added = append(added, member.ID)
	}
	return added, nil
}

// chooseFurtherReplica returns the next node of the group of two or more holders, if it is healthy.
func (p *Placer) chooseFurtherReplica(
	size core.BlobSize, holders []core.Member, isUpload bool, tried []core.NodeID,
) (core.NodeID, bool) {
	var keep []core.NodeID
	for _, holder := range holders {
		keep = append(keep, holder.ID)
	}
	isSpread := isUpload && p.getGroups().topology.HasSeveralZones()
	added, err := p.completeGroup(core.NewReplicaScheme(len(holders)+1), size, keep, tried, isSpread)
	if err != nil {
		return 0, false
	}
	member := p.GetMember(added[0])
	return member.ID, p.getPenalty(&member, size) == 0
}
