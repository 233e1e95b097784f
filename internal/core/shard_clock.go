package core

import (
	"math"
	"time"
)

//msgp:ignore ShardClock

// ShardClock is the time in one answer of a namespace shard. A stored time is compared only with the clock of the shard
// that stores it, because the clocks of the local node and of other shards may be wrong. It never changes.
type ShardClock struct {
	// Likely and Latest are the leader's times (multiraft/clock.go). A majority of its voters has not passed Latest.
	Likely, Latest Timestamp
	// SentAt is the local time of the request, from which both advance by the monotonic clock.
	SentAt time.Time
}

// ReadLatest returns Latest as of this instant.
func (c *ShardClock) ReadLatest() Timestamp { return c.Latest.Add(time.Since(c.SentAt)) }

// MeasureAge returns at least the time since stored, which is one of the times of f. A future time counts as past.
// Without a Clock, the age is unbounded.
func (f *File) MeasureAge(stored Timestamp) time.Duration {
	if f.Clock == nil {
		return math.MaxInt64
	}
	return f.Clock.ReadLatest().Time().Sub(stored.Time()).Abs()
}
