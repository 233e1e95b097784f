package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard without requests becomes idle: its replicas receive only every idleTickDivisor-th tick,
// so heartbeats and election timeouts slow down together. Any request restores the normal rate.
const (
	idleTickDivisor = 30
	// maxIdlePeriod is the longest interval between two ticks of a replica, in rounds of idleTickDivisor ticks.
	maxIdlePeriod = 10
	// maxTicksToIdle is how long a shard stays active after a burst of requests, and eventTicksToIdle
	// after an election, a change of its replicas or a wake-up, which can affect all shards at once.
	maxTicksToIdle   = 20
	eventTicksToIdle = 3
	// stalledDiskTicks is how long a log write may take before a leader hands over.
	stalledDiskTicks = 10
)

// runTicker ticks all replicas at once, so that their heartbeats share writes to the network.
// The fast ticker stops while every replica is idle, because each wake-up of the process costs CPU.
func (s *Store) runTicker() {
	idleInterval := idleTickDivisor * s.config.TickInterval
	activeTicker, idleTimer := time.NewTicker(s.config.TickInterval), time.NewTimer(core.ComputeTickDelay(idleInterval))
	defer activeTicker.Stop()
	defer idleTimer.Stop()
	for hasActive, idleRound := true, 0; ; {
		select {
		case <-activeTicker.C:
			if hasActive = s.tickActiveReplicas(); !hasActive {
				activeTicker.Stop()
			}
		case <-idleTimer.C:
			idleTimer.Reset(core.ComputeTickDelay(idleInterval))
			idleRound++
			s.tickIdleReplicas(idleRound)
		case <-s.activated:
			if !hasActive {
				hasActive = true
				activeTicker.Reset(s.config.TickInterval)
			}
		case <-s.group.Context().Done():
			return
		}
	}
}

// tickActiveReplicas reports whether there are any.
func (s *Store) tickActiveReplicas() (hasAny bool) {
	for _, r := range s.listReplicas() {
		if !r.isIdle.Load() {
			hasAny = true
			r.enqueueTick()
		}
	}
	return hasAny
}

// tickIdleReplicas skips rounds for healthy shards, so that a node sends the heartbeats of about one shard
// for each round, however many it leads. A follower assumes that its leader has the longest period.
func (s *Store) tickIdleReplicas(round int) {
	replicas := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool { return !r.isIdle.Load() })
	s.wakeAfterClockStep(replicas)
	leaderCount := 0
	for _, r := range replicas {
		if r.view.Load().isLeader {
			leaderCount++
		}
	}
	for _, r := range replicas {
		period := maxIdlePeriod
		if current := r.view.Load(); !s.canSkipIdleRounds(current) {
			period = 1
		} else if current.isLeader {
			period = min(max(leaderCount, 1), maxIdlePeriod)
		}
		if round%period == 0 {
			r.enqueueTick()
		}
	}
}

// canSkipIdleRounds reports whether control watches the nodes that a replica depends on, and finds them alive.
func (s *Store) canSkipIdleRounds(current *view) bool {
	descriptor := &current.state.Descriptor
	switch {
	case descriptor.Kind == shard.Control, current.isRecovering, current.leader == 0:
		return false
	case !current.isLeader:
		return s.isAlive(current.leader)
	}
	return !slices.ContainsFunc(descriptor.Replicas, func(member shard.Replica) bool { return !s.isAlive(member.Node) })
}

func (s *Store) isAlive(node core.NodeID) bool {
	member, _ := s.config.Members.GetMember(node)
	return member.Liveness == core.Alive
}

func (r *replica) enqueueTick() { r.updateInbox(func(queued *inbox) { queued.hasTick = true }) }

func (r *replica) handleTick() {
	descriptor := &r.state.Descriptor
	if owner := r.store.findOwner(descriptor); r.state.IsSupersededBy(&owner) {
		r.cancel()
		r.store.group.Go(func() { r.store.removeSuperseded(r, owner) })
		return
	}
	r.tickCount++
	// After a shorter pause, commands may still carry the logged epoch, and an empty filter would cost each a read.
	if r.isIdle.Load() && r.store.endpoint.Epochs().Now() > r.state.LoggedEpoch+fsm.MaxFilteredPartitions {
		r.table.ClearCaches(&r.state)
	}
	r.startHandshake()
	if r.recovery.phase == awaitingReports {
		return
	}
	switch {
	case r.leadership != nil:
		r.inspectFollowers()
	case r.leaderID != 0 && r.isIdle.Load():
		// The election timeout of an idle shard is far longer than control takes to suspect a node.
		if !r.store.isAlive(r.findNode(r.leaderID)) {
			r.wakeGroup()
		}
	case r.leaderID != 0:
		r.checkMissedHeartbeats()
	case r.tickCount%leaderlessSurveyTicks == 0:
		r.startLeaderlessSurvey()
	}
	if r.needsSnapshot && r.leaderID == 0 {
		// The replica may be unable to campaign, and have the only log that could win.
		r.broadcastSignal(signalNeedSnapshot)
	}
	wasLeader := r.raft.BasicStatus().RaftState == raft.StateLeader
	r.raft.Tick()
	r.repeatPreVote()
	if wasLeader && r.raft.BasicStatus().RaftState != raft.StateLeader {
		r.campaignEagerly() // the leader has lost its quorum, and the followers find the pre-vote when they return
	}
}

