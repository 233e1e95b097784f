package shard

import "slices"

// IsJoint reports whether the shard is between SwapVoter and the removal of the outgoing voter.
func (d *Descriptor) IsJoint() bool { return d.Outgoing != 0 }

// GetOutgoingVoter returns the voter that only the old configuration of a joint descriptor has.
func (d *Descriptor) GetOutgoingVoter() Replica {
	outgoing, _ := d.FindReplicaByID(d.Outgoing)
	return outgoing
}

// IsVoter reports whether member votes in any configuration of d.
func (d *Descriptor) IsVoter(member Replica) bool {
	return !member.IsLearner || d.IsJoint() && member.ID == d.Outgoing
}

// ListConfigurations returns the sets of voters of which a quorum needs a majority, the newest first.
func (d *Descriptor) ListConfigurations() [][]Replica {
	current := slices.DeleteFunc(slices.Clone(d.Replicas), func(member Replica) bool { return member.IsLearner })
	if !d.IsJoint() {
		return [][]Replica{current}
	}
	return [][]Replica{current, slices.DeleteFunc(slices.Clone(d.Replicas), func(member Replica) bool {
		return !d.IsVoter(member) || member.ID == d.Incoming
	})}
}

// SplitConfigurations returns one descriptor for each configuration of d, with only its voters.
func (d *Descriptor) SplitConfigurations() (parts []Descriptor) {
	for _, voters := range d.ListConfigurations() {
		part := *d
		part.Replicas, part.Outgoing, part.Incoming = voters, 0, 0
		for position := range voters {
			voters[position].IsLearner = false
		}
		parts = append(parts, part)
	}
	return parts
}
