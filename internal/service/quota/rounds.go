package quota

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
)

const roundsPerSecond = 5

// rounds lets concurrent callers share the runs of a function, and limits their rate.
type rounds struct {
	run          func(context.Context)
	timeout      time.Duration
	limiter      *rate.Limiter
	lock         *semaphore.Weighted
	startedCount atomic.Uint64
}

func newRounds(timeout time.Duration, run func(context.Context)) *rounds {
	limiter := rate.NewLimiter(roundsPerSecond, roundsPerSecond)
	return &rounds{run: run, timeout: timeout, limiter: limiter, lock: semaphore.NewWeighted(1)}
}

// awaitRound returns after a run that began after the call.
func (r *rounds) awaitRound(ctx context.Context) error {
	previousCount := r.startedCount.Load()
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: wait for the usage of a prefix: %s", core.ErrUnavailable, err.Error())
	}
	defer r.lock.Release(1)
	if r.startedCount.Load() == previousCount {
		time.Sleep(r.limiter.Reserve().Delay())
		r.startedCount.Add(1)
		// Other callers depend on this run.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.timeout)
		defer cancel()
		r.run(ctx)
	}
	return nil
}
