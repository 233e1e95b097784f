package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/ring"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The mean time between two optional moves to one node exceeds the time in which all mirrors learn
// of a move, which grows with the cluster.
const (
	moveSpacing          = 100 * time.Millisecond
	moveSpacingPerMember = 4 * time.Millisecond
)

type operation uint8

const (
	none operation = iota
	// wait means that the next step depends on a replica catching up.
	wait
	addLearner
	promoteLearner
	// swapVoter replaces the voter on action.node by the learner.
	swapVoter
	removeReplica
	// confirmVoters lets the voters restart with the reports of half of them. action.node is any voter but the leader.
	confirmVoters
	transferLeadership
)

// action is the next step for one shard.
type action struct {
	operation operation
	node      core.NodeID
	// isOptional marks a step that only improves the balance.
	isOptional bool
}

// planInput is everything that the choice of an action depends on.
type planInput struct {
	descriptor shard.Descriptor
	leader     core.NodeID
	members    map[core.NodeID]core.Member
	// isCurrent holds the nodes whose replicas keep up with the log.
	isCurrent map[core.NodeID]bool
	// replicaCounts and leaderCounts cover the other shards.
	replicaCounts map[core.NodeID]int
	leaderCounts  map[core.NodeID]int
	// competingCounts is replicaCounts, for a busy shard only that of the busy ones. movingCounts is the part of it
	// whose shards have a learner. Both are set only with rings.
	competingCounts, movingCounts map[core.NodeID]int
	// meanCounts holds the mean of replicaCounts in each domain, rounded down. planAction sets it.
	meanCounts map[string]int
	// mayRebalance is false while those counts may be out of date.
	mayRebalance   bool
	isLearnerStuck bool
	// isSurplus means that the shard should leave a crowded node without a delay (surplus.go).
	isSurplus bool
	// isNewAndBusy marks a busy shard that a split has just created. More shards cost their common leader more than one did,
	// so it hands them over before their voters move.
	isNewAndBusy bool
	// hasNewLag means that all voters were current less than maxLagWait ago.
	hasNewLag bool
	// avoided is the node of the last stuck learner.
	avoided           core.NodeID
	largeClusterHosts int
	// allowsEvenVoters is false before version 5.
	allowsEvenVoters bool
	// isGrowing means that the next action adds a voter beyond the minimum. planAction sets it.
	isGrowing bool
	// homeSite is the result of homeMap.findSite.
	homeSite string
	// rings is nil in a cluster that is too small for placement groups.
	rings *ring.Set
	// group holds the nodes that the voters move to, or is empty without rings. planAction sets it.
	group []*core.Member
	// destination is the group of a relocation that this leader has begun, or nil. planAction updates it.
	destination *ring.Start
}

// planAction returns the next step. A voter is replaced by adding a learner, promoting it and then
// removing the worst voter, so the plan needs no memory and survives a change of leader.
func (p *planInput) planAction() action {
	var voters, learners []core.Member
	for _, replica := range p.descriptor.Replicas {
		switch member, isKnown := p.members[replica.Node]; {
		case !isKnown:
			return action{operation: wait}
		case replica.IsLearner:
			learners = append(learners, member)
		default:
			voters = append(voters, member)
		}
	}
	successor, hasSuccessor := p.chooseSuccessor(voters)
	canHandOver := hasSuccessor && isFitToLead(p.members[successor])
	if canHandOver && p.members[p.leader].IsSlow {
		coverage.Mark("slow leader handed over")
		return action{operation: transferLeadership, node: successor}
	}
	// From here on, a handover is voluntary, and does not leave the home site.
	isLeaderAway := p.isAway(p.members[p.leader])
	canHandOver = canHandOver && (isLeaderAway || !p.isAway(p.members[successor]))
	if p.descriptor.IsJoint() {
		return p.planDeparture(voters, p.descriptor.GetOutgoingVoter().Node)
	}
	minimum := p.computeMinVoterCount(len(voters))
	target := p.computeVoterTarget(minimum)
	if hasSuccessor && len(voters) == target && p.isEvenTarget(target) && !p.descriptor.IsConfirmed {
		return action{operation: confirmVoters, node: successor}
	}
	kept := slices.DeleteFunc(slices.Clone(voters), func(voter core.Member) bool { return voter.NeedsReplacement() })
	p.group = p.chooseGroup(slices.Concat(kept, learners), target)
	if len(learners) > 0 {
		return p.planLearner(learners[0], voters, target)
	}
	p.meanCounts = p.computeMeanCounts()
	candidate, hasCandidate := p.chooseCandidate(kept, voters, target)
	switch isShort := countHosts(kept) < target; {
	case isShort && hasCandidate && len(voters) >= minimum && countHosts(kept) == len(voters):
		p.isGrowing = true
		return action{operation: addLearner, node: candidate.ID, isOptional: true}
	case isShort && hasCandidate:
		return action{operation: addLearner, node: candidate.ID}
	case len(voters) <= target && p.destination == nil && canHandOver && isLeaderAway && !p.isAway(p.members[successor]):
		coverage.Mark("leader returned to its home site")
		return action{operation: transferLeadership, node: successor, isOptional: true}
	case isShort, len(voters) > target && p.keepsWorstVoter(voters):
		return action{}
	case len(voters) > target:
		if worst := p.chooseWorstVoter(voters); !p.mayCatchUp(worst) {
			return p.planRemoval(voters, worst.ID)
		}
		return action{operation: wait}
	case !p.mayRebalance || slices.ContainsFunc(voters, func(voter core.Member) bool {
		return !voter.AcceptsReplicas()
	}):
		return action{}
	case slices.ContainsFunc(voters, p.isMissing) || countFunc(voters, p.isAvailable) <= len(voters)/2:
		return action{operation: wait}
	case p.isNewAndBusy && canHandOver && p.leaderCounts[successor] < p.leaderCounts[p.leader]:
		return action{operation: transferLeadership, node: successor}
	}
	if hasCandidate {
		if candidate = p.chooseReplacement(voters, candidate); p.isImprovement(voters, candidate) {
			return action{operation: addLearner, node: candidate.ID, isOptional: p.destination == nil}
		}
	}
	if p.rings != nil && countFunc(voters, p.isInGroup) == len(voters) {
		if next, isPlanned := p.planRelocation(voters); isPlanned {
			return next
		}
	}
	p.destination = nil
	if canHandOver && p.descriptor.Kind != shard.Control && p.leaderCounts[successor] < p.leaderCounts[p.leader] {
		return action{operation: transferLeadership, node: successor, isOptional: true}
	}
	return action{}
}

