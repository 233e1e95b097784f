package watermark_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/shardstub"
)

func waitWithTimeout(t *testing.T, tracker *watermark.Tracker, epoch core.Epoch, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return tracker.WaitUntilAbove(ctx, epoch)
}

func TestWaitersOfOneNodeShareTheirQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount, queryCountUntilRise = 100, 10
		queryCount := 0
		tracker := watermark.NewTracker(shardstub.NewRouter(t, shard.Namespace, 1,
			func(shard.Descriptor, routing.Operation) codec.Message {
				if queryCount++; queryCount < queryCountUntilRise {
					return new(core.Epoch(5))
				}
				return new(core.Epoch(8))
			}), 1)
		errs := make(chan error, waiterCount)
		for range waiterCount {
			go func() { errs <- tracker.WaitUntilAbove(t.Context(), 7) }()
		}
		synctest.Wait()
		require.NoError(t, waitWithTimeout(t, tracker, 4, 2*time.Second), "a lower target must not wait for the others")
		for range waiterCount {
			require.NoError(t, <-errs)
		}
		require.Equal(t, queryCountUntilRise, queryCount)
	})
}

func TestTimeoutDistinguishesALaggingWatermarkFromAnUnavailableCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failureTime := time.Now().Add(10 * time.Second)
		tracker := watermark.NewTracker(shardstub.NewRouter(t, shard.Namespace, 1,
			func(shard.Descriptor, routing.Operation) codec.Message {
				if time.Now().After(failureTime) {
					return nil
				}
				return new(core.Epoch(5))
			}), 1)
		err := waitWithTimeout(t, tracker, 7, 5*time.Second)
		require.ErrorIs(t, err, watermark.ErrLagging)
		require.ErrorIs(t, err, core.ErrUnavailable)
		require.ErrorContains(t, err, "it is at epoch 5")

		time.Sleep(time.Until(failureTime))
		err = waitWithTimeout(t, tracker, 7, 5*time.Second)
		require.NotErrorIs(t, err, watermark.ErrLagging)
		require.ErrorContains(t, err, "did not answer")
	})
}
