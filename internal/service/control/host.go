package control

import "github.com/wutong-build/dedupvol/internal/core"

// mergeDefaultHosts gives one Host to the members that run on one kernel and have no configured
// Host. Containers have host names of their own, and would otherwise count as separate machines.
//
// The boot ID itself would be a poor Host: it changes with each reboot, and no operator knows it.
func mergeDefaultHosts(members []core.Member) {
	representatives := map[string]core.Member{}
	for _, member := range members {
		if member.BootID == "" || member.Role == core.Removed {
			continue
		}
		if other, exists := representatives[member.BootID]; !exists || hasPreferredHost(member, other) {
			representatives[member.BootID] = member
		}
	}
	for index, member := range members {
		if representative, exists := representatives[member.BootID]; exists && member.DefaultHost != "" {
			members[index].Host = representative.Host
		}
	}
}

// hasPreferredHost prefers a configured Host, and then the lower name.
func hasPreferredHost(member, other core.Member) bool {
	if isConfigured := member.DefaultHost == ""; isConfigured != (other.DefaultHost == "") {
		return isConfigured
	}
	return member.Host < other.Host
}
