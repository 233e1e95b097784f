package multiraft

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxCurrentLag is the number of committed entries that a current replica may lack.
const maxCurrentLag = 256

// ListCurrentReplicas returns the replicas that keep up with the log and have answered within the
// last election timeout. A learner should be one of them before it is promoted, and a majority of
// the remaining voters before a voter is removed.
func (l *Leader) ListCurrentReplicas(ctx context.Context) ([]shard.Replica, error) {
	r := l.replica
	return callReplica(ctx, r, func() (current []shard.Replica) {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			member, _ := r.state.Descriptor.FindReplicaByID(shard.ReplicaID(id))
			keepsUp := progress.State == tracker.StateReplicate && progress.Match+maxCurrentLag >= r.hardState.Commit
			if l := r.leadership; l != nil && r.state.Descriptor.CountVoters() < len(r.state.Descriptor.Replicas) {
				keepsUp = keepsUp && progress.Match >= l.changeIndex // it was running when the learner was added
			}
			if member.ID == r.state.Self || (keepsUp && r.isResponsive(member.ID)) {
				current = append(current, member)
			}
		})
		return current
	})
}

// AddLearner adds a non-voting replica on node, which then receives a snapshot. Like the other
// membership changes, it fails unless the descriptor still has generation.
func (l *Leader) AddLearner(ctx context.Context, generation uint64, node core.NodeID) error {
	learner := shard.Replica{ID: core.NewShortID[shard.ReplicaID](), Node: node, IsLearner: true}
	return l.changeReplicas(ctx, &replicaChange{Generation: generation, Replica: learner})
}

// PromoteLearner makes learner a voter.
func (l *Leader) PromoteLearner(ctx context.Context, generation uint64, learner shard.Replica) error {
	learner.IsLearner = false
	return l.changeReplicas(ctx, &replicaChange{Generation: generation, Replica: learner})
}

// ConfirmVoters sets Descriptor.IsConfirmed by a change that leaves the replicas as they are: it promotes a voter other
// than the leader again. It requires version 5.
func (l *Leader) ConfirmVoters(ctx context.Context, generation uint64, voter shard.Replica) error {
	return l.changeReplicas(ctx, &replicaChange{Generation: generation, Replica: voter})
}

// RemoveReplica removes a replica other than the leader's own.
func (l *Leader) RemoveReplica(ctx context.Context, generation uint64, removed shard.Replica) error {
	if current := l.GetStatus().Descriptor; leavesTwoVoters(&current, removed) &&
		l.replica.store.endpoint.Versions().IsActive(core.Version5) {
		demotion := newDemotion(generation, removed)
		if err := l.changeReplicas(ctx, &demotion); err != nil {
			return err
		}
		generation, removed = generation+1, demotion.Replica
	}
	return l.changeReplicas(ctx, &replicaChange{Generation: generation, Replica: removed, IsRemoval: true})
}

func (l *Leader) changeReplicas(ctx context.Context, change *replicaChange) error {
	r := l.replica
	submitted := &submission{done: make(chan bool, 1)}
	r.postFunction(func() {
		r.markActive()
		change.Confirms = r.store.endpoint.Versions().IsActive(core.Version5) && change.keepsVoterCount(&r.state.Descriptor)
		isProposed := r.isSettledLeader() && change.isValid(&r.state) &&
			r.raft.ProposeConfChange(change.toRaft(&r.state.Descriptor)) == nil
		if r.trackProposal([]*submission{submitted}, isProposed); isProposed {
			r.leadership.changeIndex = r.leadership.lastIndex
			r.descriptorIndex.Store(r.leadership.lastIndex)
		}
	})
	select {
	case isApplied := <-submitted.done:
		if isApplied && slices.Contains(l.GetStatus().Descriptor.Replicas, change.Replica) != change.IsRemoval {
			return nil
		}
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	return fmt.Errorf("%w: change of the replica of shard %s on node %s at generation %d did not complete",
		core.ErrOutcomeUnknown, r.id, change.Replica.Node, change.Generation)
}

// isSettledLeader reports whether the replica leads and its log has no unapplied membership change.
func (r *replica) isSettledLeader() bool {
	l := r.leadership
	return l != nil && r.state.Applied.Compare(shard.Position{Term: l.term, Index: l.changeIndex}) >= 0
}

func (c *replicaChange) isValid(current *fsm.State) bool {
	existing, exists := current.Descriptor.FindReplica(c.Replica.Node)
	if c.Generation != current.Descriptor.Generation || c.Replica.ID == current.Self {
		return false
	}
	switch {
	case current.Descriptor.IsJoint():
		return c.IsRemoval && c.Replica.ID == current.Descriptor.Outgoing
	case c.Outgoing != 0:
		return existing.ID == c.Replica.ID && c.isValidSwap(&current.Descriptor)
	case c.Replica.IsLearner && !c.IsRemoval:
		return !exists
	}
	return existing.ID == c.Replica.ID
}

// toRaft returns the change to the configuration of current.
func (c *replicaChange) toRaft(current *shard.Descriptor) raftpb.ConfChangeI {
	if c.Outgoing != 0 || current.IsJoint() {
		return c.toJointChange()
	}
	changeType := raftpb.ConfChangeAddNode
	if c.IsRemoval {
		changeType = raftpb.ConfChangeRemoveNode
	} else if c.Replica.IsLearner {
		changeType = raftpb.ConfChangeAddLearnerNode
	}
	return &raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(c.Replica.ID)), Context: codec.Encode(c)}
}

