package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// maxRetriedRequests bounds the requests of one shard that retry from memory. Further ones that
// fail wait for the next pass over the queue.
const maxRetriedRequests = 256

// unknownTolerance is below that of any content.
const unknownTolerance = -3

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
func (r *Repairer) repairRequested(ctx context.Context, leader *multiraft.Leader) {
	worker := &requestWorker{Repairer: r, warning: rate.Sometimes{Interval: retryInterval}}
	defer r.Progress.lost.Range(func(fingerprint, _ any) bool {
		r.Progress.lost.CompareAndDelete(fingerprint, worker)
		return true
	})
	defer worker.running.Wait()
	// The requests of a failed disk share seeks only if a whole pass is ordered together.
	var requests []index.RepairRequest
	queue := index.NewRepairQueue(func(_ context.Context, page []index.RepairRequest) {
		requests = append(requests, slices.DeleteFunc(page, worker.isStarted)...)
	})
	queue.FinishPass = func() {
		worker.startRequests(ctx, requests)
		requests = nil
	}
	queue.Run(ctx, leader)
}

func (w *requestWorker) isStarted(request index.RepairRequest) bool {
	_, isStarted := w.started.Load(request.Fingerprint)
	return isStarted
}

// orderRequests puts the content whose entry it cannot get first, each in a batch of its own.
func (w *requestWorker) orderRequests(ctx context.Context, fingerprints []core.Fingerprint) []batch {
	var candidates []candidate
	topology := w.GetTopology()
	for page := range slices.Chunk(fingerprints, maxBatchLength) {
		for position, answer := range w.index.LookupEach(ctx, page) {
			added := candidate{fingerprint: page[position], tolerance: unknownTolerance}
			if answer.Err == nil {
				added = w.newCandidate(topology, page[position], &answer.Entry, nil)
				added.tolerance-- // The prediction counts the blob that the request is about.
			}
			candidates = append(candidates, added)
		}
	}
	batches := w.orderCandidates(ctx, candidates)
	for position := range batches {
		batches[position].isRequested = true
	}
	return batches
}

// startRequests blocks only while it orders requests, and while all background slots are taken.
func (w *requestWorker) startRequests(ctx context.Context, requests []index.RepairRequest) {
	var fingerprints []core.Fingerprint
	byFingerprint := map[core.Fingerprint]index.RepairRequest{}
	for _, request := range requests {
		fingerprints, byFingerprint[request.Fingerprint] = append(fingerprints, request.Fingerprint), request
		w.Progress.addRequest(request.Fingerprint)
	}
	defer func() {
		for fingerprint := range byFingerprint { // those without a goroutine
			w.Progress.removeRequest(fingerprint)
		}
	}()
	for job := range w.iterateJobs(ctx, w.orderRequests(ctx, fingerprints), &w.running) {
		request, tolerance := byFingerprint[job.candidates[0].fingerprint], job.candidates[0].tolerance
		w.started.Store(request.Fingerprint, nil)
		if !w.backgroundSlots.acquireSlot(ctx, tolerance) {
			return
		}
		w.startedCount.Add(1)
		delete(byFingerprint, request.Fingerprint)
		w.running.Go(func() {
			w.runRequest(ctx, request, goal{fingerprint: request.Fingerprint, sourceSeed: job.sourceSeed}, tolerance)
			w.Progress.removeRequest(request.Fingerprint)
			w.startedCount.Add(-1)
			w.started.Delete(request.Fingerprint)
		})
	}
}

// runRequest takes over a background slot, and holds none between attempts.
func (w *requestWorker) runRequest(ctx context.Context, request index.RepairRequest, target goal, tolerance int) {
	for {
		_, err := w.repairContent(ctx, target)
		if isSourceless(err) {
			w.Progress.lost.Store(request.Fingerprint, w)
		} else if err == nil {
			w.Progress.lost.Delete(request.Fingerprint)
		}
		w.isPassFailing.Store(err != nil)
		w.backgroundSlots.releaseSlot()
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
		if !core.Sleep(ctx, retryInterval) || w.startedCount.Load() > maxRetriedRequests ||
			!w.backgroundSlots.acquireSlot(ctx, tolerance) {
			return
		}
	}
}
