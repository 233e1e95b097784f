package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Raft tells a follower of a commit only through a leader. If the leader is lost just after it has
// removed a voter, the others hold that entry but still count the removed voter, which has deleted
// itself, and may lack a quorum permanently. A descriptor on any node proves the commit instead.

const leaderlessSurveyTicks = 5 * electionTicks

// startLeaderlessSurvey asks the members for a newer descriptor.
func (r *replica) startLeaderlessSurvey() {
	descriptor := r.state.Descriptor
	r.store.group.Go(func() {
		if newest := r.store.collectReports(r.ctx, descriptor, nil).descriptor; newest.ID == r.id {
			r.postFunction(func() { r.commitThrough(newest.Origin) })
		}
	})
}

// commitThrough commits the log up to an entry that is known to be committed, if the log has it.
func (r *replica) commitThrough(committed shard.Position) {
	term, err := r.storage.Term(committed.Index)
	if err == nil && term == committed.Term && committed.Index > r.hardState.Commit &&
		r.pendingWriteCount == 0 && r.leaderID == 0 {
		// A heartbeat without a sender advances the commit index and establishes no leader.
		r.stepAll([]*raftpb.Message{
			{Type: raftpb.MsgHeartbeat.Enum(), Term: new(r.hardState.Term), Commit: &committed.Index},
		})
	}
}
