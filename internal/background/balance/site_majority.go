package balance

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A site with a majority of a shard's voters can acknowledge writes that no other site has. In three or more sites, an absent voter
// that may return therefore stays if its replacement or its removal would create such a majority. See journal/zone-outage.md.

func mayReturn(member core.Member) bool {
	return member.Liveness != core.Alive && member.Role == core.Active && !member.IsDisplaced()
}

// keepsWorstVoter reports whether the worst voter must stay, after added have joined voters.
func (p *planInput) keepsWorstVoter(voters []core.Member, added ...core.Member) bool {
	if voters[0].Site == "" || !slices.ContainsFunc(voters, mayReturn) || hasSiteMajority(voters) {
		return false
	}
	enlarged := slices.Concat(voters, added)
	worst := p.chooseWorstVoter(enlarged)
	remaining := slices.DeleteFunc(enlarged, func(voter core.Member) bool { return voter.ID == worst.ID })
	return mayReturn(worst) && hasSiteMajority(remaining) && p.hasThreeSites()
}

func hasSiteMajority(voters []core.Member) bool {
	return slices.ContainsFunc(voters, func(voter core.Member) bool { return 2*countSameDomain(voters, voter) > len(voters) })
}

func (p *planInput) hasThreeSites() bool {
	sites := map[string]bool{}
	for _, member := range p.members {
		if member.Role == core.Active {
			if sites[member.Site] = true; len(sites) == 3 {
				return true
			}
		}
	}
	return false
}
