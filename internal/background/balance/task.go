package balance

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/ring"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	minPollDelay  = 5 * time.Millisecond
	actionTimeout = 10 * time.Second
	// transferTimeout is how long a handover gets before the leader plans again.
	transferTimeout = 2 * time.Second
	// minSlowTerm is how long a slow node leads a shard above its split rate. If the shard's own load makes each of its
	// leaders slow, none would otherwise last for the samples that a split needs.
	minSlowTerm = (minWindowCount + 2) * loadInterval
	// maxLagWait is how long a move waits for a lagging voter before it removes that one instead.
	maxLagWait = 10 * time.Second
)

// task balances one shard for one leadership term.
type task struct {
	Thresholds
	mirror     *control.Mirror
	leader     *multiraft.Leader
	balancer   *Balancer
	directives <-chan directive
	startedAt  time.Time
	// unpublished holds the newest entry that the directory lacks.
	unpublished chan control.DirectoryEntry

	resizer             resizePlanner
	retainedRows        retainedRowCounter
	measuredAt, checkAt time.Time
	// settledVersion is that of the last plan that had nothing to do.
	settledVersion planVersion
	// pendingMove is an optional action that is due at moveAt, and never before backoffEnd.
	pendingMove        action
	moveAt, backoffEnd time.Time
	backoff            time.Duration
	zoneMove           zoneMoveSchedule
	// generation is that of the descriptor, and changedAt the time at which it was first seen.
	generation uint64
	changedAt  time.Time
	// avoided is the node of the last stuck learner, until avoidedUntil.
	avoided      core.NodeID
	avoidedUntil time.Time
	// destination is planInput.destination.
	destination *ring.Start
	// lagStart is zero if all voters were current at the last step.
	lagStart time.Time
}

// planVersion identifies everything whose change can give a balanced shard something to do.
type planVersion struct {
	mirrorChanged    <-chan struct{}
	generation       uint64
	isBusy           bool
	allowsEvenVoters bool
}

// startMeasurement schedules the next check on a tick, at least half an interval from now.
func (t *task) startMeasurement() {
	delay := core.ComputeTickDelay(t.CheckInterval)
	if delay < t.CheckInterval/2 {
		delay += t.CheckInterval
	}
	t.measuredAt, t.checkAt, t.pendingMove = time.Now(), time.Now().Add(delay), action{}
}

func (t *task) runSteps(ctx context.Context) {
	for ctx.Err() == nil {
		_, membersChanged := t.mirror.ListMembers()
		select {
		case <-time.After(t.runStep(ctx)):
		case <-membersChanged:
		case received := <-t.directives:
			t.leader.LogFailure(ctx, "spread the load", t.executeDirective(ctx, received))
		case <-ctx.Done():
		}
	}
}

// runStep performs at most one action, and returns the delay until the next step.
func (t *task) runStep(ctx context.Context) time.Duration {
	if !time.Now().Before(t.checkAt) {
		t.leader.LogFailure(ctx, "split or merge", t.resizeShard(ctx))
	}
	summary, untilCheck := t.balancer.getSummary(), time.Until(t.checkAt)
	version := planVersion{
		summary.mirrorChanged, t.leader.GetStatus().Descriptor.Generation, t.resizer.isBusy, t.balancer.allowsEvenVoters(),
	}
	if version == t.settledVersion {
		return untilCheck
	}
	current, err := t.buildPlanInput(ctx, summary)
	pollDelay := min(max(time.Since(t.changedAt)/4, minPollDelay), time.Second)
	if err != nil {
		return pollDelay
	}
	next := current.planAction()
	if current.destination != t.destination {
		t.destination = nil // A new one counts only from its first step.
	}
	moveDelay := t.computeMoveDelay(current, next, len(summary.entries))
	switch {
	case next.operation == wait, next.operation == none && !current.mayRebalance:
		return pollDelay
	case next.operation == none:
		if current.avoided == 0 {
			t.settledVersion = version
		}
		return untilCheck
	case moveDelay > 0:
		return min(moveDelay, untilCheck)
	}
	t.pendingMove, t.destination = action{}, current.destination
	if next.operation == transferLeadership {
		switch {
		case next.isOptional && !current.isAway(current.members[current.leader]) && !t.balancer.mayHandOver(ctx, t.leader, next.node):
			return min(untilCheck, max(time.Since(t.startedAt), loadInterval))
		case current.members[current.leader].IsSlow && t.awaitsSplit():
			return pollDelay
		}
	}
	if err := t.executeAction(ctx, &current.descriptor, next); err != nil {
		t.leader.LogFailure(ctx, "change replicas", err)
		return pollDelay
	}
	if next.operation == removeReplica && current.isLearnerStuck {
		t.LearnerTimeout *= 2
		t.avoided, t.avoidedUntil = next.node, time.Now().Add(t.LearnerTimeout)
	}
	return 0
}

