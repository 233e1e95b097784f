package hedge

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The delays after which an operation also tries another node.
const (
	// MinDelay and MaxDelay bound the delay of a call that moves at most one block.
	MinDelay = 50 * time.Millisecond
	MaxDelay = 400 * time.Millisecond
	// StallDelay is the delay of a bulk transfer.
	StallDelay = time.Second
	// A hard disk serves each of its readers in turn, so a wait of a second is no sign of a fault. A hedge would
	// make another busy disk load the same window. See journal/disk-scheduling.md.
	DiskDelay           = 1500 * time.Millisecond
	BackgroundDiskDelay = 4 * time.Second
)

const latencySampleCount = 16

// AdaptiveDelay follows the latency of one kind of call, so that general overload triggers no hedging.
type AdaptiveDelay struct{ latency core.LatencyEstimator }

// RecordSince records an operation that began at start and has just ended.
func (d *AdaptiveDelay) RecordSince(start time.Time) {
	d.latency.RecordSample(min(time.Since(start), MaxDelay), latencySampleCount)
}

// GetDelay returns a value from MinDelay to MaxDelay.
func (d *AdaptiveDelay) GetDelay() time.Duration {
	return min(MinDelay+4*d.latency.GetMean(), MaxDelay)
}
