package repair

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// Failures are reported once they have recurred for minStreakDuration, at most maxStreakGap apart.
	// A single attempt can lose a race with a delete or a failover.
	minStreakDuration = 20 * time.Second
	maxStreakGap      = time.Minute
	minStreakLength   = 3
)

// Progress counts the repairs that one node directs.
type Progress struct {
	// QueuedCount is the number of entries in the current passes that are not yet repaired.
	QueuedCount atomic.Int64
	// DegradedShardCount is the number of led shards with content that lists a dead or removed node.
	DegradedShardCount atomic.Int64
	// The other fields are totals since the node started.
	CopiedBytes atomic.Int64
	// SourcelessCount counts the attempts that found every replica missing or corrupt, and
	// FailureCount those that failed for another reason.
	SourcelessCount atomic.Int64
	FailureCount    atomic.Int64

	sourcelessStreak, failureStreak streak
}

// HasLostContent reports whether queued repairs keep finding too many blobs missing or corrupt.
func (r *Repairer) HasLostContent() bool {
	return r.Progress.sourcelessStreak.isOngoing() && r.Progress.QueuedCount.Load() > 0
}

// HasFailingRepairs reports whether queued repairs or conversions keep failing for another reason.
func (r *Repairer) HasFailingRepairs() bool {
	// While saves arrive, some conversion is always queued.
	hasFailedConversion := r.failedConversion.Load() != nil && r.GetHealth().QueuedCount > 0
	return r.Progress.failureStreak.isOngoing() && (r.Progress.QueuedCount.Load() > 0 || hasFailedConversion)
}

func (p *Progress) countFailure(err error) {
	if errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrCorrupt) {
		p.SourcelessCount.Add(1)
		p.sourcelessStreak.recordFailure()
	} else {
		p.FailureCount.Add(1)
		p.failureStreak.recordFailure()
	}
}

// streak is a series of failures. It is safe for concurrent use.
type streak struct {
	mu              sync.Mutex
	length          int
	firstAt, lastAt time.Time
}

func (s *streak) recordFailure() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.lastAt) > maxStreakGap {
		s.length, s.firstAt = 0, time.Now()
	}
	s.length, s.lastAt = s.length+1, time.Now()
}

func (s *streak) isOngoing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isLong := s.length >= minStreakLength && s.lastAt.Sub(s.firstAt) >= minStreakDuration
	return isLong && time.Since(s.lastAt) <= maxStreakGap
}

// contribution is one task's part of a total in Progress. The task sets it to zero when it ends.
type contribution struct {
	total *atomic.Int64
	value atomic.Int64
}

func (c *contribution) setValue(value int) { c.total.Add(int64(value) - c.value.Swap(int64(value))) }

func (c *contribution) decrementValue() {
	c.value.Add(-1)
	c.total.Add(-1)
}
