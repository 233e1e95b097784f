package shard

import (
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxClockLead is how far a command's time may exceed the voters' clocks. It covers the delay of their messages.
const maxClockLead = time.Second

// computeCommandTime returns the leader's time, unless a majority of the voters disagrees. Retention would delete files
// with too early a time, and --keep-last would keep those with too late a time instead of their successors.
func (r *replica) computeCommandTime() core.Timestamp {
	ownTime := core.NewTimestamp(r.store.config.Clock())
	times := []core.Timestamp{ownTime}
	for _, member := range r.state.Descriptor.Replicas {
		if member.IsLearner || member.ID == r.state.Self {
			continue
		}
		// Unlike in estimatePeerTime, silence must not lower the result.
		if other := r.getPeer(member.ID); other.receivedAt.IsZero() {
			times = append(times, ownTime)
		} else {
			times = append(times, other.time.Add(time.Since(other.receivedAt)))
		}
	}
	slices.Sort(times)
	return max(min(ownTime, times[len(times)/2].Add(maxClockLead)), r.computeQuorumTime())
}
