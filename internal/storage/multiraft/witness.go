package multiraft

import (
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// reportWitnessTerm is reportTerm for the local replica of a shard, if there is one.
func (s *Store) reportWitnessTerm(id shard.ID, generation uint64) *routing.TermReport {
	if r := s.findReplica(id); r != nil {
		return r.reportTerm(r.view.Load(), generation)
	}
	return nil
}

// reportTerm returns nil unless the replica is a voter at generation that remembers all its votes. The witnesses of a
// joint descriptor would be a majority only of its new configuration.
func (r *replica) reportTerm(current *view, generation uint64) *routing.TermReport {
	descriptor := &current.state.Descriptor
	if descriptor.Generation != generation || descriptor.IsJoint() || current.isRecovering || r.ctx.Err() != nil {
		return nil
	}
	incarnations := r.store.endpoint.Incarnations()
	return &routing.TermReport{
		Replica: current.state.Self, Term: r.term.Load(),
		Sender: incarnations.GetOwn(), Vector: buildVector(descriptor, incarnations.GetTable()),
	}
}

// reportLeaderTerm is reportTerm for a leader that has applied every write that was acknowledged in its
// term or before. That excludes one with an unapplied split: the right half may already serve writes.
func (r *replica) reportLeaderTerm(generation uint64) *routing.TermReport {
	current := r.view.Load()
	report := r.reportTerm(current, generation)
	applied := current.state.Applied
	if report == nil || !current.isLeader || applied.Term != report.Term || applied.Index < r.descriptorIndex.Load() {
		return nil
	}
	return report
}
