package balance

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/ring"
)

// See journal/placement-groups.md and journal/needless-moves.md for these values.
const (
	// minGroupedHostCount is the cluster size from which voters are confined to placement groups. Below
	// it, three simultaneous failures are rare, and an exact balance of the few shards is worth more.
	minGroupedHostCount = 128
	voterRingCount      = 1
	// groupChoiceCount is the number of groups among which a shard chooses its destination.
	groupChoiceCount = 16
	// maxLoadPercent is the replica count of a node, relative to the mean, above which its shards relocate.
	maxLoadPercent = 125
	loadExponent   = 8
)

// newVoterRings returns nil below minGroupedHostCount active hosts.
func newVoterRings(members []core.Member) *ring.Set {
	isActive := func(member core.Member) bool { return member.Role == core.Active }
	if core.CountHosts(slices.Values(members), minGroupedHostCount, isActive) < minGroupedHostCount {
		return nil
	}
	return ring.NewSet(members, voterRingCount)
}

// fillGroup adds one node at a time, so that no zone gets a further voter while another has fewer.
func (p *planInput) fillGroup(start ring.Start, size int) (group []*core.Member) {
	for count := 1; count <= size; count++ {
		group = p.rings.FillGroup(start, group,
			ring.Constraints{Size: count, MaxPerDomain: 1, GetEligibility: getVoterEligibility})
	}
	return group
}

// chooseGroup returns the group of the destination, or else the one with most of replicas. Each move toward that adds to
// its lead, so a new leader completes a relocation that is past its middle, and reverts any other.
func (p *planInput) chooseGroup(replicas []core.Member, size int) []*core.Member {
	if p.rings == nil || len(replicas) == 0 {
		return nil
	}
	if p.destination != nil {
		return p.fillGroup(*p.destination, size)
	}
	var groups [][]*core.Member
	for _, replica := range replicas {
		groups = append(groups, p.fillGroup(ring.GetStart(0, replica.ID), size))
	}
	countMissing := func(group []*core.Member) int {
		return countFunc(group, func(member *core.Member) bool { return countSameHost(replicas, *member) == 0 })
	}
	return slices.MinFunc(groups, func(a, b []*core.Member) int {
		return cmp.Or(cmp.Compare(countMissing(a), countMissing(b)), cmp.Compare(a[0].ID, b[0].ID))
	})
}

// chooseDestination returns a group to which all voters should move, or nil. That needs a voter above maxLoadPercent,
// and a group whose load, even with this shard, is at most that of voters without it. The load is the sum of
// weighCount. The sum of the next higher powers falls, so relocations end.
func (p *planInput) chooseDestination(voters []core.Member) *ring.Start {
	var originLoad float64
	var maxCount int
	for _, voter := range voters {
		count := p.competingCounts[voter.ID] - p.movingCounts[voter.ID]
		originLoad, maxCount = originLoad+weighCount(count), max(maxCount, count)
	}
	competingSum, nodeCount := p.sumCounts(p.competingCounts)
	if 100*maxCount*nodeCount <= maxLoadPercent*competingSum {
		return nil
	}
	random := rand.New(rand.NewPCG(uint64(p.descriptor.ID), p.descriptor.Generation))
	var destination *ring.Start
	var bestRank []float64
	for range groupChoiceCount {
		start := ring.Start{Position: random.Uint64()}
		var competingLoad, load float64
		isUsable := true
		for _, member := range p.fillGroup(start, len(voters)) {
			count := p.competingCounts[member.ID] + 1
			competingLoad, load = competingLoad+weighCount(count), load+float64(p.replicaCounts[member.ID])
			isUsable = isUsable && member.AcceptsReplicas() && !isFull(*member) && member.ID != p.avoided
		}
		groupRank := []float64{competingLoad, load}
		isBest := destination == nil || slices.Compare(groupRank, bestRank) < 0
		if isBest && isUsable && competingLoad <= originLoad {
			destination, bestRank = &start, groupRank
		}
	}
	return destination
}

// weighCount lets one full node outweigh the light ones of its group.
func weighCount(count int) float64 { return math.Pow(float64(count), loadExponent) }

// sumCounts covers the nodes that accept replicas.
func (p *planInput) sumCounts(counts map[core.NodeID]int) (sum, nodeCount int) {
	for _, member := range p.members {
		if member.AcceptsReplicas() {
			sum, nodeCount = sum+counts[member.ID], nodeCount+1
		}
	}
	return sum, nodeCount
}

// planRelocation begins to move voters, which are a complete group, if a node of that group is overloaded.
func (p *planInput) planRelocation(voters []core.Member) (action, bool) {
	if p.destination = p.chooseDestination(voters); p.destination == nil {
		return action{}, false
	}
	p.group = p.fillGroup(*p.destination, len(voters))
	candidate, hasCandidate := p.chooseCandidate(voters, voters, len(voters))
	return action{operation: addLearner, node: candidate.ID, isOptional: true}, hasCandidate && p.isInGroup(candidate)
}

// getVoterEligibility keeps a suspect node in its groups, so that a reboot moves nothing.
func getVoterEligibility(member *core.Member) ring.Eligibility {
	if member.NeedsReplacement() {
		return ring.Excluded
	}
	return ring.Preferred
}

func (p *planInput) isInGroup(member core.Member) bool {
	return slices.ContainsFunc(p.group, func(other *core.Member) bool { return other.Host == member.Host })
}
