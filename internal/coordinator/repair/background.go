package repair

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// retryInterval separates the passes over repairs that have failed.
const retryInterval = 3 * time.Second

// optionalTolerance ranks a move behind the repairs of all content that has lost a blob.
const optionalTolerance = 4

// RepairAll repairs each of fingerprints in the background, in order, and reports which are done.
// If evacuated is nonzero, it also moves their blobs off that node.
func (r *Repairer) RepairAll(
	ctx context.Context, fingerprints []core.Fingerprint, evacuated core.NodeID,
) (isDone []bool) {
	return r.repairEach(ctx, fingerprints, evacuation{evacuated: evacuated})
}

// RebalanceAll is RepairAll for a source with excess bytes. It moves blobs only to nodes that have none afterwards.
func (r *Repairer) RebalanceAll(ctx context.Context, fingerprints []core.Fingerprint, source core.NodeID) {
	r.repairEach(ctx, fingerprints, evacuation{evacuated: source, isRebalancing: true})
}

func (r *Repairer) repairEach(ctx context.Context, fingerprints []core.Fingerprint, evacuated evacuation) []bool {
	queued := &contribution{total: &r.Progress.QueuedCount}
	defer queued.setValue(0)
	var batches []batch
	for _, fingerprint := range fingerprints {
		batches = append(batches, batch{candidates: []candidate{{fingerprint: fingerprint, tolerance: optionalTolerance}}})
	}
	return r.runPass(ctx, batches, evacuated, queued, func() bool { return false })
}

// pass repairs some batches once.
type pass struct {
	*Repairer
	evacuation
	queued *contribution
	// isDone and isCounted have an element for each candidate. The latter means that queued includes it.
	isDone, isCounted []bool
	running           sync.WaitGroup
	logOnce           sync.Once
}

// runPass is RepairAll for a task that retries: failed repairs stay in queued until its next pass.
// It starts no further repair once isObsolete returns true.
func (r *Repairer) runPass(
	ctx context.Context, batches []batch, evacuated evacuation, queued *contribution, isObsolete func() bool,
) (isDone []bool) {
	p := &pass{Repairer: r, evacuation: evacuated, queued: queued, isDone: make([]bool, countCandidates(batches))}
	p.isCounted = r.Progress.countUnrequested(batches, queued)
	defer p.running.Wait()
	startedCount := 0
	for job := range r.iterateJobs(ctx, batches, &p.running) {
		if isObsolete() || !r.backgroundSlots.acquireSlot(ctx, job.candidates[0].tolerance) {
			break
		}
		firstPosition := startedCount
		p.running.Go(func() { p.runJob(ctx, job, firstPosition) })
		startedCount += len(job.candidates)
	}
	return p.isDone
}

// runJob takes over a background slot. Each content that a batch of small replicas leaves needs a slot of its own.
func (p *pass) runJob(ctx context.Context, job batch, firstPosition int) {
	if job.candidates[0].smallSize == 0 {
		p.repairCandidate(ctx, job.candidates[0], job.sourceSeed, firstPosition)
		return
	}
	isDone := p.replaceSmallReplicas(ctx, job.candidates)
	hasSlot := true
	for itemIndex, current := range job.candidates {
		if isDone[itemIndex] {
			p.recordSuccess(firstPosition + itemIndex)
		} else if hasSlot || p.backgroundSlots.acquireSlot(ctx, current.tolerance) {
			hasSlot = false
			p.running.Go(func() { p.repairCandidate(ctx, current, job.sourceSeed, firstPosition+itemIndex) })
		}
	}
	if hasSlot {
		p.backgroundSlots.releaseSlot()
	}
}

// repairCandidate takes over a background slot.
func (p *pass) repairCandidate(ctx context.Context, current candidate, sourceSeed uint64, position int) {
	defer p.backgroundSlots.releaseSlot()
	_, err := p.repairContent(ctx, goal{fingerprint: current.fingerprint, sourceSeed: sourceSeed, evacuation: p.evacuation})
	p.isPassFailing.Store(err != nil)
	if err == nil {
		p.recordSuccess(position)
	} else if p.countFailure(ctx, err) {
		p.logOnce.Do(func() { p.config.Logger.Warn("repair failed", "batch_size", len(p.isDone), "first_error", err) })
	}
}

func (p *pass) recordSuccess(position int) {
	if p.isDone[position] = true; p.isCounted[position] {
		p.queued.decrementValue()
	}
}

// iterateJobs yields, in order, each batch of small replicas and each single content of the other batches. It prefetches
// the next batch as a member of running.
func (r *Repairer) iterateJobs(ctx context.Context, batches []batch, running *sync.WaitGroup) iter.Seq[batch] {
	return func(yield func(batch) bool) {
		for index, current := range batches {
			if index == 0 {
				r.prefetchBatch(ctx, current)
			}
			if index+1 < len(batches) {
				running.Go(func() { r.prefetchBatch(ctx, batches[index+1]) })
			}
			jobLength := 1
			if current.candidates[0].smallSize > 0 {
				jobLength = len(current.candidates)
			}
			for candidates := range slices.Chunk(current.candidates, jobLength) {
				if !yield(batch{candidates: candidates, sourceSeed: current.sourceSeed}) {
					return
				}
			}
		}
	}
}
