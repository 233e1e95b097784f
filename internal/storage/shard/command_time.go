package shard

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxOrderingLead is how far a time may exceed the latest time, and still be continued. A later one is from a
	// majority of wrong clocks.
	maxOrderingLead = 2 * maxFreshReportAge
	// orderingStepInterval makes an ordering time that is ahead advance at no more than half the speed of the clocks.
	orderingStepInterval = 2 * time.Millisecond
)

// OrderingTime is the likely time (clock.go) of the command. It follows the order of the log, unless most clocks were
// set back. It can be too early, so no age may start at it.
func (t *Transaction) OrderingTime() core.Timestamp { return t.time - t.clockLead }

func (r *replica) setProposalTime(proposed *proposal) {
	estimate, last := r.advanceClock(), r.leadership.lastOrderingTime
	orderingTime, previous := estimate.likely, cmp.Or(last.time, r.state.OrderingTime)
	if last.time == 0 && !estimate.isPrecise() {
		orderingTime++ // It may be the time of another command, from which a restart has continued.
	}
	if orderingTime < previous && previous <= estimate.latest.Add(maxOrderingLead) {
		if orderingTime = previous; time.Since(last.takenAt) >= orderingStepInterval {
			orderingTime++
		}
	}
	r.leadership.lastOrderingTime, proposed.Time, proposed.IsOrdered = newTimeSample(orderingTime), orderingTime, true
	if estimate.latest > orderingTime.Add(clockTolerance) {
		proposed.Time, proposed.ClockLead = estimate.latest, estimate.latest-orderingTime
	}
}

// ReadQuorumTime returns a time that the clocks of a majority of the voters have reached, so that a wrong minority
// expires nothing early. It returns zero without their reports, and while Config.IsExpirySuspended.
func (l *Leader) ReadQuorumTime(ctx context.Context) (core.Timestamp, error) {
	now, err := l.replica.readEarliestTime(ctx)
	if isSuspended := l.replica.store.config.IsExpirySuspended; isSuspended != nil && isSuspended() {
		return 0, err
	}
	return now, err
}

func (r *replica) readEarliestTime(ctx context.Context) (core.Timestamp, error) {
	if !r.refreshClockReports(ctx) {
		return 0, fmt.Errorf("%w: no majority of shard %s has reported its time", core.ErrUnavailable, r.id)
	}
	return callReplica(ctx, r, func() core.Timestamp {
		if r.leadership == nil {
			return 0
		}
		estimate := r.advanceClock()
		if !estimate.hasQuorum { // The process was paused, or the reports were slow.
			return 0
		}
		return estimate.earliest
	})
}

// attachEstimate gives the router the time of a namespace leader.
func (r *replica) attachEstimate(reply *response) {
	if r.machine.Kind == Namespace && reply.Results != nil {
		estimate := r.estimateTime()
		reply.LikelyTime, reply.LatestTime = estimate.likely, estimate.latest
	}
}

// leaderEstimate has the times in the answer of a namespace leader.
type leaderEstimate struct{ likely, latest timeSample }

// recordEstimate keeps the times of received, whose request was sent at sentAt.
func (r *Router) recordEstimate(received *response, sentAt time.Time) {
	if received.LatestTime == 0 {
		return
	}
	likely := newTimeSample(received.LikelyTime)
	if previous := r.estimate.Load(); previous != nil {
		// A pause can have delayed the answer by up to the whole call. The previous estimate shows by how much.
		likely.time = min(max(likely.time, previous.likely.extrapolateTime()), likely.time.Add(time.Since(sentAt)))
	}
	r.estimate.Store(&leaderEstimate{likely: likely, latest: timeSample{time: received.LatestTime, takenAt: sentAt}})
}

// EstimateTime returns the likely time, and a time that a majority of the clocks has not passed. Both advance by the
// monotonic clock from the last answer of any namespace leader, and are zero before the first.
func (r *Router) EstimateTime() (likely, latest core.Timestamp) {
	estimate := r.estimate.Load()
	if estimate == nil {
		return 0, 0
	}
	return estimate.likely.extrapolateTime(), estimate.latest.extrapolateTime()
}
