// Package streak distinguishes a persistent failure from isolated ones.
package streak

import (
	"sync"
	"time"
)

// Threshold defines a persistent failure: at least MinCount failures over MinDuration, at most MaxGap apart.
type Threshold struct {
	MinCount    int
	MinDuration time.Duration
	MaxGap      time.Duration
}

// Streak is the latest series of failures. Its zero value is empty, and it is safe for concurrent use.
type Streak struct {
	mu              sync.Mutex
	count           int
	firstAt, lastAt time.Time
}

// RecordFailure extends the series, or starts a new one if the last failure is older than threshold.MaxGap.
func (s *Streak) RecordFailure(threshold Threshold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.lastAt) > threshold.MaxGap {
		s.count, s.firstAt = 0, time.Now()
	}
	s.count, s.lastAt = s.count+1, time.Now()
}

// IsPersistent reports whether the series has reached threshold and has not ended.
func (s *Streak) IsPersistent(threshold Threshold) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isLong := s.count >= threshold.MinCount && s.lastAt.Sub(s.firstAt) >= threshold.MinDuration
	return isLong && time.Since(s.lastAt) <= threshold.MaxGap
}
