package pacing

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkLimiterDelaysBlocksOnlyBesideSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		congestion := &CongestionControl{}
		limiter := newBulkLimiter(congestion)
		timeBlocks := func(countPerProcessor int) time.Duration {
			start := time.Now()
			var transfers sync.WaitGroup
			for range countPerProcessor * runtime.GOMAXPROCS(0) {
				transfers.Go(func() { limiter.WaitForBytes(t.Context(), 1<<20) })
				synctest.Wait()
			}
			transfers.Wait()
			return time.Since(start)
		}
		require.Zero(t, timeBlocks(26))
		congestion.RecordRequest()
		require.Zero(t, timeBlocks(1), "a burst")
		require.InDelta(t, 100*time.Millisecond, timeBlocks(25), float64(time.Microsecond))
		require.Equal(t, maxBulkDelay, timeBlocks(200))
		require.LessOrEqual(t, timeBlocks(1), 5*time.Millisecond, "the overload has left no debt")
		time.Sleep(ForegroundWindow)
		require.Zero(t, timeBlocks(26))
	})
}
