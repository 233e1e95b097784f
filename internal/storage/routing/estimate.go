package routing

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// newShardClock returns nil unless received, whose request was sent at sentAt, has the times of a namespace leader.
func newShardClock(received *Response, sentAt time.Time) *core.ShardClock {
	if received.LatestTime == 0 {
		return nil
	}
	return &core.ShardClock{Likely: received.LikelyTime, Latest: received.LatestTime, SentAt: sentAt}
}

// RecordEstimate keeps the likely time of received, whose request was sent at sentAt.
func (r *Router) RecordEstimate(received *Response, sentAt time.Time) {
	if received.LatestTime == 0 {
		return
	}
	likely := shard.NewTimeSample(received.LikelyTime)
	if previous := r.estimate.Load(); previous != nil {
		// A pause can have delayed the answer by up to the whole call. The previous estimate shows by how much.
		likely.Time = min(max(likely.Time, previous.ExtrapolateTime()), likely.Time.Add(time.Since(sentAt)))
	}
	r.estimate.Store(&likely)
}

// EstimateTime returns the likely time in the last answer of any namespace leader, advanced by the monotonic clock, or
// zero before the first. It is for the times in requests, and never for a stored one (core.ShardClock).
func (r *Router) EstimateTime() core.Timestamp {
	if estimate := r.estimate.Load(); estimate != nil {
		return estimate.ExtrapolateTime()
	}
	return 0
}