func (p *planInput) planLearner(learner core.Member, voters []core.Member, target int) action {
	switch {
	case p.isCurrent[learner.ID] && learner.Role == core.Active:
		// A promotion may enlarge the quorum, so a voter that is gone leaves first. A dead one may return, and stays.
		next := action{operation: promoteLearner, node: learner.ID}
		keepsCount := len(voters) == target && p.isEvenTarget(target)
		for _, voter := range voters {
			switch isGone := voter.Role == core.Removed && voter.ID != p.leader; {
			case isGone && !keepsCount:
			case voter.Host != learner.Host:
				continue
			case len(voters) == 1: // the host of one of the two has changed
				return action{operation: removeReplica, node: learner.ID}
			default: // The crash of the host would take two votes after a promotion.
				return action{operation: swapVoter, node: voter.ID}
			}
			if next = p.planRemoval(voters, voter.ID); next.operation != wait {
				break
			}
		}
		if next.operation == promoteLearner && len(voters) >= target {
			return p.planReplacement(learner, voters, keepsCount)
		}
		return next
	case p.isLearnerStuck || !learner.AcceptsReplicas():
		return action{operation: removeReplica, node: learner.ID}
	}
	return action{operation: wait}
}

// planReplacement swaps a voter that moves within one of several zones. After a promotion, the loss of that zone would
// take a further vote, and a new leader might remove a voter of another zone. With keepsCount it swaps any voter, so
// that the descriptor stays confirmed.
func (p *planInput) planReplacement(learner core.Member, voters []core.Member, keepsCount bool) action {
	switch displaced := p.chooseWorstVoter(append(slices.Clone(voters), learner)); {
	case p.mayCatchUp(displaced):
		return action{operation: wait}
	case displaced.ID != learner.ID && displaced.GetDomain() == learner.GetDomain() && countSameDomain(voters, learner) < len(voters):
		coverage.Mark("voter moved within a zone")
		return action{operation: swapVoter, node: displaced.ID}
	case keepsCount && displaced.ID == learner.ID:
		return action{operation: removeReplica, node: learner.ID}
	case keepsCount:
		return action{operation: swapVoter, node: displaced.ID}
	}
	return action{operation: promoteLearner, node: learner.ID}
}

// mayCatchUp reports whether voter has lagged only briefly. Its removal would then undo a move, or crowd a zone.
func (p *planInput) mayCatchUp(voter core.Member) bool {
	return p.hasNewLag && !p.isCurrent[voter.ID] && p.isMissing(voter) && voter.AcceptsReplicas()
}

// hasQuorumWithout reports whether a majority of the voters other than excluded keeps up with the log.
// A voter that control records as dead may still be part of this shard's only quorum.
func (p *planInput) hasQuorumWithout(voters []core.Member, excluded core.NodeID) bool {
	isCounted := func(voter core.Member) bool { return voter.ID != excluded && p.isCurrent[voter.ID] }
	return countFunc(voters, isCounted) > (len(voters)-1)/2
}

