package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// serviceTime gives the modeled cluster a capacity of 1,000 requests a second.
const serviceTime = time.Millisecond

// modeledProcessor serves one request at a time, in the order of their arrival.
type modeledProcessor struct {
	mu      sync.Mutex
	freeAt  time.Time
	maxWait time.Duration
}

func (p *modeledProcessor) isCongested() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Until(p.freeAt) > 20*time.Millisecond
}

func (p *modeledProcessor) serveRequest(context.Context) error {
	p.mu.Lock()
	wait := max(time.Until(p.freeAt), 0) + serviceTime
	p.freeAt, p.maxWait = time.Now().Add(wait), max(p.maxWait, wait)
	p.mu.Unlock()
	time.Sleep(wait)
	return nil
}

func runWithCongestion(t *testing.T, isCongested func() bool, test func(*testing.T, *fixture)) {
	runWithLimits(t, Limits{
		RequestCount: 100_000, MemoryBytes: 512 * mebibyte, IsCongested: isCongested, MinConcurrency: 16,
	}, test)
}

func (f *fixture) offerLoad(ratePerMillisecond int, duration time.Duration, serve func(context.Context) error) {
	for range duration / (10 * time.Millisecond) {
		f.startRequests("load", 10*ratePerMillisecond, 0, serve)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestOverloadIsRefusedQuicklyAndCapacityIsServed(t *testing.T) {
	var processor modeledProcessor
	runWithCongestion(t, processor.isCongested, func(t *testing.T, f *fixture) {
		f.offerLoad(2, 2*maxBurstDuration, processor.serveRequest)
		f.servedCount.Store(0)
		f.offerLoad(2, 5*time.Second, processor.serveRequest)
		require.InDelta(t, 5000, f.servedCount.Load(), 100)
		require.LessOrEqual(t, f.GetUsage().QueuedCount, 2*overloadTimeout.Milliseconds(), "requests waited for longer")
		require.Less(t, f.measureWait("other", 0), 10*time.Millisecond)

		time.Sleep(2 * minBurstGap)
		f.refusedCount.Store(0)
		f.startRequests("load", 2000, 0, processor.serveRequest)
		f.requests.Wait()
		require.Zero(t, f.refusedCount.Load(), "a later burst was refused")
	})
}

func TestCongestionBoundsTheQueueAtTheProcessor(t *testing.T) {
	var processor modeledProcessor
	runWithCongestion(t, processor.isCongested, func(t *testing.T, f *fixture) {
		f.offerLoad(2, 10*time.Second, processor.serveRequest)
		f.requests.Wait()
		require.Less(t, processor.maxWait, targetLatency*5/4)
	})
}

func TestSlowRequestsAreNotLimitedWithoutCongestion(t *testing.T) {
	var isCongested atomic.Bool
	isCongested.Store(true)
	runWithCongestion(t, isCongested.Load, func(t *testing.T, f *fixture) {
		time.Sleep(adjustmentPeriod)
		f.startRequests("load", 100, 0, newWork(900*time.Millisecond))
		require.EqualValues(t, 16, f.GetUsage().AdmittedCount)

		isCongested.Store(false)
		f.offerLoad(1, 5*time.Second, newWork(900*time.Millisecond))
		require.Zero(t, f.GetUsage().QueuedCount)
		require.Zero(t, f.refusedCount.Load())
	})
}

func TestLongTransfersDoNotExhaustTheConcurrency(t *testing.T) {
	runWithCongestion(t, func() bool { return true }, func(t *testing.T, f *fixture) {
		time.Sleep(adjustmentPeriod)
		f.startRequests("load", 16, 0, stallTransfer)
		require.LessOrEqual(t, f.measureWait("load", 0), maxCountedAge+preemptionDelay)
		require.Zero(t, f.measureWait("other", 0))
		synctest.Wait()
		require.EqualValues(t, 16, f.GetUsage().AdmittedCount, "a transfer was aborted")
	})
}
