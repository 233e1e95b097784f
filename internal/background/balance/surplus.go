package balance

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Splits leave both halves on the same nodes, faster than moves with random delays can spread them. The shards of a crowded
// node therefore move at once. They agree without a message on which: those with the lowest IDs, as many as the node has
// above the mean of its domain. See journal/quick-spread.md.

const (
	// A node is crowded from crowdedPercent of that mean on, plus minSurplusCount.
	crowdedPercent  = 125
	minSurplusCount = 2
	// maxSurplusCount bounds the moves from one node that run at once.
	maxSurplusCount = 32
)

// findSurplusShards returns the shards that should leave a crowded node now. shardIDs lists those of each node.
func findSurplusShards(members []core.Member, shardIDs map[core.NodeID][]shard.ID) map[shard.ID]bool {
	replicaCounts, nodeCounts := map[string]int{}, map[string]int{}
	members = slices.DeleteFunc(slices.Clone(members), func(member core.Member) bool { return !member.AcceptsReplicas() })
	for _, member := range members {
		replicaCounts[member.GetDomain()] += len(shardIDs[member.ID])
		nodeCounts[member.GetDomain()]++
	}
	surplus := map[shard.ID]bool{}
	for _, member := range members {
		ids, mean := shardIDs[member.ID], replicaCounts[member.GetDomain()]/nodeCounts[member.GetDomain()]
		if len(ids) < mean*crowdedPercent/100+minSurplusCount {
			continue
		}
		for _, id := range slices.Sorted(slices.Values(ids))[:min(len(ids)-mean-1, maxSurplusCount)] {
			surplus[id] = true
		}
	}
	return surplus
}

// chooseReplacement returns usual, the best candidate in a site whose voters crowd a zone, or the best in the domain of the
// fullest voter if that evens out the replica counts more. If all domains have equally many voters, a candidate displaces
// one of its own domain, so usual alone may never reach the others.
func (p *planInput) chooseReplacement(voters []core.Member, usual core.Member) core.Member {
	if len(p.group) > 0 || p.isZoneMove(action{operation: addLearner, node: usual.ID, isOptional: true}) {
		return usual
	}
	for _, voter := range voters {
		if voter.Site == "" || countSameZone(voters, voter) == 1 {
			continue
		}
		isInSite := func(member core.Member) bool { return member.Site == voter.Site }
		other, exists := p.chooseCandidateFunc(voters, voters, isInSite)
		if exists && p.isZoneMove(action{operation: addLearner, node: other.ID, isOptional: true}) {
			return other
		}
	}
	computeGain := func(candidate core.Member) int {
		if !p.isImprovement(voters, candidate) {
			return 0
		}
		return p.getLoad(p.chooseWorstVoter(append(slices.Clone(voters), candidate))) - p.getLoad(candidate)
	}
	fullest := slices.MaxFunc(voters, func(a, b core.Member) int {
		return cmp.Compare(p.getLoad(a)-p.meanCounts[a.GetDomain()], p.getLoad(b)-p.meanCounts[b.GetDomain()])
	})
	isInDomain := func(member core.Member) bool { return member.GetDomain() == fullest.GetDomain() }
	if other, exists := p.chooseCandidateFunc(voters, voters, isInDomain); exists && computeGain(other) > computeGain(usual) {
		return other
	}
	return usual
}

// isMissing reports whether a move must wait for voter, or else displace it. A shard that leaves a crowded node ignores the lag
// of live voters, because the crowding causes that. Its moves add a current voter for each that they remove.
func (p *planInput) isMissing(voter core.Member) bool {
	ignoresLag := p.isSurplus || p.destination != nil
	return voter.Liveness != core.Alive || !p.isCurrent[voter.ID] && !ignoresLag
}