func (p *planInput) planRemoval(voters []core.Member, removed core.NodeID) action {
	if !p.hasQuorumWithout(voters, removed) {
		return action{operation: wait}
	}
	return p.planDeparture(voters, removed)
}

// planDeparture removes a replica, after a handover to one of voters if it leads.
func (p *planInput) planDeparture(voters []core.Member, removed core.NodeID) action {
	if removed != p.leader {
		return action{operation: removeReplica, node: removed}
	}
	if successor, ok := p.chooseSuccessor(voters); ok {
		return action{operation: transferLeadership, node: successor}
	}
	return action{operation: wait}
}

func (p *planInput) computeMeanCounts() map[string]int {
	means, nodeCounts := map[string]int{}, map[string]int{}
	for _, member := range p.members {
		if member.AcceptsReplicas() {
			means[member.GetDomain()] += p.replicaCounts[member.ID]
			nodeCounts[member.GetDomain()]++
		}
	}
	for zone, nodeCount := range nodeCounts {
		means[zone] /= nodeCount
	}
	return means
}

// getLoad ranks all nodes below the mean alike. They then fill in parallel, and not from each other.
func (p *planInput) getLoad(member core.Member) int {
	return max(p.replicaCounts[member.ID], p.meanCounts[member.GetDomain()]-1)
}

// chooseCandidate returns the best node for a new replica, on a host that none of kept is on. It avoids the hosts of
// the other voters that run, because a move within a host needs a joint configuration. A relocation reaches the
// leader's zone last, because a candidate there may displace the leader.
func (p *planInput) chooseCandidate(kept, voters []core.Member, target int) (core.Member, bool) {
	return p.chooseCandidateFunc(kept, voters, func(member core.Member) bool {
		displacesNoVoter := len(voters) < target && !hasSiteMajority(append(slices.Clip(voters), member))
		return displacesNoVoter || !p.keepsWorstVoter(voters, member)
	})
}

// chooseCandidateFunc is chooseCandidate among the members that isEligible accepts.
func (p *planInput) chooseCandidateFunc(kept, voters []core.Member, isEligible func(core.Member) bool) (core.Member, bool) {
	running := slices.DeleteFunc(slices.Clone(voters), func(voter core.Member) bool { return !p.isAvailable(voter) })
	var candidates []core.Member
	for _, member := range p.members {
		hasSpace := !member.Space.IsReserveLow || len(voters) == 1 // One voter cannot even delete.
		if member.AcceptsReplicas() && hasSpace && isEligible(member) && countSameHost(kept, member) == 0 {
			candidates = append(candidates, member)
		}
	}
	if len(candidates) == 0 {
		return core.Member{}, false
	}
	return slices.MinFunc(candidates, p.compareBy(func(member core.Member) rank {
		return rank{
			toInt(member.ID == p.avoided), countSameHost(running, member), toInt(isFull(member)),
			toInt(!p.isInGroup(member)), countSameDomain(kept, member), countSameZone(kept, member),
			toInt(p.destination != nil && member.GetDomain() == p.members[p.leader].GetDomain()), p.getLoad(member),
		}
	})), true
}

// chooseWorstVoter keeps the leader of a relocation to the end, because only it knows the destination.
func (p *planInput) chooseWorstVoter(voters []core.Member) core.Member {
	return slices.MaxFunc(voters, p.compareBy(func(voter core.Member) rank {
		_, isReplica := p.descriptor.FindReplica(voter.ID)
		return rank{
			toInt(voter.NeedsReplacement()), countSameHost(voters, voter), toInt(isReplica && p.isMissing(voter)),
			toInt(voter.Space.IsReserveLow), toInt(!p.isInGroup(voter)), countSameDomain(voters, voter), countSameZone(voters, voter),
			toInt(p.destination != nil && voter.ID != p.leader), p.replicaCounts[voter.ID],
		}
	}))
}

// isImprovement reports whether candidate is strictly better than the voter that it would displace.
// Each such move frees a low reserve, fills the group, or lowers the crowding of a site or a zone or the variance of the
// replica counts, so moves end.
func (p *planInput) isImprovement(voters []core.Member, candidate core.Member) bool {
	switch {
	case isFull(candidate):
		return false
	case slices.ContainsFunc(voters, func(voter core.Member) bool { return voter.Space.IsReserveLow }):
		return candidate.ID != p.avoided
	case len(p.group) > 0:
		return candidate.ID != p.avoided && p.isInGroup(candidate)
	}
	enlarged := append(slices.Clone(voters), candidate)
	displaced := p.chooseWorstVoter(enlarged)
	return candidate.ID != p.avoided && cmp.Or(
		cmp.Compare(countSameDomain(enlarged, candidate), countSameDomain(enlarged, displaced)),
		cmp.Compare(countSameZone(enlarged, candidate), countSameZone(enlarged, displaced)),
		cmp.Compare(p.getLoad(candidate), p.getLoad(displaced))) < 0
}

