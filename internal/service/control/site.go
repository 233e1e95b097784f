package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// siteThresholdDivisor gives the share of the active hosts that may lack a site label, and that must be outside the
// largest site. See journal/sites.md.
const siteThresholdDivisor = 8

// assignSites sets the Site of all members, or of none. While an operator adds the labels host by host, the first host of
// a site would otherwise get a voter of every shard and a replica of every file.
//
// A member without a label counts as part of the site of its zone, or else of the largest one.
func assignSites(members []core.Member) {
	hostCounts, isCounted, sitesByZone := map[string]int{}, map[string]bool{}, map[string]string{}
	for _, member := range members {
		if member.Role == core.Active && member.SiteLabel != "" {
			sitesByZone[member.Zone] = member.SiteLabel
		}
	}
	if len(sitesByZone) == 0 {
		return
	}
	for _, member := range members {
		if member.Role == core.Active && !isCounted[member.Host] {
			isCounted[member.Host] = true
			hostCounts[member.SiteLabel]++
		}
	}
	unlabeledCount, totalCount := hostCounts[""], len(isCounted)
	if siteThresholdDivisor*unlabeledCount > totalCount {
		return
	}
	delete(hostCounts, "")
	delete(sitesByZone, "")
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(hostCounts)), func(a, b string) int {
		return cmp.Compare(hostCounts[a], hostCounts[b])
	})
	if siteThresholdDivisor*(totalCount-unlabeledCount-hostCounts[largest]) < totalCount {
		return
	}
	for index, member := range members {
		members[index].Site = cmp.Or(member.SiteLabel, sitesByZone[member.Zone], largest)
	}
}

// describeSelf returns the record with which the local node registers.
func (s *Service) describeSelf() core.Member {
	self := s.config.Self
	if !s.endpoint.Versions().IsActive(core.Version5) {
		self.SiteLabel = ""
	}
	return self
}
