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
	// starvedSampleCount is the number of consecutive samples that give the verdict. One pause delays at most two.
	starvedSampleCount = 3
)

// processorMethod returns the last sample of a peer.
var processorMethod = rpc.NewMethod[codec.Empty, ProcessorSample]("health.processor").RequireVersion(core.Version5)

// computeWork returns the utilization in units that do not depend on the speed of the processor.
func (s ProcessorSample) computeWork() float64 {
	return s.Utilization / float64(max(s.ProbeDuration, 1))
}

// isStarvedBeside compares s with the medians of references, which must not be empty.
func (s ProcessorSample) isStarvedBeside(references []ProcessorSample) bool {
	lateness := findMedian(references, func(sample ProcessorSample) time.Duration { return sample.Lateness })
	isBusier := s.Utilization >= busyUtilization && s.computeWork() > workFactor*findMedian(references, ProcessorSample.computeWork)
	return s.Lateness > latenessFactor*lateness+minExcessLateness && !isBusier
}

func findMedian[Value cmp.Ordered](samples []ProcessorSample, getValue func(ProcessorSample) Value) Value {
	return slices.Sorted(slices.Values(batching.Map(samples, getValue)))[len(samples)/2]
}

// starvationVerdict decides from a series of samples whether the processor is starved.
type starvationVerdict struct {
	isStarved bool
	// starvedCount and normalCount are the lengths of the current runs of samples.
	starvedCount, normalCount int
	recovery                  recoveryDelay
}

func (v *starvationVerdict) addSample(isStarved bool) {
	if isStarved {
		v.starvedCount, v.normalCount = v.starvedCount+1, 0
	} else {
		v.starvedCount, v.normalCount = 0, v.normalCount+1
	}
	switch {
	case !v.isStarved && v.starvedCount >= starvedSampleCount:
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
		current.addSample(len(references) >= minReferenceCount && own.isStarvedBeside(references))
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
