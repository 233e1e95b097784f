package placement

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// minOfferNodeCount lets a save continue without the slowest node. A smaller cluster seals on the coordinator's own disk.
const minOfferNodeCount = 3

// ChooseOfferNodes returns those of voters, of the index shard of fingerprint, that hold its small replicas. All nodes
// choose alike. It returns nil if one of them should not take a new blob of size now.
//
// The voters form disjoint groups, since each further set of hosts is another way to lose some content.
func (p *Placer) ChooseOfferNodes(fingerprint core.Fingerprint, voters []core.NodeID, size core.BlobSize) []core.NodeID {
	groups := p.getGroups()
	count := groups.topology.CountInitialReplicas(size)
	if count < minOfferNodeCount || len(voters) < count {
		return nil
	}
	members := make([]core.Member, len(voters))
	for index, voter := range voters {
		members[index] = p.GetMember(voter)
	}
	slices.SortFunc(members, func(a, b core.Member) int {
		return cmp.Or(cmp.Compare(a.GetDomain(), b.GetDomain()), cmp.Compare(a.ID, b.ID))
	})
	// Neighbors in that order go to different groups, which spreads each over the zones. The first bytes of a fingerprint
	// are the same throughout a shard.
	groupCount := len(members) / count
	firstIndex := int(fingerprint[len(fingerprint)-1]) % groupCount
	chosen, nodes := make([]*core.Member, 0, count), make([]core.NodeID, 0, count)
	for index := firstIndex; len(chosen) < count; index += groupCount {
		member := &members[index]
		sharesDomain := func(other *core.Member) bool {
			return other.Host == member.Host || other.GetDomain() == member.GetDomain() && groups.topology.HasSeveralZones()
		}
		if p.getPenalty(member, size) > 0 || getUtilization(member) > groups.utilization+maxExcessUtilization ||
			slices.ContainsFunc(chosen, sharesDomain) {
			return nil
		}
		chosen, nodes = append(chosen, member), append(nodes, member.ID)
	}
	return nodes
}