// applyReplicaChange applies a configuration entry, unless a split or merge came before it.
func (a *application) applyReplicaChange(position shard.Position, raftEntry *raftpb.Entry) {
	var change replicaChange
	encoded, err := decodeChangeContext(raftEntry)
	a.RecordError(err)
	a.Decode(encoded, &change)
	if a.Err() == nil && change.Generation == a.Descriptor().Generation {
		a.replica.updateReplicas(&change)
		a.Descriptor().Origin = position
	}
}

// updateReplicas makes the same change to the descriptor and to Raft's configuration.
func (r *replica) updateReplicas(change *replicaChange) {
	r.raft.ApplyConfChange(change.toRaft(&r.state.Descriptor))
	if r.state.Descriptor = *change.computeResult(r.state.Descriptor); r.state.Descriptor.IsJoint() {
		coverage.Mark("joint configuration entered")
	}
	if change.IsRemoval {
		delete(r.peers, change.Replica.ID)
	}
}

func (c *replicaChange) keepsVoterCount(current *shard.Descriptor) bool {
	return c.computeResult(*current).CountVoters() == current.CountVoters()
}

// computeResult returns the descriptor that the change makes of d.
func (c *replicaChange) computeResult(d shard.Descriptor) *shard.Descriptor {
	d.Generation, d.IsConfirmed = c.Generation+1, c.Confirms
	d.Replicas = slices.DeleteFunc(slices.Clone(d.Replicas), func(member shard.Replica) bool {
		return member.ID == c.Replica.ID
	})
	if !c.IsRemoval {
		d.Replicas = append(d.Replicas, c.Replica)
	}
	d.Outgoing, d.Incoming = 0, 0
	index := slices.IndexFunc(d.Replicas, func(member shard.Replica) bool { return member.ID == c.Outgoing })
	if index >= 0 {
		d.Outgoing, d.Replicas[index].IsLearner = c.Outgoing, true
		if !c.isDemotion() {
			d.Incoming = c.Replica.ID
		}
	}
	return &d
}

// listPendingDescriptors returns the members after each of listPendingChanges.
func (r *replica) listPendingDescriptors() (pending []shard.Descriptor) {
	descriptor := r.state.Descriptor
	for _, change := range r.listPendingChanges() {
		descriptor = *change.computeResult(descriptor)
		pending = append(pending, descriptor)
	}
	return pending
}

// listPendingChanges returns the membership changes in the durable log that are not applied yet.
func (r *replica) listPendingChanges() (pending []replicaChange) {
	entries, _ := r.listUnappliedEntries()
	for _, raftEntry := range entries {
		if !isConfChange(raftEntry) {
			continue
		}
		var change replicaChange
		if encoded, err := decodeChangeContext(raftEntry); err == nil && codec.Decode(encoded, &change) == nil {
			pending = append(pending, change)
		}
	}
	return pending
}

func buildConfState(d *shard.Descriptor) *raftpb.ConfState {
	confState := &raftpb.ConfState{}
	for _, replica := range d.Replicas {
		if !d.IsVoter(replica) {
			confState.Learners = append(confState.Learners, uint64(replica.ID))
		}
	}
	voterLists := []*[]uint64{&confState.Voters, &confState.VotersOutgoing}
	for index, voters := range d.ListConfigurations() {
		for _, voter := range voters {
			*voterLists[index] = append(*voterLists[index], uint64(voter.ID))
		}
	}
	return confState
}
