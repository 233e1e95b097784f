package multiraft

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A leader tells the routers when its requests queue for a processor or for the replica's goroutine, and they shed the
// load (routing/window.go). It does not hand over, because its successor would get the same load.

const (
	// schedulingSamplePeriod is the number of requests for each sample of the wait for a processor.
	schedulingSamplePeriod = 64
	// maxSchedulingDelay and maxIterationDuration are the longest waits that are no sign of an overload. Such a sign
	// counts for overloadSignalLifetime.
	maxSchedulingDelay     = 20 * time.Millisecond
	maxIterationDuration   = 100 * time.Millisecond
	overloadSignalLifetime = time.Second
)

// overloadSignal remembers the last excessive wait. It is safe for concurrent use.
type overloadSignal struct{ exceededAt atomic.Pointer[time.Time] }

// recordWait takes a wait that has lasted from start until now.
func (o *overloadSignal) recordWait(start time.Time, maxDuration time.Duration) {
	if time.Since(start) > maxDuration {
		o.exceededAt.Store(new(time.Now()))
	}
}

func (o *overloadSignal) isRaised() bool {
	exceededAt := o.exceededAt.Load()
	return exceededAt != nil && time.Since(*exceededAt) < overloadSignalLifetime
}

// processorMeter samples how long a runnable goroutine waits. It is safe for concurrent use.
type processorMeter struct {
	overloadSignal
	requestCount atomic.Uint64
}

// isSaturated runs for each request that a leader answers.
func (m *processorMeter) isSaturated() bool {
	if m.requestCount.Add(1)%schedulingSamplePeriod == 0 {
		start := time.Now()
		runtime.Gosched()
		m.recordWait(start, maxSchedulingDelay)
	}
	return m.isRaised()
}

// isOverloaded returns the value of routing.Response.IsOverloaded.
func (r *replica) isOverloaded() bool {
	return (r.store.config.IsProcessorSaturated() || r.longIterations.isRaised()) &&
		r.store.endpoint.Versions().IsActive(core.Version5)
}
