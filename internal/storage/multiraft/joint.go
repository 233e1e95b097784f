package multiraft

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A voter moves between two nodes of one host by joint consensus. Single changes would pass through a configuration
// in which that host has two voters or none, and the crash of one host could then take the quorum.
//
// While a descriptor is joint, its Replicas list the new configuration, with the outgoing voter as a learner. A quorum
// also needs a majority of the old configuration. The removal of the outgoing voter ends that.

// SwapVoter makes learner a voter in place of outgoing. No other change is accepted before RemoveReplica of outgoing.
func (l *Leader) SwapVoter(ctx context.Context, generation uint64, outgoing, learner shard.Replica) error {
	learner.IsLearner = false
	return l.changeReplicas(ctx, &replicaChange{Generation: generation, Replica: learner, Outgoing: outgoing.ID})
}

// leavesTwoVoters reports whether removed is one of three voters. It must then leave by a joint configuration without an
// incoming voter. Each of the other two will rely on one report, so both must have all that the three have committed.
func leavesTwoVoters(current *shard.Descriptor, removed shard.Replica) bool {
	return !current.IsJoint() && !removed.IsLearner && current.CountVoters() == 3
}

// newDemotion returns the change that makes voter outgoing, with no replacement. It requires version 5.
func newDemotion(generation uint64, voter shard.Replica) replicaChange {
	voter.IsLearner = true
	return replicaChange{Generation: generation, Replica: voter, Outgoing: voter.ID}
}

func (c *replicaChange) isDemotion() bool { return c.Outgoing == c.Replica.ID }

// isValidSwap requires a second voter, because the rules for a shard's only voter assume one configuration.
func (c *replicaChange) isValidSwap(current *shard.Descriptor) bool {
	outgoing, isMember := current.FindReplicaByID(c.Outgoing)
	incoming, _ := current.FindReplicaByID(c.Replica.ID)
	return isMember && !outgoing.IsLearner && (incoming.IsLearner || c.isDemotion()) && current.CountVoters() > 1
}

// toJointChange returns the change that enters a joint configuration or, for a removal, the one that leaves it.
func (c *replicaChange) toJointChange() *raftpb.ConfChangeV2 {
	if c.IsRemoval {
		return &raftpb.ConfChangeV2{Context: codec.Encode(c)}
	}
	changes := []*raftpb.ConfChangeSingle{
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(c.Replica.ID))},
		{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(c.Outgoing))},
	}
	if c.isDemotion() {
		changes = changes[1:]
	}
	return &raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: codec.Encode(c), Changes: changes,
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
