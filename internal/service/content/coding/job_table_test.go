package coding

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

func TestJobHasOneCallerAndEndsWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, durations := time.Now(), make(chan time.Duration, 2)
		table := &jobTable{ctx: t.Context(), jobs: map[jobKey]*runningJob{}}
		table.execute = func(ctx context.Context, _ *Job) (*jobResult, error) {
			<-ctx.Done()
			durations <- time.Since(start)
			return nil, ctx.Err()
		}
		runWithTimeout := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := table.runJob(ctx, &Job{})
			return err
		}
		require.ErrorIs(t, runWithTimeout(time.Minute), context.DeadlineExceeded)
		time.AfterFunc(time.Minute, func() { _ = runWithTimeout(8 * time.Minute) })
		require.ErrorIs(t, runWithTimeout(time.Hour), errJobTakenOver)
		require.Equal(t, 20*time.Minute+blobrpc.IdleTimeout, <-durations)
	})
}