// computeMoveDelay returns the time until next is due. Each new target and each check draws a new
// delay. Moves that were planned for many targets would otherwise all go to the last that remains.
func (t *task) computeMoveDelay(current *planInput, next action, shardCount int) time.Duration {
	if current.isGrowing || current.isZoneMove(next) {
		return t.zoneMove.computeDelay(current.computeZoneMoveWindow(next, shardCount))
	}
	t.zoneMove = zoneMoveSchedule{}
	isNew := next != t.pendingMove
	if t.pendingMove = next; !next.isOptional {
		return 0
	}
	if next.operation == addLearner && current.isSurplus {
		t.moveAt = time.Now()
	} else if isNew {
		t.moveAt = time.Now().Add(rand.N(current.computeMoveWindow(next, shardCount)))
	}
	return max(time.Until(t.moveAt), time.Until(t.backoffEnd))
}

// buildPlanInput also queues the shard's entry for publication if the directory lacks it.
func (t *task) buildPlanInput(ctx context.Context, summary *mirrorSummary) (*planInput, error) {
	status := t.leader.GetStatus()
	if !status.IsLeader {
		return nil, context.Canceled
	}
	descriptor := status.Descriptor
	if descriptor.Generation != t.generation {
		t.generation, t.changedAt = descriptor.Generation, time.Now()
	}
	isPublished := t.publishEntry(control.DirectoryEntry{
		Descriptor: descriptor, Term: status.Term, Leader: status.Leader, IsBusy: t.resizer.isBusy,
	})
	observed := &planInput{
		descriptor: descriptor, leader: status.Leader, largeClusterHosts: t.LargeClusterHosts,
		members: summary.members, rings: summary.rings, destination: t.destination, isCurrent: map[core.NodeID]bool{},
		mayRebalance: (isPublished || t.destination != nil) && !status.IsFrozen, allowsEvenVoters: t.balancer.allowsEvenVoters(),
		isSurplus: summary.isSurplus[descriptor.ID], homeSite: summary.homes.findSite(&descriptor),
		isNewAndBusy: t.resizer.isBusy && status.Term == fsm.InitialPosition.Term+1 && t.backoff == 0 && t.destination == nil &&
			time.Since(t.startedAt) < minSlowTerm,
		isLearnerStuck: descriptor.CountVoters() < len(descriptor.Replicas) &&
			time.Since(t.changedAt) > t.LearnerTimeout,
	}
	if time.Now().Before(t.avoidedUntil) {
		observed.avoided = t.avoided
	}
	observed.replicaCounts, observed.leaderCounts = summary.countOtherShards(descriptor.ID)
	if summary.rings != nil {
		observed.competingCounts, observed.movingCounts = summary.countCompetingShards(descriptor.ID)
	}
	currentReplicas, err := t.leader.ListCurrentReplicas(ctx)
	for _, replica := range currentReplicas {
		observed.isCurrent[replica.Node] = true
	}
	isLagging := func(replica shard.Replica) bool { return !replica.IsLearner && !observed.isCurrent[replica.Node] }
	if !slices.ContainsFunc(descriptor.Replicas, isLagging) {
		t.lagStart = time.Time{}
	} else if t.lagStart.IsZero() {
		t.lagStart = time.Now()
	}
	observed.hasNewLag = time.Since(t.lagStart) < maxLagWait
	return observed, err
}

// publishEntry reports whether the directory already has entry, and queues it otherwise.
func (t *task) publishEntry(entry control.DirectoryEntry) bool {
	known := t.mirror.GetDirectoryEntry(entry.Descriptor.Kind, entry.Descriptor.Start)
	if isSameEntry(&known, &entry) {
		return true
	}
	select {
	case <-t.unpublished:
	default:
	}
	t.unpublished <- entry
	return false
}

func isSameEntry(a, b *control.DirectoryEntry) bool {
	return a.Descriptor.Generation == b.Descriptor.Generation && a.Leader == b.Leader && a.IsBusy == b.IsBusy
}

