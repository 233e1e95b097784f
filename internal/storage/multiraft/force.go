package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// generationGap lifts a generation above the membership changes that its author cannot know of:
// those of a frozen shard after its rows were sent, or those that only lost replicas had.
const generationGap = 1 << 16

// ExecuteRecovery is the local part of one round of a forced recovery (range_plan.go). A shard that has no quorum
// without the nodes in rpc.Losses continues on its survivors, from the longest surviving log. It returns the number of
// shards that this node has restarted or created.
//
// Acknowledged commands may be lost, so the caller first suspends reclamation and makes the losses durable.
func (s *Store) ExecuteRecovery(ctx context.Context, plan *RecoveryPlan) (restartedCount int, _ error) {
	s.ConfirmOnlyVoters()
	s.adoptOwners(plan.Owners)
	var failures []error
	for index, planned := range plan.Ranges {
		var isRestarted bool
		var err error
		// Two forced shards overlap only if the left one has absorbed the right one, so it gets the higher generation.
		generation := plan.Generation + uint64(len(plan.Ranges)-index)*generationGap
		r := s.findReplica(planned.Keys.ID)
		if planned.forcesShard() && r != nil {
			force := &forceRequest{MinGeneration: generation, Boundaries: plan.listBoundariesAfter(index)}
			isRestarted, err = s.forceIfLongest(ctx, r, force, plan.StripedRanges)
		} else if planned.createsShard() && plan.CreatesShards && planned.Node == s.endpoint.Self() {
			next := append(plan.listBoundariesAfter(index), rangeBoundary{})[0].Shard
			isRestarted, err = true, s.createShard(ctx, &planned, generation, next, plan.StripedRanges)
		}
		if isRestarted && err == nil {
			restartedCount++
		}
		failures = append(failures, err)
	}
	return restartedCount, errors.Join(failures...)
}

// adoptOwners records owners in the shard map, and removes the local replicas that they supersede.
func (s *Store) adoptOwners(owners []shard.Descriptor) {
	for _, owner := range owners {
		s.shards.Update(owner)
		for _, r := range s.listReplicas() {
			current := &r.view.Load().state
			if owner.Kind == r.machine.Kind && owner.Contains(current.Descriptor.Start) &&
				current.IsSupersededBy(&owner) {
				s.removeSuperseded(r, owner)
			}
		}
	}
}

// listBoundariesAfter returns the later ranges of the kind of p.Ranges[index] that belong to other shards.
func (p *RecoveryPlan) listBoundariesAfter(index int) (boundaries []rangeBoundary) {
	own := &p.Ranges[index].Keys
	for _, later := range p.Ranges[index+1:] {
		if keys := &later.Keys; keys.Kind == own.Kind && (keys.ID != own.ID || keys.ID == 0) {
			boundary := rangeBoundary{Start: keys.Start, Generation: keys.Generation}
			if keys.Start == later.SourceStart {
				boundary.Shard = keys.ID
			}
			boundaries = append(boundaries, boundary)
		}
	}
	return boundaries
}

// forceIfLongest restarts the shard of r with force if it has no quorum and r has its longest log.
func (s *Store) forceIfLongest(
	ctx context.Context, r *replica, force *forceRequest, striped []shard.KeyRange,
) (isRestarted bool, _ error) {
	descriptor := r.view.Load().state.Descriptor
	// A replica that cannot apply its log would never reach the forced entry.
	if needsSnapshot, _ := callReplica(ctx, r, func() bool { return r.needsSnapshot }); needsSnapshot {
		s.removeSuperseded(r, descriptor)
		return false, nil
	}
	collected := s.collectReports(ctx, descriptor, nil)
	survivors, err := collected.rankSurvivors()
	if err != nil || collected.descriptor.ID != r.id || len(survivors) == 0 || survivors[0].Node != s.endpoint.Self() {
		return false, err
	}
	force.Survivors = survivors
	return true, s.forceReplicas(ctx, r, force, collected, striped)
}

// findOwner returns the newest descriptor that covers the first key of local.
func (s *Store) findOwner(local *shard.Descriptor) shard.Descriptor {
	owner, _ := s.shards.Lookup(local.Kind, local.Start)
	return owner
}

// rankSurvivors returns the remaining replicas, longest log first, or none if they form a quorum.
func (s *survey) rankSurvivors() ([]shard.Replica, error) {
	if s.descriptor.HasQuorumWithout(s.lost) {
		return nil, nil
	}
	var survivors []shard.Replica
	for _, member := range s.descriptor.ListReplicasExcept(s.lost) {
		switch received := s.reports[member.Node]; {
		case received == nil:
			return nil, fmt.Errorf("%w: node %s has a replica of shard %s, and is neither reachable nor declared lost",
				core.ErrUnavailable, member.Node, s.descriptor.ID)
		case received.Replica == member.ID:
			survivors = append(survivors, shard.Replica{ID: member.ID, Node: member.Node})
		}
	}
	slices.SortFunc(survivors, func(a, b shard.Replica) int {
		return cmp.Or(s.reports[b.Node].Last.Compare(s.reports[a.Node].Last), cmp.Compare(a.ID, b.ID))
	})
	return survivors, nil
}

