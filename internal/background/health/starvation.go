package health

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// A processor is starved or slow if the node's timers fire much later than those of its peers, although it does no more
// work than they do. If its own work is the cause, package balance divides that. See journal/slow-hosts.md.

const (
	// A sample is starved if its lateness exceeds latenessFactor times that of the references by minExcessLateness.
	latenessFactor    = 4
	minExcessLateness = 4 * time.Millisecond
	// The node's own work explains the lateness from busyUtilization on, if it is workFactor times that of the references.
	busyUtilization = 1.0 / 3
	workFactor      = 1.5
	// The verdict needs starvedSampleCount consecutive starved samples, because one pause delays at most two. Their excesses
	// must add up to starvedExcessSum, because a burst of a neighboring VM ends before a handover could help.
	starvedSampleCount = 3
	starvedExcessSum   = 100 * time.Millisecond
)

// processorMethod returns the last sample of a peer.
var processorMethod = rpc.NewMethod[codec.Empty, ProcessorSample]("health.processor").RequireVersion(core.Version5)

// computeWork returns the utilization in units that do not depend on the speed of the processor.
func (s ProcessorSample) computeWork() float64 {
	return s.Utilization / float64(max(s.ProbeDuration, 1))
}

// computeExcessLateness returns the lateness that neither the medians of references nor the node's own work explain. It
// returns 0 unless the sample is starved.
func (s ProcessorSample) computeExcessLateness(references []ProcessorSample) time.Duration {
	if len(references) < minReferenceCount {
		return 0
	}
	lateness := findMedian(references, func(sample ProcessorSample) time.Duration { return sample.Lateness })
	isBusier := s.Utilization >= busyUtilization && s.computeWork() > workFactor*findMedian(references, ProcessorSample.computeWork)
	if excess := s.Lateness - latenessFactor*lateness; excess > minExcessLateness && !isBusier {
		return excess
	}
	return 0
}

func findMedian[Value cmp.Ordered](samples []ProcessorSample, getValue func(ProcessorSample) Value) Value {
	return slices.Sorted(slices.Values(batching.Map(samples, getValue)))[len(samples)/2]
}

// starvationVerdict decides from a series of samples whether the processor is starved.
type starvationVerdict struct {
	isStarved bool
	// starvedCount and normalCount are the lengths of the current runs of samples.
	starvedCount, normalCount int
	// excessSum covers the current run of starved samples.
	excessSum time.Duration
	recovery  recoveryDelay
}

func (v *starvationVerdict) addSample(excess time.Duration) {
	if excess > 0 {
		v.starvedCount, v.excessSum, v.normalCount = v.starvedCount+1, v.excessSum+excess, 0
	} else {
		v.starvedCount, v.excessSum, v.normalCount = 0, 0, v.normalCount+1
	}
	switch {
	case !v.isStarved && v.starvedCount >= starvedSampleCount && v.excessSum >= starvedExcessSum:
		v.isStarved = true
		v.recovery.recordVerdict()
	case v.isStarved && v.normalCount >= v.recovery.sampleCount:
		v.isStarved = false
		v.recovery.recordRecovery()
	}
}

func (m *Monitor) serveProcessorSample(context.Context, *codec.Empty) (*ProcessorSample, error) {
	return cmp.Or(m.processorSample.Load(), &ProcessorSample{}), nil
}

// watchProcessor keeps m.isStarved current until ctx ends. It calls its peers only after a late sample.
func (m *Monitor) watchProcessor(ctx context.Context) {
	var current starvationVerdict
	for ctx.Err() == nil {
		own := m.config.SampleProcessor(ctx, current.isStarved)
		m.processorSample.Store(&own)
		var references []ProcessorSample
		if own.Lateness > minExcessLateness {
			references = m.fetchProcessorSamples(ctx)
		}
		current.addSample(own.computeExcessLateness(references))
		m.isStarved.Store(current.isStarved)
	}
}

// fetchProcessorSamples returns nothing if a reference does not answer, because that may be the busiest.
func (m *Monitor) fetchProcessorSamples(ctx context.Context) (samples []ProcessorSample) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	_, references := m.selectReferences()
	var mu sync.Mutex
	batching.ProcessAll(references, maxReferenceCount, func(reference core.Member) {
		if sample, err := processorMethod.Call(ctx, m.config.Endpoint, reference.ID, &codec.Empty{}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			samples = append(samples, *sample)
		}
	})
	if len(samples) < len(references) {
		return nil
	}
	return samples
}
