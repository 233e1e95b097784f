package health

import (
	"runtime/metrics"
	"time"
)

// SchedulingMeter measures how long the runnable goroutines of this process wait for a processor.
// Its zero value is ready to use. It is not safe for concurrent use.
type SchedulingMeter struct {
	waitCount   uint64
	waitSeconds float64
}

// MeasureMeanDelay returns the mean wait since the previous call.
func (m *SchedulingMeter) MeasureMeanDelay() time.Duration {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	return m.advance(samples[0].Value.Float64Histogram())
}

// advance takes a cumulative histogram, and counts each wait at the lower bound of its bucket.
func (m *SchedulingMeter) advance(histogram *metrics.Float64Histogram) time.Duration {
	previous := *m
	*m = SchedulingMeter{}
	for index, count := range histogram.Counts {
		m.waitCount += count
		m.waitSeconds += float64(count) * max(histogram.Buckets[index], 0) // the first bound is -Inf
	}
	meanSeconds := (m.waitSeconds - previous.waitSeconds) / float64(max(m.waitCount-previous.waitCount, 1))
	return time.Duration(meanSeconds * float64(time.Second))
}
