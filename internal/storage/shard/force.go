package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// generationGap lifts a generation above the membership changes that its author cannot know of:
// those of a frozen shard after its rows were sent, or those that only lost replicas had.
const generationGap = 1 << 16

// ForceResult counts the shards that DeclareLost found without a quorum.
type ForceResult struct {
	RestartedCount int
	// DeferredCount is the number of shards left to a survivor with a longer log. While an old leader
	// appends, every survivor may defer to another.
	DeferredCount int
}

// DeclareLost is the local part of forced recovery, which the operator runs on every surviving
// node. The lost nodes count as having reported in recovery handshakes until this node restarts.
// A shard that has lost its quorum continues on its survivors, from the longest surviving log. If it
// is in parents, the result of FindSplitParents, only the replicas with that range count as survivors.
//
// Acknowledged commands may be lost, so the caller first suspends reclamation, and the lost nodes
// must never return with their disks. Call it again until every node returns the zero
// ForceResult, because the surviving logs may contain splits.
func (s *Store) DeclareLost(ctx context.Context, lost []core.NodeID, parents ...Descriptor) (ForceResult, error) {
	s.addLostNodes(lost)
	s.ConfirmOnlyVoters()
	var result ForceResult
	var failures []error
	for _, r := range s.listReplicas() {
		descriptor := r.view.Load().state.Descriptor
		collected := s.collectReports(ctx, descriptor, nil)
		survivors, err := collected.rankSurvivors(parents)
		switch {
		case err != nil || collected.descriptor.ID != r.id || len(survivors) == 0:
		case survivors[0].Node != s.endpoint.Self():
			result.DeferredCount++
		default:
			if err = s.forceReplicas(ctx, r, survivors, collected); err == nil {
				result.RestartedCount++
			}
		}
		failures = append(failures, err)
	}
	return result, errors.Join(failures...)
}

// FindSplitParents returns the descriptors in surviving that precede a split whose right half has no
// surviving replica. Their replicas have the only copy of its rows, which a snapshot of the left half
// would delete. surviving describes every replica on the nodes in knownNodes, which include the lost ones.
func (s *Store) FindSplitParents(surviving []Descriptor, knownNodes []core.NodeID) []Descriptor {
	versionsByID := map[ID][]Descriptor{}
	for _, descriptor := range surviving {
		versionsByID[descriptor.ID] = append(versionsByID[descriptor.ID], descriptor)
	}
	isUnknown := func(member Replica) bool { return !slices.Contains(knownNodes, member.Node) }
	var parents []Descriptor
	for _, versions := range versionsByID {
		newest := slices.MaxFunc(versions, func(a, b Descriptor) int { return cmp.Compare(a.Generation, b.Generation) })
		widest := newest
		for _, version := range versions {
			if widest.End != "" && version.Contains(widest.End) {
				widest = version
			}
		}
		if widest.End == newest.End {
			continue
		}
		isDescendant := func(other Descriptor) bool {
			return other.ID != widest.ID && other.Generation > widest.Generation && other.overlaps(&widest)
		}
		right, _ := s.shards.Lookup(newest.Kind, newest.End)
		if !slices.ContainsFunc(surviving, isDescendant) && !slices.ContainsFunc(right.Replicas, isUnknown) {
			parents = append(parents, widest)
		}
	}
	return parents
}

func (s *Store) addLostNodes(lost []core.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lostNodes = append(s.lostNodes, lost...)
}

func (s *Store) listLostNodes() []core.NodeID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.lostNodes)
}

// findOwner returns the newest descriptor that covers the first key of local, the descriptor of a local replica.
//
// A forced recovery may commit a split that the lost nodes had replaced with other entries. What they
// published afterwards does not supersede the right half of that split, which has the only remaining rows.
func (s *Store) findOwner(local *Descriptor) Descriptor {
	owner, _ := s.shards.Lookup(local.Kind, local.Start)
	if owner.ID == local.ID {
		return owner
	}
	if r := s.findReplica(local.ID); r != nil {
		if lost := r.view.Load().state.LostAtSplit; len(lost) > 0 && !owner.HasQuorumWithout(lost) {
			return *local
		}
	}
	return owner
}

