package multiraft

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file replaces a silent leader before the election timeout. A router that misses a reply tells a
// follower, which tells the others if its ping is late too. Each checks the leader's node itself (rpc.SilenceDetector), and
// campaigns if it is silent. Raft ignores a pre-vote while it follows a leader, so the election needs a
// majority with that verdict. This file only makes Raft forget its leader, campaign and miss messages,
// which is safe at any time.

const (
	// silentTicksToCheck is the number of ticks without a message after which a follower suspects its leader.
	silentTicksToCheck = 2
	splitVoteTimeout   = 30 * time.Millisecond
)

// failover is a follower's part in the replacement of a silent leader.
type failover struct {
	isChecking bool
	// isYielding means that a better candidate has asked for a pre-vote since this replica last campaigned.
	isYielding bool
	// cause is empty unless the replica has campaigned before its timeout, and has not known a leader since.
	cause electionCause
}

// electionCause is the reason for which a replica has campaigned.
type electionCause string

const (
	causeTimeout       electionCause = "timeout"
	causeSilentLeader  electionCause = "silent_leader"
	causeBlockedLeader electionCause = "blocked_leader"
	causeLostQuorum    electionCause = "lost_quorum"
	causeHandover      electionCause = "handover"
	causeNewShard      electionCause = "new_shard"
	causeRestart       electionCause = "restarted_voter"
)

// reportElection follows each change of the replica's role or leader.
func (r *replica) reportElection() {
	if r.leadership != nil {
		cause := string(cmp.Or(r.failover.cause, causeTimeout))
		counters.Elections.WithLabelValues(cause).Inc()
		r.logger.Info("elected leader", "term", r.hardState.Term, "cause", cause)
	}
	if r.leaderID != 0 {
		r.failover.cause = ""
	}
}

// awaitSuccessor has the followers check their leader. It returns once another node than suspect leads, or after successorTimeout.
// isOnlyLate means that the router's connection has not failed. In a slow cluster, a recent frame then replaces the check.
func (r *replica) awaitSuccessor(ctx context.Context, suspect core.NodeID, isOnlyLate bool) {
	current := r.view.Load()
	isAlive := isOnlyLate && r.store.endpoint.Silence().HasRecentFrame(current.leader)
	if !current.isLeader && !isAlive { // The router may have tried a failed follower after the leader.
		r.postFunction(func() { r.startLeaderCheck(true) })
	}
	timeout := time.After(routing.SuccessorTimeout)
	for ; !current.isLeader && (current.leader == suspect || current.leader == 0); current = r.view.Load() {
		select {
		case <-current.replaced:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		case <-r.ctx.Done():
			return
		}
	}
}

// checkMissedHeartbeats covers a leader that fails while no router calls it.
func (r *replica) checkMissedHeartbeats() {
	lastMessageTick := r.getPeer(r.leaderID).responsiveUntilTick - electionTicks
	if r.tickCount >= lastMessageTick+silentTicksToCheck && !r.isIdle.Load() {
		r.broadcastSignal(signalWake) // The leader may be idle, and out of reach of whatever woke this replica.
		r.startLeaderCheck(false)
	}
}

// startLeaderCheck does nothing while the follower runs another check. With isShared, the other followers check too,
// unless the leader's node answers in time. That time is zero in a fast cluster, and grows with the latency of calls,
// because a tenth of those can be late in a busy one.
func (r *replica) startLeaderCheck(isShared bool) {
	if r.leaderID == 0 || r.leadership != nil || r.failover.isChecking {
		return
	}
	r.failover.isChecking = true
	silence, node := r.store.endpoint.Silence(), r.findNode(r.leaderID)
	shareCheck := func() {
		if isShared {
			r.broadcastSignal(signalCheckLeader)
		}
	}
	r.store.group.Go(func() {
		timer := time.AfterFunc(silence.GetExcessDelay()/2, shareCheck)
		if isSilent := silence.CheckSilence(r.ctx, node); timer.Stop() && isSilent {
			shareCheck()
		}
		r.postFunction(func() {
			r.failover.isChecking = false
			if r.findNode(r.leaderID) == node && silence.IsSilent(node) {
				coverage.Mark("follower abandoned a silent leader")
				r.abandonLeader(causeSilentLeader)
			}
		})
	})
}

