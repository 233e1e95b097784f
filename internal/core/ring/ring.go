// Package ring defines placement groups: the sets of hosts that may hold the replicas or fragments of
// one file, or the voters of one shard.
//
// A ring orders all nodes by a hash of their IDs, and a group is a run of consecutive nodes on one
// ring. Few sets of hosts therefore share data, and few simultaneous failures lose any. Every node
// computes the same groups from the membership alone, each node is in equally many, and a join or a
// removal changes one node of the groups around it. See journal/placement-groups.md.
package ring

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Eligibility says whether a group may include a node.
type Eligibility uint8

// The values of Eligibility.
const (
	Preferred Eligibility = iota
	Fallback              // included only if the preferred nodes cannot satisfy the Constraints
	Excluded
)

// Constraints describes a group. Its nodes are always on distinct hosts.
type Constraints struct {
	Size int
	// MaxPerDomain is exceeded only if no other host is eligible, and then as little as possible. The nodes in a site
	// spread evenly over its zones, if those have eligible hosts.
	MaxPerDomain   int
	GetEligibility func(*core.Member) Eligibility
}

// Start identifies a group: it begins at the first eligible node at or after Position on Ring.
type Start struct {
	Ring     int
	Position uint64
}

// Set is an immutable set of rings.
type Set struct {
	rings       [][]point
	domainCount int
	// zoneCounts has the number of zones in each site. It is empty in a cluster without sites.
	zoneCounts map[string]int
}

type point struct {
	position uint64
	member   *core.Member
}

// NewSet returns ringCount rings of members, which it retains.
func NewSet(members []core.Member, ringCount int) *Set {
	rings, domains := make([][]point, ringCount), map[string]bool{}
	zoneCounts, isCounted := map[string]int{}, map[[2]string]bool{}
	for index := range members {
		member := &members[index]
		if member.Role != core.Active {
			continue
		}
		domains[member.GetDomain()] = true
		if zone := [2]string{member.Site, member.Zone}; member.Site != "" && !isCounted[zone] {
			isCounted[zone] = true
			zoneCounts[member.Site]++
		}
		for ring := range rings {
			rings[ring] = append(rings[ring], point{GetStart(ring, member.ID).Position, member})
		}
	}
	for _, points := range rings {
		slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.position, b.position) })
	}
	return &Set{rings: rings, domainCount: max(len(domains), 1), zoneCounts: zoneCounts}
}

// SelectRings returns the first ringCount rings of s.
func (s *Set) SelectRings(ringCount int) *Set {
	return &Set{rings: s.rings[:ringCount], domainCount: s.domainCount, zoneCounts: s.zoneCounts}
}

// GetStart returns the position of node on ring.
func GetStart(ring int, node core.NodeID) Start {
	return Start{Ring: ring, Position: rand.NewPCG(uint64(ring), uint64(node)).Uint64()}
}

// chooseStart returns a random group. All preferred nodes are equally likely to begin it.
func (s *Set) chooseStart(constraints Constraints) Start {
	ring := rand.IntN(len(s.rings))
	points := s.rings[ring]
	for _, index := range rand.Perm(len(points)) {
		if constraints.GetEligibility(points[index].member) == Preferred {
			return Start{Ring: ring, Position: points[index].position}
		}
	}
	return Start{Ring: ring, Position: rand.Uint64()}
}

// FindStart returns a group that has the most nodes of kept, or a random one if kept is empty.
func (s *Set) FindStart(kept []*core.Member, constraints Constraints) (best Start) {
	if len(kept) == 0 {
		return s.chooseStart(constraints)
	}
	isKept := func(member *core.Member) bool {
		return slices.ContainsFunc(kept, func(other *core.Member) bool { return other.ID == member.ID })
	}
	withKept := constraints
	withKept.GetEligibility = func(member *core.Member) Eligibility {
		if isKept(member) {
			return Preferred
		}
		return constraints.GetEligibility(member)
	}
	bestCount := -1
	for _, ring := range rand.Perm(len(s.rings)) {
		for _, first := range kept {
			start := GetStart(ring, first.ID)
			group := s.FillGroup(start, nil, withKept)
			keptCount := len(group) - len(slices.DeleteFunc(group, isKept))
			if keptCount == len(kept) {
				return start
			}
			if keptCount > bestCount {
				best, bestCount = start, keptCount
			}
		}
	}
	return best
}

// FillGroup returns kept, followed by the nodes from start on that complete the group. The result is
// shorter than constraints.Size if too few hosts are eligible.
func (s *Set) FillGroup(start Start, kept []*core.Member, constraints Constraints) []*core.Member {
	points := s.rings[start.Ring]
	first, _ := slices.BinarySearchFunc(points, start.Position, func(p point, position uint64) int {
		return cmp.Compare(p.position, position)
	})
	group := slices.Clone(kept)
	addNodes := func(domainLimit int, eligibility Eligibility, spreadsOverZones bool) {
		for step := 0; step < len(points) && len(group) < constraints.Size; step++ {
			member := points[(first+step)%len(points)].member
			if canAdd(group, member, domainLimit) && (!spreadsOverZones || s.fitsZone(group, member, domainLimit)) &&
				constraints.GetEligibility(member) == eligibility {
				group = append(group, member)
			}
		}
	}
	evenShare := (constraints.Size + s.domainCount - 1) / s.domainCount
	for domainLimit := max(constraints.MaxPerDomain, evenShare); ; domainLimit++ {
		for _, eligibility := range []Eligibility{Preferred, Fallback} {
			if len(s.zoneCounts) > 0 {
				addNodes(domainLimit, eligibility, true)
			}
			addNodes(domainLimit, eligibility, false)
		}
		if len(group) >= constraints.Size || domainLimit >= constraints.Size {
			return group
		}
	}
}

func canAdd(group []*core.Member, candidate *core.Member, domainLimit int) bool {
	sameDomainCount, domain := 0, candidate.GetDomain()
	for _, member := range group {
		if member.Host == candidate.Host {
			return false
		}
		if member.GetDomain() == domain {
			sameDomainCount++
		}
	}
	return sameDomainCount < domainLimit
}

// fitsZone reports whether the zone of candidate has less than its share of the siteLimit nodes of its site.
func (s *Set) fitsZone(group []*core.Member, candidate *core.Member, siteLimit int) bool {
	sameZoneCount := 0
	for _, member := range group {
		if member.SharesZone(candidate) {
			sameZoneCount++
		}
	}
	return sameZoneCount*s.zoneCounts[candidate.Site] < siteLimit
}
