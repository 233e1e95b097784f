package simulation

import (
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The checks in this file run after every Raft step of every replica. A rolled-back or cloned disk excuses
// none of them, because the recovery handshake is meant to preserve them. A forced recovery voids only the
// commits of its own shard that the chosen survivor lacks.

// checksumInterval is the distance between the log indexes at which the rows of replicas are compared.
const checksumInterval = 16

// raftHistory is what all replicas of one shard have done, in all their processes.
type raftHistory struct {
	leadersByTerm map[uint64]*observedReplica
	entries       map[shard.Position]loggedEntry
	// commits is indexed by log index. An element is zero until a replica reports its commit.
	commits   []commit
	checksums map[shard.Position]uint32
	// forcedTerm is the term of the last forced recovery, or zero.
	forcedTerm uint64
	// triggers are the faults that wait for an event of the shard.
	triggers []raftTrigger
}

type loggedEntry struct {
	checksum     uint32
	previousTerm uint64
}

type commit struct {
	entryTerm uint64
	// reporterTerm is the term of the first replica that knew of the commit.
	reporterTerm uint64
}

// observedReplica follows a replica from the load of its log until it stops.
type observedReplica struct {
	*instance
	history *raftHistory
	// current and previous are the last two observations.
	current, previous *multiraft.Observation
	// log is never truncated. It begins with the position that the loaded log followed.
	log []multiraft.ObservedEntry
}

func (i *instance) newObserver() multiraft.Observer {
	r := &observedReplica{instance: i}
	return r.observeStep
}

func (s *simulation) getHistory(id shard.ID) *raftHistory {
	if s.histories[id] == nil {
		s.histories[id] = &raftHistory{
			leadersByTerm: map[uint64]*observedReplica{},
			entries:       map[shard.Position]loggedEntry{},
			checksums:     map[shard.Position]uint32{},
		}
	}
	return s.histories[id]
}

func (r *observedReplica) observeStep(observed *multiraft.Observation) {
	r.previous, r.current = r.current, observed
	if r.previous == nil {
		r.history, r.log = r.getHistory(observed.Descriptor.ID), []multiraft.ObservedEntry{{Position: observed.Truncated}}
		r.previous = &multiraft.Observation{Commit: observed.Truncated.Index}
	}
	r.checkLogMatching()
	r.checkElectionSafety()
	r.checkPendingChanges()
	if r.log[len(r.log)-1].Term >= r.history.forcedTerm { // an older log may continue the discarded history
		r.checkCommits()
		r.checkLeaderCompleteness()
	}
	r.checkAppliedState()
	r.checkStoredVersion()
	r.offerEvents()
}

func (r *observedReplica) reportRaftViolation(invariant, format string, args ...any) {
	descriptor := &r.current.Descriptor
	r.reportViolation("%s: %s: %s shard %s on %s in term %d",
		invariant, fmt.Sprintf(format, args...), descriptor.Kind, descriptor.ID, r.name, r.current.Term)
}

// getLogAfter returns the entries above index.
func (r *observedReplica) getLogAfter(index uint64) []multiraft.ObservedEntry {
	return r.log[min(index+1-r.log[0].Index, uint64(len(r.log))):]
}

// checkLogMatching requires that a position determines its entry and its predecessor, and thus the whole prefix.
func (r *observedReplica) checkLogMatching() {
	for _, appended := range r.current.Appended {
		r.log = r.log[:appended.Index-r.log[0].Index]
		logged := loggedEntry{appended.Checksum, r.log[len(r.log)-1].Term}
		r.log = append(r.log, appended)
		known, isKnown := r.history.entries[appended.Position]
		if isKnown && known != logged {
			r.reportRaftViolation("log matching", "two different entries at %+v", appended.Position)
		}
		r.history.entries[appended.Position] = logged
		if !isKnown && appended.Effect == multiraft.ForcesRecovery {
			r.discardLostCommits()
		}
	}
}

// discardLostCommits starts the history that a forced recovery continues from r.log.
func (r *observedReplica) discardLostCommits() {
	if !r.mayHaveLostData {
		r.reportRaftViolation("forced recovery", "no quorum was destroyed")
	}
	h := r.history
	h.forcedTerm = max(h.forcedTerm, r.log[len(r.log)-1].Term)
	for _, entry := range r.log {
		if entry.Index < uint64(len(h.commits)) && h.commits[entry.Index].entryTerm != entry.Term {
			h.commits = h.commits[:entry.Index]
		}
	}
}

// checkElectionSafety requires that a term has at most one leader.
func (r *observedReplica) checkElectionSafety() {
	if !r.current.IsLeader {
		return
	}
	if other := r.history.leadersByTerm[r.current.Term]; other != nil && other != r {
		r.reportRaftViolation("election safety", "%s has led the same term", other.name)
	}
	r.history.leadersByTerm[r.current.Term] = r
}

// checkPendingChanges requires that a log has at most one membership change that is not committed, and a leader's
// at most one that is not applied. The quorums of configurations that are two changes apart need not overlap.
func (r *observedReplica) checkPendingChanges() {
	isChange := func(entry multiraft.ObservedEntry) bool { return entry.Effect == multiraft.ChangesMembers }
	settledIndex := r.current.Commit
	if r.current.IsLeader {
		settledIndex = r.current.Applied.Index
	}
	pending := r.getLogAfter(settledIndex)
	if first := slices.IndexFunc(pending, isChange); first >= 0 && slices.ContainsFunc(pending[first+1:], isChange) {
		r.reportRaftViolation("single membership change", "two changes follow index %d", settledIndex)
	}
}

// checkCommits requires that all replicas commit, and thus apply, the same entry at each index.
func (r *observedReplica) checkCommits() {
	h := r.history
	for index := r.previous.Commit; index <= r.current.Commit; index++ {
		for index >= uint64(len(h.commits)) {
			h.commits = append(h.commits, commit{})
		}
		term := r.log[index-r.log[0].Index].Term
		if known := h.commits[index].entryTerm; known == 0 {
			h.commits[index] = commit{term, r.current.Term}
		} else if known != term {
			r.reportRaftViolation("state machine safety", "index %d is committed with terms %d and %d",
				index, known, term)
		}
	}
}

// checkLeaderCompleteness requires that a leader has each entry that was committed in its term or before.
// checkCommits covers those up to its own commit index.
func (r *observedReplica) checkLeaderCompleteness() {
	if !r.current.IsLeader {
		return
	}
	for index := r.current.Commit + 1; index < uint64(len(r.history.commits)); index++ {
		known, rest := r.history.commits[index], r.getLogAfter(index-1)
		isRequired := known.entryTerm != 0 && known.reporterTerm <= r.current.Term
		if isRequired && (len(rest) == 0 || rest[0].Term != known.entryTerm) {
			r.reportRaftViolation("leader completeness", "the leader lacks index %d of term %d", index, known.entryTerm)
		}
	}
}

// checkAppliedState requires that replicas have the same rows at the same position.
func (r *observedReplica) checkAppliedState() {
	applied := r.current.Applied
	if applied == r.previous.Applied || applied.Index%checksumInterval != 0 {
		return
	}
	checksum, ok := r.current.ComputeChecksum()
	if !ok {
		return
	}
	if known, isKnown := r.history.checksums[applied]; isKnown && known != checksum {
		r.reportRaftViolation("state machine safety", "replicas have different rows at %+v", applied)
	}
	r.history.checksums[applied] = checksum
}
