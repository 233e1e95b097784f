package multiraft

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file searches all states of a log with two membership changes, each followed by a command, for a committed entry
// that is lost once a replica has forgotten its whole log and computeBounds has accepted its reports.

// changeLog has changes[0] at index 1, changes[1] at index 3, and commands at 2 and 4. descriptors[n] follows n changes.
type changeLog struct {
	changes     []replicaChange
	descriptors []shard.Descriptor
	// configurations caches those of each descriptor.
	configurations [][][]shard.Replica
}

const (
	changeLogLength = 4
	// Replica n is on node n. No change names a replica from firstPlainID on.
	firstPlainID shard.ReplicaID = 4
)

// countChanges returns the number of changes among the first length entries.
func countChanges(length int) int { return (length + 1) / 2 }

// countMinApplied returns the changes that a replica with length entries has applied in any case: the second change
// arrives with the commit index of the first.
func countMinApplied(length int) int { return max(countChanges(length)-1, 0) }

// listChangeLogs returns the logs that start with voterCount confirmed voters and a learner.
func listChangeLogs(voterCount int) (logs []changeLog) {
	first := shard.Descriptor{ID: 1, IsConfirmed: true}
	for id := range shard.ReplicaID(voterCount + 1) {
		first.Replicas = append(first.Replicas, shard.Replica{ID: id + 1, Node: core.NodeID(id + 1), IsLearner: id == 0})
	}
	for _, firstChange := range listChanges(&first) {
		second := firstChange.computeResult(first)
		for _, secondChange := range listChanges(second) {
			third := secondChange.computeResult(*second)
			if min(second.CountVoters(), third.CountVoters()) < 2 {
				continue // One voter survives no lost disk.
			}
			logs = append(logs, changeLog{
				changes: []replicaChange{firstChange, secondChange}, descriptors: []shard.Descriptor{first, *second, *third},
				configurations: [][][]shard.Replica{first.ListConfigurations(), second.ListConfigurations(), third.ListConfigurations()},
			})
		}
	}
	return logs
}

// listChanges returns each promotion, confirmation, removal and swap of the replicas below firstPlainID.
func listChanges(d *shard.Descriptor) (changes []replicaChange) {
	for _, member := range d.Replicas {
		voter := shard.Replica{ID: member.ID, Node: member.Node}
		switch {
		case d.IsJoint() && member.ID == d.Outgoing:
			changes = append(changes, replicaChange{Replica: member, IsRemoval: true})
		case d.IsJoint() || member.ID >= firstPlainID:
		case member.IsLearner:
			changes = append(changes, replicaChange{Replica: voter})
			if _, exists := d.FindReplicaByID(firstPlainID - 1); exists {
				changes = append(changes, replicaChange{Replica: voter, Outgoing: firstPlainID - 1})
			}
		case leavesTwoVoters(d, voter):
			changes = append(changes, replicaChange{Replica: voter}, newDemotion(0, voter))
		default:
			changes = append(changes, replicaChange{Replica: voter}, replicaChange{Replica: voter, IsRemoval: true})
		}
	}
	for index := range changes {
		changes[index].Generation = d.Generation
		changes[index].Confirms = changes[index].keepsVoterCount(d)
	}
	return changes
}

// logState is how far each replica had come, by its ID, when self lost its log.
type logState struct {
	changeLog
	self    shard.ReplicaID
	commit  int
	lengths []int
}

func (s *logState) hasQuorum(changeCount int, isIncluded func(shard.ReplicaID) bool) bool {
	for _, voters := range s.configurations[changeCount] {
		includedCount := 0
		for _, voter := range voters {
			if isIncluded(voter.ID) {
				includedCount++
			}
		}
		if 2*includedCount <= len(voters) {
			return false
		}
	}
	return true
}

// isCommitted reports whether a leader can have committed index, in one step from any earlier commit index.
func (s *logState) isCommitted(index int) bool {
	for previous := index - 1; previous >= 0 && countChanges(previous) >= countMinApplied(index); previous-- {
		hasEntry := func(id shard.ReplicaID) bool { return s.lengths[id] >= index }
		if s.hasQuorum(countChanges(previous), hasEntry) && s.isCommitted(previous) {
			return true
		}
	}
	return index == 0
}

