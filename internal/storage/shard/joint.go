package shard

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// A voter moves between two nodes of one host by joint consensus. Single changes would pass through a configuration
// in which that host has two voters or none, and the crash of one host could then take the quorum.
//
// While a descriptor is joint, its Replicas list the new configuration, with the outgoing voter as a learner. A quorum
// also needs a majority of the old configuration. The removal of the outgoing voter ends that.

// IsJoint reports whether the shard is between SwapVoter and the removal of the outgoing voter.
func (d *Descriptor) IsJoint() bool { return d.Outgoing != 0 }

// GetOutgoingVoter returns the voter that only the old configuration of a joint descriptor has.
func (d *Descriptor) GetOutgoingVoter() Replica {
	outgoing, _ := d.findReplicaByID(d.Outgoing)
	return outgoing
}

// IsVoter reports whether member votes in any configuration of d.
func (d *Descriptor) IsVoter(member Replica) bool {
	return !member.IsLearner || d.IsJoint() && member.ID == d.Outgoing
}

// listConfigurations returns the sets of voters of which a quorum needs a majority, the newest first.
func (d *Descriptor) listConfigurations() [][]Replica {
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
	for _, voters := range d.listConfigurations() {
		part := *d
		part.Replicas, part.Outgoing, part.Incoming = voters, 0, 0
		for position := range voters {
			voters[position].IsLearner = false
		}
		parts = append(parts, part)
	}
	return parts
}

// SwapVoter makes learner a voter in place of outgoing. No other change is accepted before RemoveReplica of outgoing.
func (l *Leader) SwapVoter(ctx context.Context, generation uint64, outgoing, learner Replica) error {
	learner.IsLearner = false
	return l.changeReplicas(ctx, &replicaChange{Generation: generation, Replica: learner, Outgoing: outgoing.ID})
}

// isValidSwap requires a second voter, because the rules for a shard's only voter assume one configuration.
func (c *replicaChange) isValidSwap(current *Descriptor) bool {
	outgoing, isMember := current.findReplicaByID(c.Outgoing)
	incoming, _ := current.findReplicaByID(c.Replica.ID)
	return isMember && !outgoing.IsLearner && incoming.IsLearner && current.CountVoters() > 1
}

// toJointChange returns the change that enters a joint configuration or, for a removal, the one that leaves it.
func (c *replicaChange) toJointChange() *raftpb.ConfChangeV2 {
	if c.IsRemoval {
		return &raftpb.ConfChangeV2{Context: codec.Encode(c)}
	}
	return &raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: codec.Encode(c),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(c.Replica.ID))},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(c.Outgoing))},
		},
	}
}

func isConfChange(raftEntry *raftpb.Entry) bool {
	return raftEntry.GetType() == raftpb.EntryConfChange || raftEntry.GetType() == raftpb.EntryConfChangeV2
}

// decodeChangeContext returns the encoded replicaChange of an entry for which isConfChange holds.
func decodeChangeContext(raftEntry *raftpb.Entry) ([]byte, error) {
	var change interface {
		proto.Message
		GetContext() []byte
	} = &raftpb.ConfChange{}
	if raftEntry.GetType() == raftpb.EntryConfChangeV2 {
		change = &raftpb.ConfChangeV2{}
	}
	err := proto.Unmarshal(raftEntry.GetData(), change)
	return change.GetContext(), err
}