// forceReplicas appends a committed entry that makes force.Survivors the only voters, in a term that no
// leader has used, and restarts r. The other survivors receive it from r once they have elected it.
func (s *Store) forceReplicas(
	ctx context.Context, r *replica, force *forceRequest, collected *survey, striped []shard.KeyRange,
) error {
	if err := s.lockRanges(ctx); err != nil {
		return err
	}
	defer s.unlockRanges()
	if s.findReplica(r.id) != r {
		return fmt.Errorf("%w: the replica of shard %s was replaced meanwhile", core.ErrUnavailable, r.id)
	}
	r.stop()
	term := r.hardState.Term
	for _, received := range collected.reports {
		term = max(term, received.Term)
	}
	version := s.endpoint.Versions().GetActive()
	forced := fsm.EncodeProposal(routing.Operation{Code: fsm.CodeForce, Payload: codec.Encode(force)}, version)
	tx := fsm.NewStoreWrite(s.config.DB)
	appendCommitted(tx, r.id, shard.Position{Term: term + generationGap, Index: r.last.Index},
		slices.Concat(r.machine.ListRecoveryProposals(&r.state, version), fsm.ListAdoptionProposals(r.machine.Kind, striped),
			[][]byte{forced}))
	if err := tx.Commit(pebble.Sync); err != nil {
		return s.stopOnError(err)
	}
	r.logger.Warn("forced recovery", "survivor_count", len(force.Survivors), "last_index", r.last.Index)
	_, err := s.startReplica(r.state, recovery{})
	return s.stopOnError(err)
}

// appendCommitted writes proposals to the log of shard id after last.Index, in last.Term, and commits the whole log.
func appendCommitted(w *fsm.StoreWrite, id shard.ID, last shard.Position, proposals [][]byte) {
	for _, data := range proposals {
		last.Index++
		w.SetRaw(makeLogKey(id, last.Index), &entry{Term: last.Term, Index: last.Index, Data: data})
	}
	w.SetRaw(fsm.MakeReplicaKey(hardStatePrefix, id), &hardState{Term: last.Term, Commit: last.Index})
}

// trimRange ends the shard at the first of boundaries that has a newer source. The rows beyond it become a remnant.
func (a *application) trimRange(boundaries []rangeBoundary) error {
	index := slices.IndexFunc(boundaries, func(boundary rangeBoundary) bool {
		isNewer := boundary.Generation >= a.Descriptor().Generation
		// Without a shard at its end, state.Next must not admit the delayed merge of a former neighbor.
		return isNewer && a.Descriptor().Contains(boundary.Start) ||
			boundary.Start == a.Descriptor().End && (isNewer || boundary.Shard == 0)
	})
	if index < 0 {
		return nil
	}
	kept, store := *a.Descriptor(), a.replica.store
	if kept.End = boundaries[index].Start; kept.End != a.Descriptor().End {
		if err := a.acquireRangeLock(); err != nil {
			return err
		}
		tx := fsm.NewStoreWrite(store.config.DB)
		store.saveRemnant(tx, newRemnant(&a.replica.state, &a.Reader), kept)
		if err := tx.Commit(pebble.NoSync); err != nil { // The remnant is void until the checkpoint that follows it.
			return err
		}
		a.replica.state.Counters.Subtract(a.replica.machine.MeasureRows(&a.Reader, kept.End))
	}
	a.Descriptor().End, a.replica.state.Next = kept.End, boundaries[index].Shard
	a.Descriptor().SetStripedRanges(kept.StripedRanges)
	return nil
}

func (a *application) applyForce(force *forceRequest) (codec.Empty, error) {
	if err := a.trimRange(force.Boundaries); err != nil {
		return codec.Empty{}, err
	}
	generation := a.Descriptor().Generation
	if a.Descriptor().IsJoint() {
		a.replica.updateReplicas(&replicaChange{Replica: a.Descriptor().GetOutgoingVoter(), IsRemoval: true})
	}
	for _, survivor := range force.Survivors {
		a.replica.updateReplicas(&replicaChange{Replica: survivor})
	}
	for _, member := range a.Descriptor().Replicas {
		if !slices.Contains(force.Survivors, member) {
			a.replica.updateReplicas(&replicaChange{Replica: member, IsRemoval: true})
		}
	}
	a.Descriptor().Generation = max(generation+generationGap, force.MinGeneration)
	return codec.Empty{}, nil
}
