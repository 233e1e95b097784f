package balance

import (
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ListMisplacedShards returns the shards with two voters on one host, and those with a voter that
// their leader will move to a site or a zone with fewer.
func ListMisplacedShards(members core.Membership, shards *routing.Map) (misplaced []shard.Descriptor) {
	candidatesByZone := map[[2]string][]core.Member{}
	all, _ := members.ListMembers()
	for _, member := range all {
		if member.AcceptsReplicas() && !isFull(member) {
			zone := [2]string{member.Site, member.Zone}
			candidatesByZone[zone] = append(candidatesByZone[zone], member)
		}
	}
	zones := slices.Collect(maps.Values(candidatesByZone))
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		for _, descriptor := range shards.List(kind) {
			voters := listRemainingVoters(members, &descriptor)
			if countHosts(voters) < len(voters) || hasBetterZone(voters, zones) {
				misplaced = append(misplaced, descriptor)
			}
		}
	}
	return misplaced
}

// listRemainingVoters omits the voters that are replaced in any case.
func listRemainingVoters(members core.Membership, descriptor *shard.Descriptor) (voters []core.Member) {
	for _, replica := range descriptor.Replicas {
		member, isKnown := members.GetMember(replica.Node)
		if isKnown && !replica.IsLearner && !member.NeedsReplacement() {
			voters = append(voters, member)
		}
	}
	return voters
}

// hasBetterZone reports whether one of zones has a free host, and either its domain has at least two fewer of voters than
// another, or it has two fewer than another zone of its site.
func hasBetterZone(voters []core.Member, zones [][]core.Member) bool {
	isOnFreeHost := func(candidate core.Member) bool { return countSameHost(voters, candidate) == 0 }
	maxDomainCount, maxZoneCounts := 0, map[string]int{}
	for _, voter := range voters {
		maxDomainCount = max(maxDomainCount, countSameDomain(voters, voter))
		maxZoneCounts[voter.Site] = max(maxZoneCounts[voter.Site], countSameZone(voters, voter))
	}
	return slices.ContainsFunc(zones, func(candidates []core.Member) bool {
		first := candidates[0]
		isBetter := countSameDomain(voters, first)+2 <= maxDomainCount || countSameZone(voters, first)+2 <= maxZoneCounts[first.Site]
		return isBetter && slices.ContainsFunc(candidates, isOnFreeHost)
	})
}
