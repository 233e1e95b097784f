package core

import (
	"sync"
	"sync/atomic"
	"time"
)

//msgp:ignore EpochClock WallClock

// Epoch is the cluster's logical time. It orders links and blobs against shard floors.
type Epoch uint64

// WallClock returns a node's calendar time, which may be wrong or jump. It dates files and expires
// keys. Durations use package time directly, whose monotonic clock testing/synctest simulates.
type WallClock func() time.Time

// EpochClock holds a node's current epoch. It adopts the highest epoch that it observes, and
// increments an epoch that has not changed for one interval. It is safe for concurrent use.
type EpochClock struct {
	interval time.Duration
	epoch    atomic.Uint64

	mu        sync.Mutex // serializes writes of epoch
	changedAt time.Time
}

// NewEpochClock returns a clock at epoch 1.
func NewEpochClock(interval time.Duration) *EpochClock {
	clock := &EpochClock{interval: interval}
	clock.Observe(1)
	return clock
}

// Interval returns the nominal duration of one epoch.
func (c *EpochClock) Interval() time.Duration { return c.interval }

// Now returns the current epoch.
func (c *EpochClock) Now() Epoch { return Epoch(c.epoch.Load()) }

// Observe raises the clock to epoch.
func (c *EpochClock) Observe(epoch Epoch) {
	if epoch <= c.Now() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if epoch > c.Now() {
		c.epoch.Store(uint64(epoch))
		c.changedAt = time.Now()
	}
}

// Advance increments the epoch if it is one interval old, and returns the delay until the next
// call is due.
func (c *EpochClock) Advance() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if remaining := c.interval - time.Since(c.changedAt); remaining > 0 {
		return remaining
	}
	c.epoch.Add(1)
	c.changedAt = time.Now()
	return c.interval
}
