package balance

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ListMisplacedShards returns the shards with two voters on one host, and those with a voter that
// their leader will move to a zone with fewer.
func ListMisplacedShards(members core.Membership, shards *routing.Map) (misplaced []shard.Descriptor) {
	candidatesByZone := map[string][]core.Member{}
	all, _ := members.ListMembers()
	for _, member := range all {
		if member.AcceptsReplicas() && !isFull(member) {
			candidatesByZone[member.Zone] = append(candidatesByZone[member.Zone], member)
		}
	}
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		for _, descriptor := range shards.List(kind) {
			voters := listRemainingVoters(members, &descriptor)
			if countHosts(voters) < len(voters) || hasBetterZone(voters, candidatesByZone) {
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

// hasBetterZone reports whether a zone with a free host has at least two fewer of voters than another.
func hasBetterZone(voters []core.Member, candidatesByZone map[string][]core.Member) bool {
	maxCount := 0
	for _, voter := range voters {
		maxCount = max(maxCount, countSameZone(voters, voter))
	}
	isOnFreeHost := func(candidate core.Member) bool { return countSameHost(voters, candidate) == 0 }
	for _, candidates := range candidatesByZone {
		if countSameZone(voters, candidates[0])+2 <= maxCount && slices.ContainsFunc(candidates, isOnFreeHost) {
			return true
		}
	}
	return false
}
