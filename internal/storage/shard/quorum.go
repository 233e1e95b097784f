package shard

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

// HasQuorumOnOneHost reports whether the voters of one host could commit alone. A voter that members does not know
// yet counts as a host of its own, as it did for the leader that added it.
func (d *Descriptor) HasQuorumOnOneHost(members core.Membership) bool {
	hosts := make([]string, 0, 8)
	for _, replica := range d.Replicas {
		switch member, _ := members.GetMember(replica.Node); {
		case replica.IsLearner:
		case member.Host == "":
			hosts = append(hosts, replica.Node.String())
		default:
			hosts = append(hosts, member.Host)
		}
	}
	// The loss of a majority leaves less than half, rounded up.
	return len(hosts) <= 1 || redundancy.CountFatalFailures(hosts, (len(hosts)+1)/2) == 1
}
