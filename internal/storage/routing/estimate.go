package routing

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// leaderEstimate has the times in the answer of a namespace leader.
type leaderEstimate struct{ likely, latest shard.TimeSample }

// RecordEstimate keeps the times of received, whose request was sent at sentAt.
func (r *Router) RecordEstimate(received *Response, sentAt time.Time) {
	if received.LatestTime == 0 {
		return
	}
	likely := shard.NewTimeSample(received.LikelyTime)
	if previous := r.estimate.Load(); previous != nil {
		// A pause can have delayed the answer by up to the whole call. The previous estimate shows by how much.
		likely.Time = min(max(likely.Time, previous.likely.ExtrapolateTime()), likely.Time.Add(time.Since(sentAt)))
	}
	r.estimate.Store(&leaderEstimate{likely: likely, latest: shard.TimeSample{Time: received.LatestTime, TakenAt: sentAt}})
}

// EstimateTime returns the likely time, and a time that a majority of the clocks has not passed. Both advance by the
// monotonic clock from the last answer of any namespace leader, and are zero before the first.
func (r *Router) EstimateTime() (likely, latest core.Timestamp) {
	estimate := r.estimate.Load()
	if estimate == nil {
		return 0, 0
	}
	return estimate.likely.ExtrapolateTime(), estimate.latest.ExtrapolateTime()
}
