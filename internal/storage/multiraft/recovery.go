package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Raft assumes that a replica remembers its votes and its log. A restored disk breaks that, and
// cannot be recognized locally, so every replica starts by assuming the worst. The handshake
// (handshake.go) bounds what it may have forgotten, and the filter in this file keeps it from
// contradicting anything within those bounds. This covers one rolled-back disk per shard.

type recoveryPhase uint8

const (
	// awaitingReports drops all ticks and messages.
	awaitingReports recoveryPhase = iota
	// catchingUp takes part in Raft under the bounds, until the log reaches them and a leader is known.
	catchingUp
	recovered
)

type recovery struct {
	phase recoveryPhase
	// abstainTerm is at least the highest term in which the replica may have voted.
	abstainTerm uint64
	// required ends a log that has every entry that the replica may have helped to commit.
	required shard.Position
	// descriptor lists the voters whose reports gave the bounds.
	descriptor shard.Descriptor
	// awaited lists the nodes whose silence holds up the handshake.
	awaited   []core.NodeID
	isProbing bool
	// repeatCount counts the rounds that mayRepeatHandshake has discarded.
	repeatCount int
}

// canLead reports whether the replica may ask for votes.
func (r *replica) canLead() bool {
	return r.hasRequiredLog() && !r.store.isDraining.Load()
}

func (r *replica) hasRequiredLog() bool {
	return r.recovery.phase == recovered || (r.recovery.phase == catchingUp && r.last.Compare(r.recovery.required) >= 0)
}

// isPrematureVote reports whether raftMessage is the replica's vote for itself, before it has the
// required log. A disk that dates from when it was the only voter would win with that vote alone.
func (r *replica) isPrematureVote(raftMessage *raftpb.Message) bool {
	messageType := raftMessage.GetType()
	isVote := messageType == raftpb.MsgPreVoteResp || messageType == raftpb.MsgVoteResp
	return isVote && shard.ReplicaID(raftMessage.GetFrom()) == r.state.Self && !r.hasRequiredLog()
}

func (r *replica) advanceRecovery() {
	if r.recovery.phase == catchingUp && r.hasRequiredLog() && r.leaderID != 0 {
		durableIndex, _ := r.storage.LastIndex()
		durableTerm, _ := r.storage.Term(durableIndex)
		if (shard.Position{Term: durableTerm, Index: durableIndex}).Compare(r.recovery.required) >= 0 {
			r.recovery.phase, r.recovery.awaited = recovered, nil
			r.publishView()
		}
	}
}

// admitMessage reports whether Raft may see received. It may raise the term first.
func (r *replica) admitMessage(received *message) bool {
	if r.recovery.phase == catchingUp && received.Generation > r.recovery.descriptor.Generation {
		if _, isKnown := r.recovery.descriptor.FindReplicaByID(received.From); !isKnown {
			// The reports came from members that have been replaced since. Ask the sender too.
			r.recovery.phase = awaitingReports
		}
	}
	if r.recovery.phase == awaitingReports {
		return false
	}
	isLogAcceptable := r.recovery.phase == recovered ||
		shard.Position{Term: received.LogTerm, Index: received.Index}.Compare(r.recovery.required) >= 0
	switch received.getType() {
	case raftpb.MsgPreVote:
		// This makes a campaign in term T imply that a majority has reached term T-1, which is
		// how the handshake bounds the term of a candidate that does not report.
		r.adoptTerm(received.Term - 1)
		return isLogAcceptable
	case raftpb.MsgVote:
		return isLogAcceptable && received.Term > r.recovery.abstainTerm
	case raftpb.MsgAppResp:
		// Raft would answer a rolled-back follower's rejection with the same append, at once and
		// until the next heartbeat ends the term.
		return !received.Reject || received.Index > r.raft.Status().Progress[uint64(received.From)].Match
	case raftpb.MsgTimeoutNow:
		return r.canLead()
	case raftpb.MsgHeartbeat:
		if received.Commit > r.getVerifiedIndex(received.Term) {
			// The leader counts on entries that this replica has lost. Raft never lowers a
			// follower's match index within a term, so end the term.
			coverage.Mark("rolled-back replica ended a term")
			r.adoptTerm(received.Term + 1)
		}
	}
	return true
}

// getVerifiedIndex returns the index up to which the log is known to match that of the leader of
// term. Raft trusts the commit index of a heartbeat without such a check.
func (r *replica) getVerifiedIndex(term uint64) uint64 {
	verified := r.hardState.Commit
	for _, position := range []shard.Position{r.last, r.acknowledged} {
		if position.Term == term {
			verified = max(verified, position.Index)
		}
	}
	return verified
}

// adoptTerm makes the replica a follower in term, unless it has reached that term already.
func (r *replica) adoptTerm(term uint64) {
	if term > r.raft.BasicStatus().GetTerm() {
		r.stepAll([]*raftpb.Message{{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}})
	}
}

// maxRecoveredRanges bounds Store.recoveredRanges. A forgotten range costs a handshake.
const maxRecoveredRanges = 4096

// recordRecoveredRange is called when the stopped replica r gives up keys. If r has applied all that was committed
// before this process started, any later shard that starts in its range is younger than the process. A frozen replica
// proves nothing, because its keys may have moved long ago. The caller holds the range lock.
func (s *Store) recordRecoveredRange(r *replica) {
	if r.recovery.phase == recovered && r.state.Applied.Index >= r.recovery.required.Index && !r.state.IsFrozen {
		s.recoveredRanges = append(s.recoveredRanges, r.state.Descriptor)
		s.recoveredRanges = s.recoveredRanges[max(len(s.recoveredRanges)-maxRecoveredRanges, 0):]
	}
}

// isYoungerThanProcess reports whether the shard of descriptor was created after this process started, so that no other
// disk of this node can have voted in it. The caller holds the range lock.
func (s *Store) isYoungerThanProcess(descriptor *shard.Descriptor) bool {
	return slices.ContainsFunc(s.recoveredRanges, func(earlier shard.Descriptor) bool {
		return earlier.Kind == descriptor.Kind && earlier.ID != descriptor.ID && earlier.Contains(descriptor.Start) &&
			earlier.Generation < descriptor.Generation
	})
}