func (d *Descriptor) listReplicasExcept(lost []core.NodeID) []Replica {
	isLost := func(member Replica) bool { return slices.Contains(lost, member.Node) }
	return slices.DeleteFunc(slices.Clone(d.Replicas), isLost)
}

// HasQuorumWithout reports whether a majority of the voters is on other nodes than lost.
func (d *Descriptor) HasQuorumWithout(lost []core.NodeID) bool {
	remaining := Descriptor{Replicas: d.listReplicasExcept(lost)}
	return remaining.CountVoters() > d.CountVoters()/2
}

// rankSurvivors returns the remaining replicas, longest log first, or none if they form a quorum.
func (s *survey) rankSurvivors(parents []Descriptor) ([]Replica, error) {
	if s.descriptor.HasQuorumWithout(s.lost) {
		return nil, nil
	}
	var survivors []Replica
	for _, member := range s.descriptor.listReplicasExcept(s.lost) {
		switch received := s.reports[member.Node]; {
		case received == nil:
			return nil, fmt.Errorf("%w: node %s has a replica of shard %s, and is neither reachable nor declared lost",
				core.ErrUnavailable, member.Node, s.descriptor.ID)
		case received.Replica == member.ID:
			survivors = append(survivors, Replica{ID: member.ID, Node: member.Node})
		}
	}
	lacksParentRange := func(member Replica) bool {
		reported := s.reports[member.Node].Descriptor
		return !slices.ContainsFunc(parents, func(parent Descriptor) bool {
			return parent.ID == reported.ID && parent.End == reported.End
		})
	}
	if complete := slices.DeleteFunc(slices.Clone(survivors), lacksParentRange); len(complete) > 0 {
		survivors = complete
	}
	slices.SortFunc(survivors, func(a, b Replica) int {
		return cmp.Or(s.reports[b.Node].Last.compare(s.reports[a.Node].Last), cmp.Compare(a.ID, b.ID))
	})
	return survivors, nil
}

// forceReplicas appends a committed entry that makes survivors the only voters, in a term that no
// leader has used, and restarts r. The other survivors receive it from r once they have elected it.
func (s *Store) forceReplicas(ctx context.Context, r *replica, survivors []Replica, collected *survey) error {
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
	command := operation{Code: codeForce, Payload: codec.Encode(&forceRequest{Survivors: survivors})}
	forced := &entry{
		Term: term + generationGap, Index: r.last.Index + 1,
		Data: codec.Encode(&proposal{Operations: []operation{command}}),
	}
	tx := newStoreWrite(s.config.DB)
	tx.setRaw(makeLogKey(r.id, forced.Index), forced)
	tx.setRaw(makeReplicaKey(hardStatePrefix, r.id), &hardState{Term: forced.Term, Commit: forced.Index})
	if err := tx.commit(pebble.Sync); err != nil {
		return s.stopOnError(err)
	}
	r.logger.Warn("forced recovery", "survivor_count", len(survivors), "last_index", r.last.Index)
	_, err := s.startReplica(r.state, recovery{})
	return s.stopOnError(err)
}

func (a *application) applyForce(force *forceRequest) (codec.Empty, error) {
	generation := a.descriptor.Generation
	for _, survivor := range force.Survivors {
		a.replica.updateReplicas(&replicaChange{Replica: survivor})
	}
	for _, member := range a.descriptor.Replicas {
		if !slices.Contains(force.Survivors, member) {
			a.replica.updateReplicas(&replicaChange{Replica: member, IsRemoval: true})
		}
	}
	a.descriptor.Generation = generation + generationGap
	return codec.Empty{}, nil
}
