package rpc

import (
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A call is late after lateFactor times the average latency, but at most after maxSuspicionDelay.
	lateFactor        = 4
	maxSuspicionDelay = 150 * time.Millisecond
	// latencySampleCount is about the number of attempts that the average covers.
	latencySampleCount = 256
	// latencyLifetime is the time without an answered call after which the average is discarded. It exceeds the
	// stalls of a saturated node, which needs its average most.
	latencyLifetime = 2 * time.Second
)

// suspicionEstimator decides when a caller suspects a peer that has not answered. In an overloaded cluster, a fixed
// delay would add a ping to most calls, and one from each follower if the peer leads a shard.
//
// It is safe for concurrent use.
type suspicionEstimator struct {
	siteMeter
	mu         sync.Mutex
	latency    core.LatencyEstimator
	recordedAt time.Time
}

// GetSuspicionDelay returns SuspicionDelay, or more while most calls are slow, plus GetSiteAllowance.
func (e *suspicionEstimator) GetSuspicionDelay() time.Duration {
	return SuspicionDelay + e.GetExcessDelay() + e.GetSiteAllowance()
}

// GetSiteAllowance returns how long the distance between sites can delay a call: a round trip to a leader, and one to its quorum.
func (e *suspicionEstimator) GetSiteAllowance() time.Duration { return 2 * e.GetSiteRoundTrip() }

// GetExcessDelay returns the part of GetSuspicionDelay that is due to queueing, which is zero unless most calls are slow.
func (e *suspicionEstimator) GetExcessDelay() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Since(e.recordedAt) > latencyLifetime {
		e.latency.Reset()
	}
	return computeSuspicionDelay(e.latency.GetMean()) - SuspicionDelay
}

// RecordCallLatency caps the sample, so that long polls and short bursts do not slow the detection of a failure.
func (e *suspicionEstimator) RecordCallLatency(latency time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	sample := min(max(latency-e.GetSiteAllowance(), 0), computeSuspicionDelay(e.latency.GetMean()))
	e.latency.RecordSample(sample, latencySampleCount)
	e.recordedAt = time.Now()
}

func computeSuspicionDelay(averageLatency time.Duration) time.Duration {
	return min(max(lateFactor*averageLatency, SuspicionDelay), maxSuspicionDelay)
}
