package load

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

const (
	// SlowThreshold is the duration above which a small request is slow.
	SlowThreshold = 50 * time.Millisecond
	// maxSmallBytes bounds what a small request transfers or saves. A larger one is slow by its size.
	maxSmallBytes = 1 << 20
	// maxAwaitedNodes bounds Node.AwaitedNodes.
	maxAwaitedNodes = 8
	// A request has waited for a node if its longest call took a minAwaitedDivisor-th of its duration.
	minAwaitedDivisor = 3
)

// RequestMeter measures the small client requests of a node. Its zero value is ready for concurrent use.
type RequestMeter struct {
	latency LatencyMeter
	slow    window[slowPeriod]
}

type slowPeriod struct {
	reads, writes slowTotals
	awaitedCounts map[core.NodeID]int
}

type slowTotals struct {
	count    int
	duration time.Duration
	steps    map[string]time.Duration
}

// Request describes a request that has just ended.
type Request struct {
	IsRead    bool
	Start     time.Time
	ByteCount int64
	Trace     *tracing.Trace
}

// RecordRequest ignores a large request.
func (m *RequestMeter) RecordRequest(request Request) {
	if request.ByteCount > maxSmallBytes || request.Trace.GetSavedBytes() > maxSmallBytes {
		return
	}
	m.latency.RecordSince(request.Start, 1)
	duration := time.Since(request.Start)
	if duration <= SlowThreshold {
		return
	}
	m.slow.updateTotals(time.Now(), func(current *slowPeriod) {
		totals := &current.writes
		if request.IsRead {
			totals = &current.reads
		}
		totals.count++
		totals.duration += duration
		var longest tracing.Timing
		request.Trace.VisitTimings(func(timing tracing.Timing) {
			if timing.Method == "" {
				addValue(&totals.steps, timing.Step, timing.Duration)
			} else if timing.Duration > longest.Duration {
				longest = timing
			}
		})
		if minAwaitedDivisor*longest.Duration >= duration {
			addValue(&current.awaitedCounts, longest.Node, 1)
		}
	})
}

func addValue[Key comparable, Value int | time.Duration](sums *map[Key]Value, key Key, value Value) {
	if *sums == nil {
		*sums = map[Key]Value{}
	}
	(*sums)[key] += value
}

// DescribeRequests returns a Node without CPUCores and Shards.
func (m *RequestMeter) DescribeRequests() Node {
	var sum slowPeriod
	seconds := m.slow.visitTotals(time.Now(), func(part *slowPeriod) {
		sum.reads.addTotals(&part.reads)
		sum.writes.addTotals(&part.writes)
		for node, count := range part.awaitedCounts {
			addValue(&sum.awaitedCounts, node, count)
		}
	})
	described := Node{
		Requests:  m.latency.GetLatency(),
		SlowReads: sum.reads.computeRates(seconds), SlowWrites: sum.writes.computeRates(seconds),
	}
	nodes := slices.SortedFunc(maps.Keys(sum.awaitedCounts), func(a, b core.NodeID) int {
		return cmp.Or(cmp.Compare(sum.awaitedCounts[b], sum.awaitedCounts[a]), cmp.Compare(a, b))
	})
	for _, node := range nodes[:min(len(nodes), maxAwaitedNodes)] {
		described.AwaitedNodes = append(described.AwaitedNodes, AwaitedNode{node, float32(sum.awaitedCounts[node]) / seconds})
	}
	return described
}

func (t *slowTotals) addTotals(other *slowTotals) {
	t.count += other.count
	t.duration += other.duration
	for name, duration := range other.steps {
		addValue(&t.steps, name, duration)
	}
}

func (t *slowTotals) computeRates(seconds float32) SlowRequests {
	rates := SlowRequests{Rate: float32(t.count) / seconds, Time: float32(t.duration.Seconds()) / seconds}
	for _, name := range slices.Sorted(maps.Keys(t.steps)) {
		rates.Steps = append(rates.Steps, Step{name, float32(t.steps[name].Seconds()) / seconds})
	}
	return rates
}
