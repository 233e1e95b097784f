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
	// active has the core.Fingerprint of each request that has a goroutine, and activeCount counts them.
	active      sync.Map
	activeCount atomic.Int64
	warning     rate.Sometimes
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
		if _, isActive := w.active.LoadOrStore(request.Fingerprint, nil); isActive {
			continue
		}
		if w.backgroundSlots.Acquire(ctx, 1) != nil {
			return
		}
		w.activeCount.Add(1)
		w.Progress.QueuedCount.Add(1)
		w.running.Go(func() {
			w.runRequest(ctx, request)
			w.Progress.QueuedCount.Add(-1)
			w.activeCount.Add(-1)
			w.active.Delete(request.Fingerprint)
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
		w.Progress.countFailure(err)
		w.warning.Do(func() { w.config.Logger.Warn("repair failed", "error", err) })
		if !core.Sleep(ctx, retryInterval) || w.activeCount.Load() > maxRetriedRequests || w.backgroundSlots.Acquire(ctx, 1) != nil {
			return
		}
	}
}

// requestThirdReplicas is the task that requests a repair of the content that became widely shared
// while only two hosts were usable. It checks at its start, and whenever a third host appears.
func (r *Repairer) requestThirdReplicas(ctx context.Context, leader *shard.Leader) {
	for isChecked := false; ctx.Err() == nil; {
		_, membersChanged := r.config.Members.ListMembers()
		if CountUsableHosts(r.config.Members) <= index.MinReplicaCount {
			isChecked = false
		} else if !isChecked {
			fingerprints, err := index.ListContentWithoutThirdReplica(leader)
			if err == nil {
				err = r.index.RequestRepairs(ctx, fingerprints)
			}
			leader.LogFailure(ctx, "request third replicas", err)
			// After a change of members during the check, the third host may have left and returned.
			_, latest := r.config.Members.ListMembers()
			if isChecked = err == nil && latest == membersChanged; !isChecked {
				core.Sleep(ctx, retryInterval)
				continue
			}
		}
		select {
		case <-membersChanged:
		case <-ctx.Done():
		}
	}
}