func (r *replica) abandonLeader(cause electionCause) {
	// A replica that cannot campaign must still vote.
	r.stepAll([]*raftpb.Message{{Type: raftpb.MsgForgetLeader.Enum()}})
	r.campaignEagerly(cause)
}

// resignBlockedLeader runs outside the goroutine of the replica. Its node answers pings, so the followers cannot notice.
func (r *replica) resignBlockedLeader() {
	if r.store.endpoint.Versions().IsActive(core.Version5) {
		r.broadcastSignal(signalResign)
	} else {
		r.broadcastSignal(signalWake) // An election timeout follows.
	}
}

// forgetResignedLeader lets a follower grant a pre-vote of its own leader, which has therefore stepped down.
func (r *replica) forgetResignedLeader(received *message) {
	if received.getType() == raftpb.MsgPreVote && received.From == r.leaderID && received.Term > r.hardState.Term {
		r.stepAll([]*raftpb.Message{{Type: raftpb.MsgForgetLeader.Enum()}})
	}
}

// campaignEagerly repeats its pre-vote on every tick, because the other replicas may not exist yet,
// or not yet have abandoned the leader.
func (r *replica) campaignEagerly(cause electionCause) {
	r.eagerUntilTick, r.failover.cause = r.tickCount+electionTicks, cause
	if r.canLead() {
		r.startPreVote()
	}
}

// repeatPreVote runs on every tick. A yielding replica skips one, so that the other has a whole interval.
func (r *replica) repeatPreVote() {
	if r.isEagerPreCandidate() && !r.failover.isYielding {
		r.startPreVote()
	}
	r.failover.isYielding = false
}

func (r *replica) startPreVote() {
	r.failover.isYielding = false
	_ = r.raft.Campaign()
}

func (r *replica) isEagerPreCandidate() bool {
	return r.tickCount <= r.eagerUntilTick && r.raft.BasicStatus().RaftState == raft.StatePreCandidate
}

// arbitratePreVote reports whether Raft may see received. Followers abandon a leader at the same moment, and
// would split the vote. Only the one with the highest rank therefore continues.
func (r *replica) arbitratePreVote(received *message) bool {
	isRequest := received.getType() == raftpb.MsgPreVote && received.Term > r.hardState.Term
	isGrant := received.getType() == raftpb.MsgPreVoteResp && !received.Reject
	if !isRequest && !isGrant || !r.isEagerPreCandidate() || !r.canLead() {
		return true
	}
	if isGrant {
		return !r.failover.isYielding
	}
	if r.isOutrankedBy(received) {
		coverage.Mark("pre-candidate yielded to another candidate")
		r.failover.isYielding = true
		return true
	}
	if !r.failover.isYielding {
		r.startPreVote() // the candidate ignored the last request if it still followed the leader
	}
	return false
}

// isOutrankedBy ranks candidates by their logs, and then by their IDs.
func (r *replica) isOutrankedBy(voteRequest *message) bool {
	candidateLast := shard.Position{Term: voteRequest.LogTerm, Index: voteRequest.Index}
	return cmp.Or(candidateLast.Compare(r.last), cmp.Compare(voteRequest.From, r.state.Self)) > 0
}

// resolveSplitVote has the higher ranked of two candidates in one term campaign again after splitVoteTimeout,
// unless the term has a leader by then. Raft would wait for another election timeout.
func (r *replica) resolveSplitVote(voteRequest *message) {
	isCandidate := func() bool {
		status := r.raft.BasicStatus()
		return status.RaftState == raft.StateCandidate && status.GetTerm() == voteRequest.Term
	}
	if !isCandidate() || r.isOutrankedBy(voteRequest) {
		return
	}
	time.AfterFunc(splitVoteTimeout, func() {
		r.postFunction(func() {
			if isCandidate() {
				coverage.Mark("split vote was repeated")
				r.campaignEagerly(r.failover.cause)
			}
		})
	})
}
