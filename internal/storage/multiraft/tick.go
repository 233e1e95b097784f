package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard is idle unless it has just had an election, a change of its replicas or a suspicion. Its replicas then receive
// at most every idleTickDivisor-th tick, so heartbeats and election timeouts slow down together. Requests leave it idle,
// because their callers notice a failed leader sooner than heartbeats would (failover.go). The leader only checks on
// each tick that its followers keep up, and ticks Raft while they do not.
const (
	idleTickDivisor = 30
	// maxIdlePeriod is the longest interval between two ticks of a replica, in rounds of idleTickDivisor ticks.
	maxIdlePeriod = 10
	// eventTicksToIdle is how long a shard stays active after its last event, once its followers keep up.
	eventTicksToIdle = 3
	// blockedLeaderTicks is the number of queued ticks at which the followers replace a leader.
	blockedLeaderTicks = electionTicks + 1
	// stalledDiskTicks is how long a log write may take before a leader hands over.
	stalledDiskTicks = 10
	// saturatedTicks replaces both on a saturated processor, for which the work waits several times.
	saturatedTicks = 30
	// The parameters of computeRepetitionDelay. Both delays are at most about 0.5 s.
	lateFollowerTicks, repetitionLatencyFactor = 5, 4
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

// tickActiveReplicas reports whether any replica is active or awaits its followers.
func (s *Store) tickActiveReplicas() (hasAny bool) {
	for _, r := range s.listReplicas() {
		isIdle := r.isIdle.Load()
		if isIdle && !r.awaitsFollowers.Load() {
			continue
		}
		hasAny = true
		var checkCount int
		r.updateInbox(func(queued *inbox) {
			queued.progressCheckCount++
			queued.hasTick, checkCount = queued.hasTick || !isIdle, queued.progressCheckCount
		})
		if checkCount >= blockedLeaderTicks && r.view.Load().isLeader &&
			(checkCount >= saturatedTicks || !s.config.IsProcessorSaturated()) {
			r.resignBlockedLeader()
		}
	}
	return hasAny
}

// tickIdleReplicas skips rounds for healthy shards, so that a node sends the heartbeats of about one shard
// for each round, however many it leads. A follower assumes that its leader has the longest period. See also quiet.go.
func (s *Store) tickIdleReplicas(round int) {
	replicas := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool { return !r.isIdle.Load() })
	s.wakeAfterClockStep(replicas)
	leaderCount := 0
	for _, r := range replicas {
		if r.view.Load().isLeader {
			leaderCount++
		}
	}
	s.setQuietDivisor(leaderCount)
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

// handleTick does only the replica's local work if isSkipped.
func (r *replica) handleTick(isSkipped bool) {
	descriptor := &r.state.Descriptor
	if owner := r.store.findOwner(descriptor); r.state.IsSupersededBy(&owner) {
		r.cancel()
		r.store.group.Go(func() { r.store.removeSuperseded(r, owner) })
		return
	}
	if !isSkipped {
		r.tickCount++
	}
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
	if isSkipped {
		return
	}
	wasLeader := r.raft.BasicStatus().RaftState == raft.StateLeader
	r.raft.Tick()
	r.repeatPreVote()
	if wasLeader && r.raft.BasicStatus().RaftState != raft.StateLeader {
		r.campaignEagerly(causeLostQuorum) // The followers find the pre-vote when they return.
	}
}

func (r *replica) isResponsive(id shard.ReplicaID) bool {
	return r.tickCount < r.getPeer(id).responsiveUntilTick
}

// progressMark is the last entry and the last read round that a leader has started.
type progressMark struct{ index, readSequence uint64 }

// hasCompleted reports whether the leader has released the reads and applied the entries up to mark.
func (r *replica) hasCompleted(mark progressMark) bool {
	rounds := r.leadership.readRounds
	return r.state.Applied.Index >= mark.index && (len(rounds) == 0 || rounds[0].sequence > mark.readSequence)
}

func (r *replica) mayBeRunning(id shard.ReplicaID) bool {
	return r.isResponsive(id) || r.store.isAlive(r.findNode(id))
}

// isOnTime reports whether all that the leader had started at its last check is complete, also on each follower that
// may be running.
func (r *replica) isOnTime() bool {
	isOnTime := r.hasCompleted(r.leadership.checkedMark)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := shard.ReplicaID(id); progress.Match < r.getPeer(follower).sentIndex {
			isOnTime = isOnTime && !r.mayBeRunning(follower)
		}
	})
	return isOnTime
}

