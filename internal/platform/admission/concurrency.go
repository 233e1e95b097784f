package admission

import (
	"container/list"
	"context"
	"math"
	"time"
)

// While the cluster is congested, a node runs only as many requests as it completes in targetLatency. The others wait
// in a fair queue, where they cost nothing, instead of in the queues of all processors, where they delay Raft's
// messages too. See journal/overload.md.

const (
	targetLatency = 400 * time.Millisecond
	// maxCountedAge is how long a request counts against the limit. A long transfer or an unavailable shard thus
	// cannot exhaust it.
	maxCountedAge = time.Second
	// The limit changes once in each adjustmentPeriod. Without congestion, it grows by growthFactor.
	adjustmentPeriod = 100 * time.Millisecond
	growthFactor     = 1.25
	// rateTimeConstant smooths the rate of completions.
	rateTimeConstant = time.Second
	// A burst ends once no request has had to wait for minBurstGap. Its requests may wait until maxBurstDuration after
	// its start. It is an overload from then on, and each waits for overloadTimeout.
	minBurstGap      = time.Second
	maxBurstDuration = 3 * time.Second
	overloadTimeout  = 200 * time.Millisecond
)

// concurrencyLimit sets the capacity of the resource concurrency. Its methods require controller.mu.
type concurrencyLimit struct {
	isCongested func() bool
	minCount    int64
	// counted holds the *Request values that hold the resource, oldest first.
	counted list.List
	// completedCount is the number of those that have released it since adjustedAt.
	completedCount int
	adjustedAt     time.Time
	smoothedRate   float64
}

// computeTimeout takes a request that is about to wait.
func (q *queue) computeTimeout() time.Duration {
	if q.kind != concurrency {
		return QueueTimeout
	}
	now := time.Now()
	if len(q.waiters) == 0 && now.Sub(q.lastWaitEnd) > minBurstGap {
		q.burstStart = now
	}
	return max(maxBurstDuration-now.Sub(q.burstStart), overloadTimeout)
}

// startCounting takes a request that has just acquired the resource.
func (l *concurrencyLimit) startCounting(r *Request) {
	r.countedAt, r.countedElement = time.Now(), l.counted.PushBack(r)
}

func (l *concurrencyLimit) stopCounting(r *Request) {
	if r.countedElement != nil {
		l.counted.Remove(r.countedElement)
		r.countedElement = nil
		l.completedCount++
	}
}

// adjustConcurrency may grant waiters.
func (c *Controller) adjustConcurrency() {
	l, now := &c.concurrency, time.Now()
	elapsed := now.Sub(l.adjustedAt)
	if elapsed < adjustmentPeriod {
		return
	}
	for oldest := l.counted.Front(); oldest != nil; oldest = l.counted.Front() {
		r := oldest.Value.(*Request)
		if now.Sub(r.countedAt) < maxCountedAge {
			break
		}
		l.stopCounting(r)
		r.addUsage(concurrency, -1)
	}
	rate := float64(l.completedCount) / elapsed.Seconds()
	l.smoothedRate += (rate - l.smoothedRate) * -math.Expm1(-float64(elapsed)/float64(rateTimeConstant))
	l.adjustedAt, l.completedCount = now, 0

	limit := max(rate, l.smoothedRate) * targetLatency.Seconds()
	if !l.isCongested() {
		limit = float64(c.capacity[concurrency]) * math.Pow(growthFactor, float64(elapsed)/float64(adjustmentPeriod))
	}
	c.capacity[concurrency] = max(int64(math.Ceil(min(limit, math.MaxInt32))), l.minCount)
	c.queues[concurrency].grantWaiters()
}

// acquireConcurrency unlocks controller.mu while it waits.
func (r *Request) acquireConcurrency(ctx context.Context) error {
	if r.controller.concurrency.isCongested == nil || r.held[concurrency] > 0 {
		return nil
	}
	r.controller.adjustConcurrency()
	err := r.acquire(ctx, concurrency, 1)
	if r.held[concurrency] > 0 {
		r.controller.concurrency.startCounting(r)
	}
	return err
}
