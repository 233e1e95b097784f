package traffic

import (
	"sync/atomic"
	"time"
)

// Meter counts the requests of one node. Its zero value is ready for concurrent use.
type Meter struct {
	reads, writes requestMeter
}

type requestMeter struct {
	errorCount, byteCount atomic.Int64
	latencyCounts         [bucketCount]atomic.Int64
}

// Request describes one finished request.
type Request struct {
	IsRead bool
	// IsError means that the server failed or refused a valid request.
	IsError   bool
	ByteCount int64
	Latency   time.Duration
}

// ObserveRequest counts request.
func (m *Meter) ObserveRequest(request Request) {
	meter := &m.writes
	if request.IsRead {
		meter = &m.reads
	}
	if request.IsError {
		meter.errorCount.Add(1)
	}
	meter.byteCount.Add(request.ByteCount)
	meter.latencyCounts[getBucket(request.Latency)].Add(1)
}

// GetCounters returns the totals so far.
func (m *Meter) GetCounters() Counters {
	return Counters{Reads: m.reads.getRequests(), Writes: m.writes.getRequests()}
}

func (m *requestMeter) getRequests() Requests {
	requests := Requests{ErrorCount: m.errorCount.Load(), ByteCount: m.byteCount.Load()}
	for bucket := range m.latencyCounts {
		requests.LatencyCounts[bucket] = m.latencyCounts[bucket].Load()
		requests.Count += requests.LatencyCounts[bucket]
	}
	return requests
}
