package pacing

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// bulkRatePerProcessor, in bytes per second, takes about half of a processor to encrypt, hash and copy.
	bulkRatePerProcessor  = 250 << 20
	bulkBurstPerProcessor = 1 << 20
)

// BulkLimiter keeps the large transfers of a node from occupying all its processors while it serves small requests. The Go
// scheduler polls the network only when a processor is idle, or every 10 ms, so each message would wait for up to that long.
// See journal/small-beside-large.md.
type BulkLimiter struct {
	congestion *CongestionControl
	limiter    *rate.Limiter
}

func newBulkLimiter(congestion *CongestionControl) *BulkLimiter {
	processorCount := runtime.GOMAXPROCS(0)
	limit := rate.Limit(processorCount) * bulkRatePerProcessor
	return &BulkLimiter{congestion: congestion, limiter: rate.NewLimiter(limit, processorCount*bulkBurstPerProcessor)}
}

// WaitForBytes returns when the caller may move byteCount bytes, or when ctx ends. It waits for at most maxBulkDelay.
func (l *BulkLimiter) WaitForBytes(ctx context.Context, byteCount int) {
	if !l.congestion.hasRecentRequest() {
		return
	}
	now := time.Now()
	reservation := l.limiter.ReserveN(now, min(byteCount, l.limiter.Burst()))
	delay := reservation.DelayFrom(now)
	if delay > maxBulkDelay { // Otherwise the debt would outlast the overload.
		reservation.CancelAt(now)
	}
	if delay > 0 {
		core.Sleep(ctx, min(delay, maxBulkDelay))
	}
}
