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
	// A sample has an excess above minLateness, and above latenessFactor times the lateness of the references.
	minLateness    = 3 * time.Millisecond
	latenessFactor = 3
	// The node's own work explains the lateness from busyUtilization on, if it is workFactor times that of the references.
	busyUtilization = 1.0 / 3
	workFactor      = 1.5
	// The verdict needs a sum of excesses of clusterExcessSum over the number of nodes, because a small cluster loses more
	// with one of them. It needs at least minExcessSum, which exceeds what one pause can cause.
	clusterExcessSum = 400 * time.Millisecond
	minExcessSum     = 8 * time.Millisecond
	// referenceTimeout bounds the wait for the samples of the references.
	referenceTimeout = 2 * sampleInterval
)

// processorMethod returns the last sample of a peer.
var processorMethod = rpc.NewMethod[codec.Empty, ProcessorSample]("health.processor").RequireVersion(core.Version5)

// computeWork returns the utilization in units that do not depend on the speed of the processor.
func (s ProcessorSample) computeWork() float64 {
	return s.Utilization / float64(max(s.ProbeDuration, 1))
}

// computeExcessLateness returns the lateness that neither the medians of references nor the node's own work explain. It is
// negative for a normal sample. Without enough references, it is not positive.
func (s ProcessorSample) computeExcessLateness(references []ProcessorSample) time.Duration {
	if len(references) < minReferenceCount {
		return min(s.Lateness-minLateness, 0)
	}
	lateness := findLowMedian(references, func(sample ProcessorSample) time.Duration { return sample.Lateness })
	excess := s.Lateness - max(latenessFactor*lateness, minLateness)
	if s.Utilization >= busyUtilization && s.computeWork() > workFactor*findLowMedian(references, ProcessorSample.computeWork) {
		return min(excess, 0)
	}
	return excess
}

// findLowMedian takes the lower of two middle values, because references in the node's zone may share its physical machine.
func findLowMedian[Value cmp.Ordered](samples []ProcessorSample, getValue func(ProcessorSample) Value) Value {
	return slices.Sorted(slices.Values(batching.Map(samples, getValue)))[(len(samples)-1)/2]
}

// starvationVerdict decides from a series of samples whether the processor is starved.
type starvationVerdict struct {
	isStarved bool
	// excessSum is the cumulative sum of the excesses since the last recovery, and never falls below zero. Stolen time comes in
	// bursts, so a normal sample does not reset it.
	excessSum time.Duration
	// normalCount is the length of the current run of samples without an excess.
	normalCount int
	recovery    recoveryDelay
}

// addSample takes a result of computeExcessLateness. isAtSlowLimit means that no further node may become slow. The delay
// of a relapse then does not apply, because it would keep a node that is starved now from giving up its work.
func (v *starvationVerdict) addSample(excess time.Duration, nodeCount int, isAtSlowLimit bool) {
	if v.normalCount++; excess > 0 {
		v.normalCount = 0
	}
	v.excessSum = max(v.excessSum+excess, 0)
	switch {
	case !v.isStarved && v.excessSum >= max(clusterExcessSum/time.Duration(max(nodeCount, 1)), minExcessSum):
		v.isStarved = true
		v.recovery.recordVerdict()
	case v.isStarved && (v.normalCount >= v.recovery.sampleCount || isAtSlowLimit && v.normalCount >= minRecoverySampleCount):
		v.isStarved, v.excessSum = false, 0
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
		if own.Lateness > minLateness {
			references = m.fetchProcessorSamples(ctx)
		}
		isAtSlowLimit := current.isStarved && !m.canAddSlowMember()
		current.addSample(own.computeExcessLateness(references), m.config.Endpoint.CountMembers(), isAtSlowLimit)
		if m.isStarved.Swap(current.isStarved) != current.isStarved {
			m.publishVerdict(ctx) // The probes of Run take seconds on a starved node.
		}
	}
}

// fetchProcessorSamples omits the references that do not answer.
func (m *Monitor) fetchProcessorSamples(ctx context.Context) (samples []ProcessorSample) {
	ctx, cancel := context.WithTimeout(ctx, referenceTimeout)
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
	return samples
}
