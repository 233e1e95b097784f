package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxOrderingLead is how far a time may exceed the latest time, and still be continued. A later one is from a
	// majority of wrong clocks.
	maxOrderingLead = 2 * maxFreshReportAge
	// orderingStepInterval makes an ordering time that is ahead advance at no more than half the speed of the clocks.
	orderingStepInterval = 2 * time.Millisecond
)

func (r *replica) setProposalTime(proposed *fsm.Proposal) {
	estimate, last := r.advanceClock(), r.leadership.lastOrderingTime
	orderingTime, previous := estimate.likely, cmp.Or(last.Time, r.state.OrderingTime)
	if last.Time == 0 && !estimate.isPrecise() {
		orderingTime++ // It may be the time of another command, from which a restart has continued.
	}
	if orderingTime < previous && previous <= estimate.latest.Add(maxOrderingLead) {
		if orderingTime = previous; time.Since(last.TakenAt) >= orderingStepInterval {
			orderingTime++
		}
	}
	r.leadership.lastOrderingTime, proposed.Time, proposed.IsOrdered = shard.NewTimeSample(orderingTime), orderingTime, true
	if estimate.latest > orderingTime.Add(clockTolerance) {
		proposed.Time, proposed.ClockLead = estimate.latest, estimate.latest-orderingTime
	}
	if orderingTime > estimate.earliest.Add(clockTolerance) && r.store.endpoint.Versions().IsActive(core.Version5) {
		proposed.EarliestLag = orderingTime - estimate.earliest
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
func (r *replica) attachEstimate(reply *routing.Response) {
	if r.machine.Kind == shard.Namespace && reply.Results != nil {
		estimate := r.estimateTime()
		reply.LikelyTime, reply.LatestTime = estimate.likely, estimate.latest
	}
}
