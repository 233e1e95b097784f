package shard

import (
	"slices"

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

// ListReplicasExcept returns the replicas on other nodes than lost.
func (d *Descriptor) ListReplicasExcept(lost []core.NodeID) []Replica {
	isLost := func(member Replica) bool { return slices.Contains(lost, member.Node) }
	return slices.DeleteFunc(slices.Clone(d.Replicas), isLost)
}

// HasQuorumWithout reports whether a majority of the voters of each configuration is on other nodes than lost.
func (d *Descriptor) HasQuorumWithout(lost []core.NodeID) bool {
	return !slices.ContainsFunc(d.ListConfigurations(), func(voters []Replica) bool {
		return len((&Descriptor{Replicas: voters}).ListReplicasExcept(lost)) <= len(voters)/2
	})
}

// HasOnlyVoter reports whether the shard has one voter, which is on node.
func (d *Descriptor) HasOnlyVoter(node core.NodeID) bool {
	member, _ := d.FindReplica(node)
	return d.IsOnlyVoter(member.ID)
}

// IsOnlyVoter reports whether id is the shard's only voter.
func (d *Descriptor) IsOnlyVoter(id ReplicaID) bool {
	member, isMember := d.FindReplicaByID(id)
	return isMember && !member.IsLearner && d.CountVoters() == 1
}
