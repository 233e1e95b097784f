// Package traffic measures client requests for the plots of the status page. Each node counts its
// own in a Meter and sends the totals with its heartbeats. The control leader adds their increases
// to a History, so a plot of the whole cluster costs no message to the other nodes.
package traffic

import (
	"math"
	"time"
)

//go:generate go tool msgp -file counters.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Counters Requests Series

const (
	// bucketCount covers latencies up to about two minutes.
	bucketCount       = 40
	bucketsPerOctave  = 2
	firstBucketBottom = 125 * time.Microsecond
)

// Counters holds the totals of a node or of a period. GET and HEAD requests are reads.
type Counters struct {
	Reads  Requests
	Writes Requests
}

// Requests describes a set of finished requests.
type Requests struct {
	Count      int64
	ErrorCount int64
	ByteCount  int64
	// LatencyCounts is a histogram with exponential buckets.
	LatencyCounts [bucketCount]int64
}

// Series holds consecutive periods of length Period, the latest last.
type Series struct {
	Periods []Counters
}

func getBucket(latency time.Duration) int {
	ratio := max(float64(latency)/float64(firstBucketBottom), 1)
	return min(int(bucketsPerOctave*math.Log2(ratio)), bucketCount-1)
}

// AddLatency counts count requests that took latency.
func (r *Requests) AddLatency(latency time.Duration, count int64) {
	r.Count += count
	r.LatencyCounts[getBucket(latency)] += count
}

// AddRequests includes other.
func (r *Requests) AddRequests(other *Requests) { r.addIncrease(&Requests{}, other) }

// EstimateLatency interpolates a quantile between 0 and 1. It returns zero for no requests.
func (r *Requests) EstimateLatency(quantile float64) time.Duration {
	rank := quantile * float64(r.Count)
	for bucket, count := range r.LatencyCounts {
		if count > 0 && rank <= float64(count) {
			return time.Duration(float64(firstBucketBottom) * math.Exp2((float64(bucket)+
				rank/float64(count))/bucketsPerOctave))
		}
		rank -= float64(count)
	}
	return 0
}

// addIncrease adds the requests between two totals of one node. It adds nothing after a decrease,
// which a restart or a late heartbeat causes.
func (r *Requests) addIncrease(before, after *Requests) {
	hasDecrease := after.ErrorCount < before.ErrorCount || after.ByteCount < before.ByteCount
	for bucket, count := range after.LatencyCounts {
		hasDecrease = hasDecrease || count < before.LatencyCounts[bucket]
	}
	if hasDecrease {
		return
	}
	r.Count += after.Count - before.Count
	r.ErrorCount += after.ErrorCount - before.ErrorCount
	r.ByteCount += after.ByteCount - before.ByteCount
	for bucket, count := range after.LatencyCounts {
		r.LatencyCounts[bucket] += count - before.LatencyCounts[bucket]
	}
}