// isFull reports whether a new replica on member would use the reserve of its data directory.
func isFull(member core.Member) bool { return !member.CanStore(core.BlobSize{IsSmall: true}) }

func isFitToLead(member core.Member) bool { return !member.NeedsReplacement() && !member.IsSlow }

// chooseSuccessor returns the other voter that is best suited to lead.
func (p *planInput) chooseSuccessor(voters []core.Member) (core.NodeID, bool) {
	eligible := slices.DeleteFunc(slices.Clone(voters), func(voter core.Member) bool {
		return voter.ID == p.leader || !p.isAvailable(voter)
	})
	if len(eligible) == 0 {
		return 0, false
	}
	return slices.MinFunc(eligible, p.compareBy(func(voter core.Member) rank {
		return rank{toInt(voter.NeedsReplacement()), toInt(voter.IsSlow), toInt(p.isAway(voter)), p.leaderCounts[voter.ID]}
	})).ID, true
}

// computeMoveWindow returns the period over which the shards that plan a move like next spread it,
// so that they seldom act on the same counts. Only those on the same nodes compete for a leadership,
// or to relocate. Otherwise all compete for the nodes with the lowest load, each in proportion to the excess of
// its own nodes.
func (p *planInput) computeMoveWindow(next action, shardCount int) time.Duration {
	targetLoad := p.getLoad(p.members[next.node])
	getExcess := func(member core.Member) int { return max(p.getLoad(member)-targetLoad, 0) }
	var neighborCount, ownExcess, totalExcess, targetCount int
	for _, replica := range p.descriptor.Replicas {
		neighborCount += p.meanCounts[p.members[replica.Node].GetDomain()] + 1
		ownExcess += getExcess(p.members[replica.Node])
	}
	window := moveSpacing * time.Duration(min(neighborCount, shardCount)+1)
	if next.operation == transferLeadership || p.destination != nil {
		return window
	}
	for _, member := range p.members {
		targetCount += toInt(member.AcceptsReplicas() && p.getLoad(member) == targetLoad)
		totalExcess += p.replicaCounts[member.ID] * getExcess(member)
	}
	competitorCount := shardCount // for a move that only fills the group
	if ownExcess > 0 {
		competitorCount = min(totalExcess/ownExcess, shardCount)
	}
	return max(window, p.getTargetSpacing()*time.Duration(competitorCount)/time.Duration(targetCount))
}

func (p *planInput) getTargetSpacing() time.Duration {
	return max(moveSpacing, moveSpacingPerMember*time.Duration(len(p.members)))
}

func (p *planInput) isAvailable(member core.Member) bool {
	return p.isCurrent[member.ID] && member.Liveness == core.Alive
}

// rank holds sort keys, the most significant first.
type rank [9]int

// compareBy breaks ties by a hash of the shard and the node, so that all leaders of one shard agree
// and different shards choose differently.
func (p *planInput) compareBy(getRank func(core.Member) rank) func(a, b core.Member) int {
	hashNode := func(node core.NodeID) uint64 { return (uint64(node) ^ uint64(p.descriptor.ID)) * 0x9e3779b97f4a7c15 }
	return func(a, b core.Member) int {
		rankA, rankB := getRank(a), getRank(b)
		return cmp.Or(slices.Compare(rankA[:], rankB[:]), cmp.Compare(hashNode(a.ID), hashNode(b.ID)))
	}
}

func countHosts(members []core.Member) int {
	return core.CountHosts(slices.Values(members), len(members), func(core.Member) bool { return true })
}

// CountAcceptingHosts returns the number of hosts that have a member that accepts replicas.
func CountAcceptingHosts(members []core.Member) int {
	return core.CountHosts(slices.Values(members), len(members), func(member core.Member) bool {
		return member.AcceptsReplicas()
	})
}

func countSameHost(members []core.Member, reference core.Member) int {
	return countFunc(members, func(member core.Member) bool { return member.Host == reference.Host })
}

func countSameDomain(members []core.Member, reference core.Member) int {
	return countFunc(members, func(member core.Member) bool { return member.GetDomain() == reference.GetDomain() })
}

func countSameZone(members []core.Member, reference core.Member) int {
	return countFunc(members, func(member core.Member) bool { return member.SharesZone(&reference) })
}

func countFunc[T any](values []T, matches func(T) bool) int {
	count := 0
	for _, value := range values {
		count += toInt(matches(value))
	}
	return count
}

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