// checkProgress replaces the tick of an idle leader. Raft needs ticks only to repeat messages and to notice the loss of
// its quorum.
func (r *replica) checkProgress() {
	switch {
	case r.leadership == nil:
		r.awaitsFollowers.Store(false)
	case r.isOnTime():
		r.inspectFollowers()
	case time.Since(r.leadership.checkedAt) < r.computeRepetitionDelay():
	default:
		coverage.Mark("idle leader ticked for a late follower")
		r.handleTick(false)
	}
}

// computeRepetitionDelay returns how long an idle leader waits for incomplete work before it ticks. A tick costs ten
// frames and repairs only lost messages, whereas most late ones wait for a processor.
func (r *replica) computeRepetitionDelay() time.Duration {
	if r.hasCompleted(r.leadership.checkedMark) { // No request waits for the late followers.
		return lateFollowerTicks * r.store.config.TickInterval
	}
	return repetitionLatencyFactor * r.store.endpoint.Silence().GetExcessDelay()
}

// inspectFollowers updates what the leader derives from its followers' progress.
func (r *replica) inspectFollowers() {
	l := r.leadership
	isOnTime := r.isOnTime() && r.raft.BasicStatus().LeadTransferee == 0
	l.checkedMark = progressMark{index: max(l.lastIndex, r.last.Index), readSequence: l.readSequence}
	l.checkedAt = time.Now()
	isSettled := r.hasCompleted(l.checkedMark)
	r.replicatedIndex = r.last.Index
	r.awaitsFollowers.Store(false) // A deferred append sets it again when it leaves, perhaps during this check.
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		follower := r.getPeer(shard.ReplicaID(id))
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		if progress.Match < follower.sentIndex || progress.State != tracker.StateReplicate {
			// If appends were lost, only an empty one may get the rejection that restarts them.
			follower.appendEnd = shard.Position{}
		}
		follower.sentIndex = r.findSentIndex(follower, l.checkedMark.index)
		isSettled = isSettled && (progress.Match >= follower.sentIndex || !r.mayBeRunning(shard.ReplicaID(id)))
	})
	if !isSettled {
		r.awaitFollowers()
	}
	if isOnTime {
		r.ticksToIdle = max(r.ticksToIdle-1, 0)
	}
	r.setIdle(r.ticksToIdle == 0)
	// A replica that needs a snapshot can serve nothing. It leads only to hand over its log, which
	// may be the only one long enough to win an election.
	if r.store.isDraining.Load() || r.needsSnapshot {
		r.transferLeadership(0)
	} else if r.store.isDiskStalled() {
		durableIndex, _ := r.storage.LastIndex()
		r.transferLeadership(durableIndex + 1)
	}
}

func (s *Store) isDiskStalled() bool {
	return s.writer.isStalled(stalledDiskTicks*s.config.TickInterval) &&
		(!s.config.IsProcessorSaturated() || s.writer.isStalled(saturatedTicks*s.config.TickInterval))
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

// trackSubmission wakes the shard for a split or a merge, whose followers must create or remove replicas.
func (r *replica) trackSubmission(submitted *submission) {
	r.awaitFollowers()
	if commands := submitted.operations; len(commands) > 0 &&
		(fsm.ChangesDescriptor(&commands[0]) || commands[0].Code == fsm.CodeFreeze) {
		r.markActive()
	}
}

// awaitFollowers starts the progress checks of a leader.
func (r *replica) awaitFollowers() {
	if !r.awaitsFollowers.Swap(true) {
		core.Notify(r.store.activated)
	}
}

func (r *replica) setIdle(isIdle bool) {
	if wasIdle := r.isIdle.Swap(isIdle); wasIdle && !isIdle {
		r.store.deferred.flushSender(r)
		core.Notify(r.store.activated)
	}
}

// trackActivity makes a follower idle when its leader is, and wakes any replica on other traffic.
func (r *replica) trackActivity(received *message) {
	switch {
	case received.getType() == raftpb.MsgHeartbeatResp:
	case received.getType() == raftpb.MsgAppResp:
		r.awaitFollowers() // The sender may have returned with a short log.
	case received.isFromLeader() && received.IsIdle && received.From == r.leaderID:
		r.isIdle.Store(true)
	default:
		r.markActive()
	}
}

// enqueueWake is called when a router sends operations to a follower, which suggests that the leader has failed.
func (r *replica) enqueueWake() {
	if r.isIdle.Load() {
		r.updateInbox(func(queued *inbox) { queued.hasWake = true })
	}
}

func (r *replica) wakeGroup() {
	r.markActive()
	r.broadcastSignal(signalWake)
}
