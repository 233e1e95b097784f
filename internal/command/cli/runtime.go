package cli

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// minHeadroomBytes keeps collections rare while the live heap is small.
	minHeadroomBytes = 64 << 20
	// spareHeapBytes is what the heap may use beyond the caches, of the 1 GiB that docs/sizing.md allows.
	spareHeapBytes = 256 << 20
	// maxCollectionInterval limits the headroom to what the process allocates in that time, so that
	// an idle one returns its memory.
	maxCollectionInterval = time.Minute
	minGCPercent          = 10
	// runtimeMinHeapBytes is the heap target that the runtime scales by the percentage as a minimum.
	runtimeMinHeapBytes = 4 << 20
)

// cacheBytes is the sum of the configured caches, or zero in a client.
var cacheBytes atomic.Int64

// isCollectorFixed ends tuneCollector.
var isCollectorFixed atomic.Bool

// heapSample describes the heap after a garbage collection.
type heapSample struct {
	liveBytes, scannedBytes, allocatedBytesPerSecond float64
}

// computeGCPercent sizes the garbage that the heap may hold. The runtime's default is the live size,
// which would double the caches although they have no pointers and cost a collection nothing. That
// default applies here only up to a heap of cacheBytes plus spareHeapBytes. Beyond it, the headroom
// follows the bytes that a collection scans, so that no load can make the collector run continuously.
func (s heapSample) computeGCPercent(cacheBytes float64) int {
	unusedBytes := cacheBytes + spareHeapBytes - s.liveBytes
	headroom := max(minHeadroomBytes+s.scannedBytes, min(minHeadroomBytes+s.liveBytes, unusedBytes))
	headroom = min(headroom, s.allocatedBytesPerSecond*maxCollectionInterval.Seconds())
	return max(int(100*headroom/max(s.liveBytes, runtimeMinHeapBytes)), minGCPercent)
}

// tuneCollector sets the heap target after each garbage collection from now on. At time start, the
// process had allocated startBytes.
func tuneCollector(start time.Time, startBytes uint64) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if isCollectorFixed.Load() {
			return
		}
		samples := []metrics.Sample{
			{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		}
		metrics.Read(samples)
		live, scanned, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		sample := heapSample{
			float64(live), float64(scanned), float64(allocated-startBytes) / max(time.Since(start), 1).Seconds(),
		}
		debug.SetGCPercent(sample.computeGCPercent(float64(cacheBytes.Load())))
		tuneCollector(time.Now(), allocated)
	}, struct{}{})
}
