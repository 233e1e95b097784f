package repair

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// maxRetriedRequests bounds the requests of one shard that retry from memory. Further ones that
// fail wait for the next pass over the queue.
const maxRetriedRequests = 256

// requestWorker performs the requested repairs of one shard. Each runs and retries on its own
// goroutine, so one that is slow or keeps failing takes one background slot and delays no other.
type requestWorker struct {
	*Repairer
	running sync.WaitGroup
	// started has the core.Fingerprint of each request that has a goroutine, and startedCount counts them.
	started      sync.Map
	startedCount atomic.Int64
	warning      rate.Sometimes
}

// repairRequested is the task that empties the index's repair queue.
func (r *Repairer) repairRequested(ctx context.Context, leader *shard.Leader) {
	worker := &requestWorker{Repairer: r, warning: rate.Sometimes{Interval: retryInterval}}
	defer worker.running.Wait()
	index.NewRepairTask(worker.startRequests)(ctx, leader)
}

// startRequests blocks only while all background slots are taken.
func (w *requestWorker) startRequests(ctx context.Context, requests []index.RepairRequest) {
	for _, request := range requests {
		if _, isStarted := w.started.LoadOrStore(request.Fingerprint, nil); isStarted {
			continue
		}
		if w.backgroundSlots.Acquire(ctx, 1) != nil {
			return
		}
		w.startedCount.Add(1)
		w.Progress.QueuedCount.Add(1)
		w.running.Go(func() {
			w.runRequest(ctx, request)
			w.Progress.QueuedCount.Add(-1)
			w.startedCount.Add(-1)
			w.started.Delete(request.Fingerprint)
		})
	}
}

// runRequest takes over a background slot, and holds none between attempts.
func (w *requestWorker) runRequest(ctx context.Context, request index.RepairRequest) {
	for {
		_, err := w.repairContent(ctx, goal{fingerprint: request.Fingerprint})
		w.backgroundSlots.Release(1)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			w.index.FinishRepair(ctx, request)
			return
		}
		if w.countFailure(ctx, err) {
			w.warning.Do(func() { w.config.Logger.Warn("repair failed", "error", err) })
		}
		if !core.Sleep(ctx, retryInterval) || w.startedCount.Load() > maxRetriedRequests || w.backgroundSlots.Acquire(ctx, 1) != nil {
			return
		}
	}
}
