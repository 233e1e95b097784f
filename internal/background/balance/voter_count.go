package balance

import (
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// An odd number of voters survives the loss of hosts. One more also restarts without them, because the recovery
// handshake then needs no more reports than a quorum has other members. See journal/six-voters.md.

// preferredVoterCounts lists the even counts first, and the smaller of those.
var preferredVoterCounts = []int{SmallClusterVoters + 1, largeClusterVoters + 1, largeClusterVoters, SmallClusterVoters}

// computeMinVoterCount never returns less than 2, because a shard with one voter takes no writes. A
// shard keeps 5 voters until the cluster is over a quarter smaller than the size that called for them.
// Dead hosts never reduce it below 3: a dead voter costs a shard of 3 nothing, and may return.
func (p *planInput) computeMinVoterCount(voterCount int) int {
	members, minimum := maps.Values(p.members), SmallClusterVoters
	hostCount := core.CountHosts(members, max(p.largeClusterHosts, largeClusterVoters), func(member core.Member) bool {
		return !member.NeedsReplacement()
	})
	activeCount := core.CountHosts(members, SmallClusterVoters, func(member core.Member) bool {
		return member.Role == core.Active
	})
	if hostCount >= p.largeClusterHosts || (voterCount >= largeClusterVoters && 4*hostCount >= 3*p.largeClusterHosts) {
		minimum = largeClusterVoters
	}
	return max(min(minimum, hostCount), activeCount, 2)
}

// computeVoterTarget returns the first of preferredVoterCounts, from minimum on, that survives the loss of any domain, or
// else the first for which there are hosts. A host without space for the shard does not count.
func (p *planInput) computeVoterTarget(minimum int) int {
	if !p.allowsEvenVoters || minimum < SmallClusterVoters {
		return minimum
	}
	isCounted, hostCounts := map[string]bool{}, map[string]int{}
	for _, member := range p.members {
		_, hasReplica := p.descriptor.FindReplica(member.ID)
		hasSpace := !member.Space.IsReserveLow && (hasReplica || !isFull(member))
		if hasSpace && !member.NeedsReplacement() && !isCounted[member.Host] {
			isCounted[member.Host] = true
			hostCounts[member.GetDomain()]++
		}
	}
	counts := slices.DeleteFunc(slices.Clone(preferredVoterCounts), func(count int) bool {
		return count < minimum || count > max(len(isCounted), minimum)
	})
	return counts[max(slices.IndexFunc(counts, func(count int) bool { return canSurviveDomainLoss(count, hostCounts) }), 0)]
}

// canSurviveDomainLoss reports whether voterCount voters fit into domains of hostCounts with less than half in each.
func canSurviveDomainLoss(voterCount int, hostCounts map[string]int) bool {
	capacity := 0
	for _, hostCount := range hostCounts {
		capacity += min(hostCount, (voterCount-1)/2)
	}
	return capacity >= voterCount
}

// isEvenTarget reports whether a shard with target voters restarts with fewer reports once it is confirmed.
func (p *planInput) isEvenTarget(target int) bool {
	return p.allowsEvenVoters && target > SmallClusterVoters && target%2 == 0
}

func (b *Balancer) allowsEvenVoters() bool {
	return b.config.Endpoint.Versions().IsActive(core.Version5)
}
