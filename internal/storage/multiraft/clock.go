package multiraft

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// No decision and no stored time depends on one wall clock. A leader derives three times from those of the voters:
//
//   - earliest has been reached by a majority. Everything expires by it.
//   - latest has not been passed by a majority. Every age starts at it.
//   - likely is between them, and orders the commands (command_time.go).
//
// If most clocks are correct, the true time is between earliest and latest. They differ only if the voters that
// answer disagree and the others are silent. The wall clocks then cannot tell who is right, so likely continues by the
// monotonic clock from their last agreement. Each message carries it, so that it survives a change of the leader.

const (
	// clockTolerance is the difference up to which two clocks agree, apart from the delay of messages.
	clockTolerance = 100 * time.Millisecond
	// maxFreshReportAge is how long a report counts if any clocks disagree. Its sender may have been stepped since.
	maxFreshReportAge = time.Second
	// maxReportTicks is twice the longest interval between the heartbeats of an idle shard that is not quiet.
	maxReportTicks     = 2 * maxIdlePeriod * idleTickDivisor
	reportPollInterval = 2 * time.Millisecond
)

func computeDistance(a, b core.Timestamp) time.Duration { return a.Time().Sub(b.Time()).Abs() }

// clockReport is the time in a peer's last message.
type clockReport struct {
	shard.TimeSample
	// echoedTime is message.EchoedTime. The peer has read its clock after the local one had that value.
	echoedTime core.Timestamp
}

// shardClock is what a replica knows of the time. Any goroutine may use it.
type shardClock struct {
	mu      sync.Mutex
	reports map[shard.ReplicaID]clockReport
	// likely is zero until the replica has computed or received it.
	likely shard.TimeSample
}

// timeEstimate has the three times that the comment of this file defines.
type timeEstimate struct {
	earliest, likely, latest core.Timestamp
	// isUnanimous means that a majority has reported, and that no report or earlier estimate contradicts the local clock.
	isUnanimous bool
	// hasQuorum means that the estimate is based on the reports of a majority.
	hasQuorum bool
}

func (e timeEstimate) isPrecise() bool { return e.latest <= e.earliest.Add(clockTolerance) }

// attachTimes sets the times of a message for a peer.
func (r *replica) attachTimes(sent *message) {
	sent.Time, sent.ShardTime = core.NewTimestamp(r.store.config.Clock()), r.getLikelyTime()
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	sent.EchoedTime = r.clock.reports[sent.To].Time
}

// recordTimes lets only a leader lower the likely time. A candidate takes the highest one of its voters.
func (r *replica) recordTimes(received *message) {
	if r.leadership == nil && (received.isFromLeader() || received.ShardTime > r.getLikelyTime()) {
		r.setLikelyTime(received.ShardTime)
	}
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if r.clock.reports == nil {
		r.clock.reports = map[shard.ReplicaID]clockReport{}
	}
	r.clock.reports[received.From] = clockReport{shard.NewTimeSample(received.Time), received.EchoedTime}
}

// getLikelyTime falls back to the time of the last applied command.
func (r *replica) getLikelyTime() core.Timestamp {
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	if r.clock.likely.Time != 0 {
		return r.clock.likely.ExtrapolateTime()
	}
	if current := r.view.Load(); current != nil {
		return current.state.OrderingTime
	}
	return 0
}

func (r *replica) setLikelyTime(likely core.Timestamp) {
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	r.clock.likely = shard.NewTimeSample(likely)
}

// clockRange bounds what the clock of a voter shows now, unless that was stepped after its report.
type clockRange struct {
	voter            shard.ReplicaID
	minTime, maxTime core.Timestamp
	isFresh          bool
}

func (c clockRange) agreesWith(now core.Timestamp) bool {
	return c.minTime.Add(-clockTolerance) <= now && now <= c.maxTime.Add(clockTolerance)
}

// appendClockRanges adds the range of each voter that has reported. now is the time of the local clock.
func (r *replica) appendClockRanges(ranges []clockRange, current *fsm.State, now core.Timestamp) []clockRange {
	maxReportAge := maxReportTicks * r.store.config.TickInterval * time.Duration(r.getQuietDivisor())
	r.clock.mu.Lock()
	defer r.clock.mu.Unlock()
	for _, member := range current.Descriptor.Replicas {
		switch report, isKnown := r.clock.reports[member.ID]; {
		case member.IsLearner:
		case member.ID == current.Self:
			ranges = append(ranges, clockRange{voter: member.ID, minTime: now, maxTime: now, isFresh: true})
		case isKnown && report.echoedTime != 0 && time.Since(report.TakenAt) < maxReportAge:
			// The time since the echo includes the delay of both messages, and any step of the local clock.
			minTime := report.ExtrapolateTime()
			ranges = append(ranges, clockRange{
				voter: member.ID, minTime: minTime, maxTime: max(minTime, report.Time+now-report.echoedTime),
				isFresh: max(time.Since(report.TakenAt), computeDistance(now, report.echoedTime)) < maxFreshReportAge,
			})
		}
	}
	return ranges
}

