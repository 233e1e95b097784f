package probe

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongVerificationEndsBesideContinuousShortOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots readingSlots
		readBlocks := func(count int64) {
			slots.acquire()
			defer slots.release()
			for remaining := count - 1; remaining >= 0; remaining-- {
				time.Sleep(readingTimeSlice)
				slots.yield(remaining)
			}
		}
		var readers sync.WaitGroup
		deadline := time.Now().Add(time.Minute)
		for range 2 * maxConcurrentVerifications {
			readers.Go(func() {
				for time.Now().Before(deadline) {
					readBlocks(3)
				}
			})
		}
		var duration atomic.Int64
		readers.Go(func() {
			start := time.Now()
			readBlocks(5)
			duration.Store(int64(time.Since(start)))
		})
		readers.Wait()
		require.Less(t, time.Duration(duration.Load()), 15*time.Second)
	})
}
