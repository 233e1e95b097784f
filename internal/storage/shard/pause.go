package shard

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A node that is about to run out of space pauses its namespace and index replicas for as long as no quorum needs
// them. They hand over their leadership, and then drop all ticks and messages, which Raft tolerates at any time.
// The pause covers all of them or none, because a replica that has missed a split keeps its right half from starting.

// pauseHoldOff is how long a node stays unpaused after a sign that a shard lacks a leader.
const pauseHoldOff = time.Minute

// SetOutOfSpace starts or ends the pause. The owner calls it periodically, and it does not block.
func (s *Store) SetOutOfSpace(isOutOfSpace bool) {
	end := s.pauseHoldOffEnd.Load()
	isPaused := isOutOfSpace && (end == nil || time.Now().After(*end)) &&
		!slices.ContainsFunc(slices.Concat(s.shards.List(Namespace), s.shards.List(Index)), s.isNeededBy)
	if s.isPaused.Swap(isPaused) == isPaused {
		return
	}
	s.pausedElections.Clear()
	s.config.Logger.Warn("changed the replication of metadata because of the free space", "is_paused", isPaused)
	for _, r := range s.listReplicas() {
		r.enqueueWake()
	}
}

// isNeededBy reports whether the local node is a member of descriptor, and the healthy others lack a quorum.
func (s *Store) isNeededBy(descriptor Descriptor) bool {
	if _, isMember := descriptor.FindReplica(s.endpoint.Self()); !isMember {
		return false
	}
	unfit := []core.NodeID{s.endpoint.Self()}
	for _, replica := range descriptor.Replicas {
		if member, _ := s.config.Members.GetMember(replica.Node); member.Liveness != core.Alive || member.Space.IsReserveLow {
			unfit = append(unfit, replica.Node)
		}
	}
	return !descriptor.HasQuorumWithout(unfit)
}

func (s *Store) isKindPaused(kind Kind) bool { return kind != Control && s.isPaused.Load() }

func (r *replica) isPaused() bool { return r.leadership == nil && r.store.isKindPaused(r.machine.Kind) }

// election is the term that the pre-vote requests of a shard propose, and the arrival of the first of them.
type election struct {
	term      uint64
	startedAt time.Time
}

// endPauseForElection ends the pause if received belongs to an election that the other voters cannot complete. That
// precedes any change of the members' liveness, which also does not show a broken link between them.
func (s *Store) endPauseForElection(received *message) {
	if received.getType() != raftpb.MsgPreVote || !s.isPaused.Load() {
		return
	}
	stored, isKnown := s.pausedElections.Load(received.Shard)
	if !isKnown || stored.(election).term != received.Term {
		s.pausedElections.Store(received.Shard, election{received.Term, time.Now()})
	} else if time.Since(stored.(election).startedAt) > electionTicks*s.config.TickInterval {
		s.pauseHoldOffEnd.Store(new(time.Now().Add(pauseHoldOff)))
		s.SetOutOfSpace(false)
	}
}