// estimateTime is for a leader. It uses the reports that have arrived, and changes nothing.
func (r *replica) estimateTime() timeEstimate {
	current := &r.view.Load().state
	now, likely := core.NewTimestamp(r.store.config.Clock()), r.getLikelyTime()
	ranges := r.appendClockRanges(make([]clockRange, 0, 8), current, now)
	voterCount := current.Descriptor.CountVoters()
	minTime, maxTime, isUnanimous := now, now, computeDistance(now, likely) <= clockTolerance
	for _, known := range ranges {
		minTime, maxTime = min(minTime, known.minTime), max(maxTime, known.maxTime)
		isUnanimous = isUnanimous && known.agreesWith(now)
	}
	if len(ranges) <= voterCount/2 { // After a long pause, only the likely time can contradict the local clock.
		minTime, maxTime, isUnanimous = min(minTime, cmp.Or(likely, now)), max(maxTime, likely), false
	}
	if !isUnanimous {
		ranges = slices.DeleteFunc(ranges, func(known clockRange) bool { return !known.isFresh })
	}
	estimate := timeEstimate{
		earliest: now, likely: now, latest: now, isUnanimous: isUnanimous, hasQuorum: len(ranges) > voterCount/2,
	}
	agreeingCount := 0
	for _, known := range ranges {
		if known.agreesWith(now) {
			agreeingCount++
		}
	}
	if agreeingCount > voterCount/2 {
		return estimate
	}
	for len(ranges) < max(voterCount, 1) { // A silent voter may agree with any clock.
		ranges = append(ranges, clockRange{minTime: minTime, maxTime: maxTime})
	}
	slices.SortFunc(ranges, func(a, b clockRange) int { return cmp.Compare(b.minTime, a.minTime) })
	estimate.earliest = max(ranges[voterCount/2].minTime, 0)
	slices.SortFunc(ranges, func(a, b clockRange) int { return cmp.Compare(a.maxTime, b.maxTime) })
	estimate.latest = max(ranges[voterCount/2].maxTime, estimate.earliest)
	estimate.likely = min(max(likely, estimate.earliest), estimate.latest)
	return estimate
}

// refreshClockReports asks the voters for their times, if any clocks disagree and their reports are not fresh. It
// returns false if the replica does not lead.
func (r *replica) refreshClockReports(ctx context.Context) bool {
	// A new leader also needs the ordering time of its predecessor's last command.
	current, estimate := r.view.Load(), r.estimateTime()
	if estimate.isUnanimous {
		return true
	}
	if (!estimate.hasQuorum || current.state.Applied.Term != current.term) && !r.runSubmission(ctx, &submission{}) {
		return false
	}
	// The first majority to answer may include a wrong clock.
	r.store.deferred.flushSender(r)
	for start := time.Now(); r.needsFurtherReport() && time.Since(start) < r.store.config.TickInterval; {
		if !core.Sleep(ctx, reportPollInterval) {
			return false
		}
	}
	return true
}

// needsFurtherReport reports whether the estimate is imprecise, and a voter that is alive has no fresh report.
func (r *replica) needsFurtherReport() bool {
	current := &r.view.Load().state
	ranges := r.appendClockRanges(nil, current, core.NewTimestamp(r.store.config.Clock()))
	return slices.ContainsFunc(current.Descriptor.Replicas, func(member shard.Replica) bool {
		isFresh := func(known clockRange) bool { return known.voter == member.ID && known.isFresh }
		return !member.IsLearner && r.store.isAlive(member.Node) && !slices.ContainsFunc(ranges, isFresh)
	}) && !r.estimateTime().isPrecise()
}

// advanceClock is estimateTime after refreshClockReports. It makes the likely time continue from the result.
func (r *replica) advanceClock() timeEstimate {
	estimate := r.estimateTime()
	if !estimate.isPrecise() {
		// After a restart, each shard has only the time of its own last command. Their files are ranked together.
		estimate.likely = estimate.earliest
		for _, other := range r.store.listReplicas() {
			for _, reached := range []core.Timestamp{other.getLikelyTime(), other.view.Load().state.OrderingTime} {
				if reached <= estimate.latest.Add(maxOrderingLead) {
					estimate.likely = max(estimate.likely, min(reached, estimate.latest))
				}
			}
		}
	}
	if estimate.likely != r.getLikelyTime() { // Each new sample loses a fraction of a millisecond.
		r.setLikelyTime(estimate.likely)
	}
	return estimate
}

// wakeAfterClockStep makes the idle replicas report their time, if the local clock was stepped since the last call.
func (s *Store) wakeAfterClockStep(idleReplicas []*replica) {
	previous := s.lastClockSample
	s.lastClockSample = shard.NewTimeSample(core.NewTimestamp(s.config.Clock()))
	if previous.Time != 0 && computeDistance(previous.ExtrapolateTime(), s.lastClockSample.Time) > maxFreshReportAge {
		for _, r := range idleReplicas {
			r.enqueueWake()
		}
	}
}