func (r *replica) isResponsive(id shard.ReplicaID) bool {
	return r.tickCount < r.getPeer(id).responsiveUntilTick
}

// inspectFollowers updates what the leader derives from its followers' progress.
func (r *replica) inspectFollowers() {
	// r.last lacks the entries that were proposed in this iteration.
	isSettled := r.state.Applied == r.last && len(r.leadership.proposed)+len(r.leadership.readRounds) == 0 &&
		r.raft.BasicStatus().LeadTransferee == 0
	r.replicatedIndex = r.last.Index
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		if progress.Match < r.last.Index {
			// If a full window of appends was lost, only an empty one gets the rejection that restarts them.
			r.getPeer(shard.ReplicaID(id)).appendEnd = shard.Position{}
			isSettled = isSettled && !r.store.isAlive(r.findNode(shard.ReplicaID(id)))
		}
	})
	if isSettled {
		r.ticksToIdle = max(r.ticksToIdle-1, 0)
	}
	r.setIdle(isSettled && r.ticksToIdle == 0)
	// A replica that needs a snapshot can serve nothing. It leads only to hand over its log, which
	// may be the only one long enough to win an election.
	if r.store.isDraining.Load() || r.needsSnapshot {
		r.transferLeadership(0)
	} else if r.store.writer.isStalled(stalledDiskTicks * r.store.config.TickInterval) {
		durableIndex, _ := r.storage.LastIndex()
		r.transferLeadership(durableIndex + 1)
	}
}

// transferLeadership hands over to the responsive voter with the longest log, if that reaches minIndex.
// It prefers a member that is alive, because one that has announced its stop responds and refuses to lead.
func (r *replica) transferLeadership(minIndex uint64) {
	isAlive := func(id shard.ReplicaID) bool {
		member, _ := r.store.config.Members.GetMember(r.findNode(id))
		return r.isResponsive(id) && member.Liveness == core.Alive
	}
	r.markActive()
	successor := cmp.Or(r.findSuccessor(minIndex, isAlive), r.findSuccessor(minIndex, r.isResponsive))
	if successor != 0 {
		r.raft.TransferLeader(successor)
	}
}

func (r *replica) findSuccessor(minIndex uint64, isEligible func(shard.ReplicaID) bool) (successor uint64) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if shard.ReplicaID(id) != r.state.Self && !progress.IsLearner && isEligible(shard.ReplicaID(id)) &&
			progress.Match >= minIndex {
			successor, minIndex = id, progress.Match+1
		}
	})
	return successor
}

func (r *replica) markActive() {
	r.ticksToIdle = max(r.ticksToIdle, eventTicksToIdle)
	r.setIdle(false)
}

// markRequested keeps the shard active for one more tick. In a large cluster most shards get a request every
// few seconds, and each then causes one round of heartbeats instead of maxTicksToIdle.
func (r *replica) markRequested() {
	r.ticksToIdle = min(r.ticksToIdle+1, maxTicksToIdle)
	r.setIdle(false)
}

func (r *replica) setIdle(isIdle bool) {
	if wasIdle := r.isIdle.Swap(isIdle); wasIdle && !isIdle {
		core.Notify(r.store.activated)
	}
}

// trackActivity makes a follower idle when its leader is, and wakes any replica on other traffic.
func (r *replica) trackActivity(received *message) {
	switch {
	case received.getType() == raftpb.MsgHeartbeatResp:
	case received.getType() == raftpb.MsgAppResp:
		r.setIdle(false)
	case received.isFromLeader() && received.IsIdle && received.From == r.leaderID:
		r.isIdle.Store(true)
	default:
		r.markActive()
	}
}

// enqueueWake is called when a router looks for the leader here, which suggests that it failed.
func (r *replica) enqueueWake() {
	if r.isIdle.Load() {
		r.updateInbox(func(queued *inbox) { queued.hasWake = true })
	}
}

func (r *replica) wakeGroup() {
	r.markActive()
	r.broadcastSignal(signalWake)
}
