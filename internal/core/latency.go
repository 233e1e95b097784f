package core

import (
	"sync/atomic"
	"time"
)

//msgp:ignore LatencyEstimator

// LatencyEstimator keeps an exponential moving average. Its zero value has a mean of zero. It is safe for
// concurrent use, but may lose one of two concurrent samples.
type LatencyEstimator struct{ mean atomic.Int64 }

// RecordSample adds latency to an average over about the last sampleCount samples.
func (e *LatencyEstimator) RecordSample(latency time.Duration, sampleCount int64) {
	mean := e.mean.Load()
	e.mean.Store(mean + (int64(latency)-mean)/sampleCount)
}

// GetMean returns the average.
func (e *LatencyEstimator) GetMean() time.Duration { return time.Duration(e.mean.Load()) }

// Reset discards all samples.
func (e *LatencyEstimator) Reset() { e.mean.Store(0) }
