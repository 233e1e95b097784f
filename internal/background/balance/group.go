package balance

import (
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/ring"
)

// See journal/placement-groups.md for these values.
const (
	// minGroupedHostCount is the cluster size from which voters are confined to placement groups. Below
	// it, three simultaneous failures are rare, and an exact balance of the few shards is worth more.
	minGroupedHostCount = 128
	voterRingCount      = 1
	// groupChoiceCount is the number of groups among which a shard takes the least loaded.
	groupChoiceCount = 16
)

// newVoterRings returns nil below minGroupedHostCount active hosts.
func newVoterRings(members []core.Member) *ring.Set {
	isActive := func(member core.Member) bool { return member.Role == core.Active }
	if core.CountHosts(slices.Values(members), minGroupedHostCount, isActive) < minGroupedHostCount {
		return nil
	}
	return ring.NewSet(members, voterRingCount)
}

// chooseGroup returns one of the groups that the shard's ID determines: the one with most of voters,
// and then the least loaded. Each move toward it adds to its lead, so the choice needs no memory.
func (p *planInput) chooseGroup(voters []core.Member, size int) []*core.Member {
	if p.rings == nil {
		return nil
	}
	constraints := ring.Constraints{Size: size, MaxPerZone: 1, GetEligibility: getVoterEligibility}
	random := rand.New(rand.NewPCG(uint64(p.descriptor.ID), 0))
	groups := make([][]*core.Member, groupChoiceCount)
	for index := range groups {
		start := ring.Start{Ring: random.IntN(voterRingCount), Position: random.Uint64()}
		groups[index] = p.rings.FillGroup(start, nil, constraints)
	}
	getRank := func(group []*core.Member) []int {
		var missingCount, load int
		for _, member := range group {
			missingCount += toInt(countSameHost(voters, *member) == 0)
			load = max(load, p.replicaCounts[member.ID])
		}
		return []int{missingCount, load}
	}
	return slices.MinFunc(groups, func(a, b []*core.Member) int { return slices.Compare(getRank(a), getRank(b)) })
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