// canElectStaleLeader reports whether a replica without the last committed entry can win, if self requires that length.
func (s *logState) canElectStaleLeader(required int) bool {
	for length := required; length < s.commit; length++ {
		grantsVote := func(id shard.ReplicaID) bool { return id == s.self || s.lengths[id] <= length }
		for changeCount := countMinApplied(length); changeCount <= countChanges(length); changeCount++ {
			if slices.Contains(s.lengths[1:], length) && s.hasQuorum(changeCount, grantsVote) {
				return true
			}
		}
	}
	return false
}

// findLoss tries each set of reporters that lack the last committed entry, with each descriptor that self can know.
func (s *logState) findLoss(mutate func(*survey)) error {
	var lagging []core.NodeID
	for id := 1; id < len(s.lengths); id++ {
		if s.lengths[id] < s.commit {
			lagging = append(lagging, core.NodeID(id))
		}
	}
	for subset := range 1 << len(lagging) {
		reports, minChangeCount := map[core.NodeID]*report{}, 0
		for position, node := range lagging {
			if length := s.lengths[node]; subset>>position&1 == 1 {
				reports[node] = &report{
					Last: shard.Position{Index: uint64(length)}, Changes: s.changes[countMinApplied(length):countChanges(length)],
				}
				minChangeCount = max(minChangeCount, countMinApplied(length))
			}
		}
		for _, known := range s.descriptors[minChangeCount : countChanges(s.commit)+1] {
			collected := &survey{descriptor: known, reports: reports, wasConfirmed: known.IsConfirmed}
			mutate(collected)
			if computed := collected.computeBounds(s.self); computed.isProven && s.canElectStaleLeader(int(computed.required.Index)) {
				return fmt.Errorf("reporters %b of %v at generation %d lose a commit in %+v", subset, lagging, known.Generation, s)
			}
		}
	}
	return nil
}

// searchLengths completes s.lengths from id on. The plain replicas are interchangeable, so their lengths ascend.
func (s *logState) searchLengths(id shard.ReplicaID, mutate func(*survey)) error {
	if int(id) == len(s.lengths) {
		if s.lengths[s.self] == s.commit && s.isCommitted(s.commit) && s.canElectStaleLeader(0) {
			return s.findLoss(mutate)
		}
		return nil
	}
	minLength := 0
	if id == s.self {
		minLength = s.commit
	} else if id > firstPlainID {
		minLength = s.lengths[id-1]
	}
	for s.lengths[id] = minLength; s.lengths[id] <= s.commit; s.lengths[id]++ {
		if err := s.searchLengths(id+1, mutate); err != nil {
			return err
		}
	}
	return nil
}

func searchChangeLogs(voterCount int, mutate func(*survey)) error {
	lastID := shard.ReplicaID(voterCount + 1)
	for _, log := range listChangeLogs(voterCount) {
		for _, self := range []shard.ReplicaID{1, 2, 3, lastID} {
			for commit := 1; commit <= changeLogLength; commit++ {
				state := logState{changeLog: log, self: self, commit: commit, lengths: make([]int, lastID+1)}
				if err := state.searchLengths(1, mutate); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func TestReportsCoverTheCommitsAroundAChange(t *testing.T) {
	for voterCount := 3; voterCount <= 7; voterCount++ {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, searchChangeLogs(voterCount, func(*survey) {}))
		})
	}
}

func TestHalfOfTheReportsNeedsAConfirmationAndThePendingChanges(t *testing.T) {
	for _, voterCount := range []int{3, 5, 7} {
		require.Error(t, searchChangeLogs(voterCount, func(s *survey) { s.wasConfirmed = true }), voterCount)
	}
	for _, voterCount := range []int{4, 6} {
		require.Error(t, searchChangeLogs(voterCount, func(s *survey) {
			for _, received := range s.reports {
				received.Changes = nil
			}
		}), voterCount)
	}
}