func (t *task) executeAction(ctx context.Context, descriptor *shard.Descriptor, next action) error {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	replica, _ := descriptor.FindReplica(next.node)
	switch next.operation {
	case addLearner:
		return t.leader.AddLearner(ctx, descriptor.Generation, next.node)
	case promoteLearner:
		return t.leader.PromoteLearner(ctx, descriptor.Generation, replica)
	case swapVoter:
		index := slices.IndexFunc(descriptor.Replicas, func(member shard.Replica) bool { return member.IsLearner })
		return t.leader.SwapVoter(ctx, descriptor.Generation, replica, descriptor.Replicas[index])
	case confirmVoters:
		return t.leader.ConfirmVoters(ctx, descriptor.Generation, replica)
	case removeReplica:
		return t.leader.RemoveReplica(ctx, descriptor.Generation, replica)
	default:
		t.leader.TransferLeadership(next.node)
		// A successful handover ends ctx. A failed one stalls writes, so the retries slow down.
		core.Sleep(ctx, transferTimeout)
		t.backoff = core.Backoff{Min: transferTimeout, Max: t.LearnerTimeout}.GetNextDelay(t.backoff)
		t.backoffEnd = time.Now().Add(t.backoff)
		return nil
	}
}

// executeDirective ignores a directive that a change of the shard has outdated.
func (t *task) executeDirective(ctx context.Context, received directive) error {
	t.resizer.isBusy = t.resizer.isBusy || received.isBusy
	switch status := t.leader.GetStatus(); {
	case status.IsFrozen || status.Descriptor.End != received.end:
	case t.isRelocating():
	case len(received.splitKeys) > 0:
		coverage.Mark("shard split by load")
		return t.splitShard(ctx, received.splitKeys)
	case received.growing.End != "":
		return t.stripeRange(ctx, received.growing)
	case received.successor != 0 && time.Now().After(t.backoffEnd):
		replicas, err := t.leader.ListCurrentReplicas(ctx)
		if !slices.ContainsFunc(replicas, func(replica shard.Replica) bool { return replica.Node == received.successor }) {
			return err
		}
		coverage.Mark("hot node handed over")
		return t.executeAction(ctx, &status.Descriptor, action{operation: transferLeadership, node: received.successor})
	}
	return nil
}

// isRelocating reports whether the leader moves all voters to a group that only it knows. A split or a handover would
// leave a shard that reverts those moves.
func (t *task) isRelocating() bool {
	return t.destination != nil && time.Since(t.changedAt) < maxLagWait
}

// splitShard takes keys in order, and splits from the right.
func (t *task) splitShard(ctx context.Context, keys []shard.Key) error {
	for _, key := range slices.Backward(keys) {
		if err := t.leader.Split(ctx, key); errors.Is(err, core.ErrPrecondition) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (t *task) stripeRange(ctx context.Context, keys shard.KeyRange) error {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	striped, err := namespace.NewClient(t.leader.Router()).StripeRange(ctx, keys)
	if errors.Is(err, core.ErrPrecondition) {
		return nil
	} else if err == nil {
		t.balancer.config.Logger.Info("striped a hot range of paths", "start", striped.Start, "end", striped.End)
	}
	return err
}

// awaitsSplit reports whether a slow leader postpones its handover.
func (t *task) awaitsSplit() bool {
	current := t.takeMeasurement()
	return time.Since(t.startedAt) < minSlowTerm && current.elapsed > 0 && t.resizer.computeRate(current) >= current.splitRate
}

// takeMeasurement covers the time since startMeasurement.
func (t *task) takeMeasurement() measurement {
	status, summary := t.leader.GetStatus(), t.balancer.getSummary()
	return measurement{
		descriptor: status.Descriptor, rowCount: status.Counters.Rows,
		operationCount: t.leader.CountOperations(), elapsed: time.Since(t.measuredAt),
		splitRate: t.computeSplitRate(summary.shardCounts[status.Descriptor.Kind], summary.hostCount),
	}
}

func (t *task) resizeShard(ctx context.Context) error {
	current := t.takeMeasurement()
	t.startMeasurement()
	if current.descriptor.Kind == shard.Control || t.leader.GetStatus().IsFrozen {
		return nil
	}
	current.rowCount = t.resizer.correctRowCount(current.rowCount, t.leader.HasMoreRows)
	planned, err := t.retainedRows.adjustResize(t.leader, &t.resizer, &current, t.resizer.planResize(current))
	if t.isRelocating() {
		return err
	}
	if planned = t.balancer.getSummary().homes.adjustResize(&current.descriptor, planned); planned.splitsAtMedian {
		// The refs of one content can exceed SplitRows. The few keys beside it must not split off and merge back.
		planned.splitKey, err = t.leader.FindMedianKey(t.resizer.getMergeRows())
	}
	switch {
	case err != nil:
	case planned.splitKey != "":
		err = t.leader.Split(ctx, planned.splitKey)
	case planned.mergesLeft:
		err = t.leader.MergeLeft(ctx)
	}
	if errors.Is(err, core.ErrPrecondition) {
		return nil // the shard changed after it was measured, or still holds recorded results
	}
	return err
}
