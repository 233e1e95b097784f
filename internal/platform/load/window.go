// Package load measures the recent load and latency of a node and of its shards, and where its slow requests
// spent their time. A measurement covers the last one to two periods, and needs no goroutine.
package load

import (
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/traffic"
)

const period = 10 * time.Second

// window holds the totals of the current period and of the previous one. Its zero value is ready for concurrent use.
type window[Totals any] struct {
	mu                sync.Mutex
	previous, current Totals
	// start is that of the current period. hasPrevious is false if the period before it was not measured.
	start       time.Time
	hasPrevious bool
}

// advancePeriods requires mu.
func (w *window[Totals]) advancePeriods(now time.Time) {
	var empty Totals
	switch elapsed := now.Sub(w.start); {
	case elapsed >= 2*period:
		w.previous, w.current, w.start, w.hasPrevious = empty, empty, now, false
	case elapsed >= period:
		w.previous, w.current, w.start, w.hasPrevious = w.current, empty, w.start.Add(period), true
	}
}

func (w *window[Totals]) updateTotals(now time.Time, update func(*Totals)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advancePeriods(now)
	update(&w.current)
}

// visitTotals passes both periods to visit, and returns their length in seconds.
func (w *window[Totals]) visitTotals(now time.Time, visit func(*Totals)) float32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advancePeriods(now)
	visit(&w.previous)
	visit(&w.current)
	elapsed := now.Sub(w.start)
	if w.hasPrevious {
		elapsed += period
	}
	return float32(max(elapsed, time.Second).Seconds())
}

// LatencyMeter measures the rate and the latency of events. Its zero value is ready for concurrent use.
type LatencyMeter struct{ window window[traffic.Requests] }

// RecordSince records count events that began at start and end now.
func (m *LatencyMeter) RecordSince(start time.Time, count int) {
	now := time.Now()
	m.window.updateTotals(now, func(totals *traffic.Requests) { totals.AddLatency(now.Sub(start), int64(count)) })
}

// GetLatency returns the zero value if there was no recent event.
func (m *LatencyMeter) GetLatency() Latency {
	var sum traffic.Requests
	seconds := m.window.visitTotals(time.Now(), sum.AddRequests)
	return Latency{Rate: float32(sum.Count) / seconds, P50: sum.EstimateLatency(0.5), P99: sum.EstimateLatency(0.99)}
}
