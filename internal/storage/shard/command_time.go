package shard

import (
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxClockLead is how far an ordering time may exceed the voters' clocks. It covers the delay of their messages.
const maxClockLead = time.Second

// OrderingTime is Time without the lead of a leader whose clock is ahead of a majority's. It orders the commands of
// different leaders. It can be too early after all clocks were stepped forward, so no age or expiry may start at it.
func (t *Transaction) OrderingTime() core.Timestamp { return t.time - t.clockLead }

// setProposalTime uses the leader's clock, unless that may be behind a majority's. Retention would then delete new files.
func (r *replica) setProposalTime(proposed *proposal) {
	leaderTime := max(core.NewTimestamp(r.store.config.Clock()), r.computeQuorumTime())
	// The maximum keeps a delayed message from turning the ordering time back.
	r.maxMedianTime = max(r.maxMedianTime, r.estimateMedianTime(0))
	limit := max(r.maxMedianTime, r.estimateMedianTime(leaderTime)).Add(maxClockLead)
	latestTime := leaderTime
	for _, member := range r.state.Descriptor.Replicas {
		if !member.IsLearner && member.ID != r.state.Self {
			latestTime = max(latestTime, r.estimatePeerTime(member.ID))
		}
	}
	// A silent voter may return and agree with the latest clock.
	proposed.Time = max(leaderTime, r.estimateMedianTime(latestTime))
	proposed.ClockLead = proposed.Time - min(leaderTime, limit)
}

// estimateMedianTime returns the upper median of the voters' clocks. A voter that was never heard has unknownTime.
// Unlike in computeQuorumTime, silence does not lower the result.
func (r *replica) estimateMedianTime(unknownTime core.Timestamp) core.Timestamp {
	times := []core.Timestamp{core.NewTimestamp(r.store.config.Clock())}
	for _, member := range r.state.Descriptor.Replicas {
		if member.IsLearner || member.ID == r.state.Self {
			continue
		}
		if other := r.getPeer(member.ID); other.receivedAt.IsZero() {
			times = append(times, unknownTime)
		} else {
			times = append(times, other.time.Add(time.Since(other.receivedAt)))
		}
	}
	slices.Sort(times)
	return times[len(times)/2]
}
