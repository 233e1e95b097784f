package shard

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// TimeSample is a wall-clock time that advances by the local monotonic clock from takenAt.
type TimeSample struct {
	Time    core.Timestamp
	TakenAt time.Time
}

// NewTimeSample returns a sample that has the value now at this instant.
func NewTimeSample(now core.Timestamp) TimeSample { return TimeSample{Time: now, TakenAt: time.Now()} }

// ExtrapolateTime returns the sample's value at this instant.
func (s TimeSample) ExtrapolateTime() core.Timestamp { return s.Time.Add(time.Since(s.TakenAt)) }
