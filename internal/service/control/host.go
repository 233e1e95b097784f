package control

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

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

// propagateBootID precedes the registration of member. If that brings a boot ID that no member has, it presumes a
// reboot, and gives the ID to the members that shared the previous one. They would otherwise count as another host
// until they register. If member has migrated instead, their next heartbeats correct that.
func propagateBootID(tx *fsm.Transaction, member *core.Member) {
	own := getRecord(tx, formatMemberName(member.ID))
	if own.Member == nil || own.Member.Role == core.Removed || own.Member.BootID == member.BootID {
		return
	}
	own.PreviousBootID = own.Member.BootID
	putRecord(tx, own)
	if own.PreviousBootID == "" || member.BootID == "" {
		return
	}
	var rebooted []*record
	for other := range scanRecords(&tx.Reader, makeNameRow(memberPrefix)) {
		if other.Member == nil {
			break
		}
		switch {
		case other.Name == own.Name || other.Member.Role == core.Removed:
		case other.Member.BootID == member.BootID:
			return
		case other.PreviousBootID == member.BootID: // It has migrated away, and member corrects the presumption.
		case other.Member.BootID == own.PreviousBootID:
			rebooted = append(rebooted, other)
		}
	}
	for _, other := range rebooted {
		other.Member.BootID = member.BootID
		putRecord(tx, *other)
	}
}
