package repair

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// retryInterval separates the passes over repairs that have failed.
const retryInterval = 3 * time.Second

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
		batches = append(batches, batch{candidates: []candidate{{fingerprint: fingerprint}}})
	}
	return r.runPass(ctx, batches, evacuated, queued, func() bool { return false })
}

// runPass is RepairAll for a task that retries: failed repairs stay in queued until its next pass.
// It starts no further repair once isObsolete returns true.
func (r *Repairer) runPass(
	ctx context.Context, batches []batch, evacuated evacuation, queued *contribution, isObsolete func() bool,
) (isDone []bool) {
	isDone = make([]bool, countCandidates(batches))
	isCounted := r.Progress.countUnrequested(batches, queued)
	var running sync.WaitGroup
	defer running.Wait()
	var logOnce sync.Once
	runRepair := func(target goal, position int) {
		defer r.backgroundSlots.Release(1)
		_, err := r.repairContent(ctx, target)
		r.isPassFailing.Store(err != nil)
		if isDone[position] = err == nil; err == nil && isCounted[position] {
			queued.decrementValue()
		} else if err != nil && r.countFailure(ctx, err) {
			logOnce.Do(func() { r.config.Logger.Warn("repair failed", "batch_size", len(isDone), "first_error", err) })
		}
	}
	startedCount := 0
	for target := range r.iterateGoals(ctx, batches, &running) {
		if isObsolete() || r.backgroundSlots.Acquire(ctx, 1) != nil {
			break
		}
		target.evacuation = evacuated
		position := startedCount
		running.Go(func() { runRepair(target, position) })
		startedCount++
	}
	return isDone
}

// iterateGoals yields the contents of batches in order, and prefetches the next batch as a member of running.
func (r *Repairer) iterateGoals(ctx context.Context, batches []batch, running *sync.WaitGroup) iter.Seq[goal] {
	return func(yield func(goal) bool) {
		for index, current := range batches {
			if index == 0 {
				r.prefetchBatch(ctx, current)
			}
			if index+1 < len(batches) {
				running.Go(func() { r.prefetchBatch(ctx, batches[index+1]) })
			}
			for _, content := range current.candidates {
				if !yield(goal{fingerprint: content.fingerprint, sourceSeed: current.sourceSeed}) {
					return
				}
			}
		}
	}
}

// listDepartingNodes returns the dead or removed members, and the draining ones that still run.
func listDepartingNodes(members []core.Member) (lost, draining []core.NodeID) {
	for _, member := range members {
		if member.Role == core.Removed || member.Liveness == core.Dead {
			lost = append(lost, member.ID)
		} else if member.NeedsReplacement() {
			draining = append(draining, member.ID)
		}
	}
	return lost, draining
}

// evacuateNodes is the task that replaces the blobs on dead, draining and removed nodes. A
// draining node still serves its blobs, so they come last.
func (r *Repairer) evacuateNodes(ctx context.Context, leader *multiraft.Leader) {
	queued := &contribution{total: &r.Progress.QueuedCount}
	degradedShards := &contribution{total: &r.Progress.DegradedShardCount}
	defer queued.setValue(0)
	defer degradedShards.setValue(0)
	for ctx.Err() == nil {
		members, membersChanged := r.config.Members.ListMembers()
		lost, draining := listDepartingNodes(members)
		var shardChanged <-chan struct{}
		if len(lost)+len(draining) > 0 {
			// A late commit can still put content on such a node.
			shardChanged = leader.Changed()
		}
		degraded, lostErr := r.listContentOnNodes(ctx, leader, lost)
		moving, drainingErr := r.listContentOnNodes(ctx, leader, draining)
		degradedShards.setValue(min(len(degraded), 1))
		// A pass can take hours, and the content of a node that dies meanwhile must not wait for it.
		isDone := r.runPass(ctx, slices.Concat(degraded, moving), evacuation{}, queued, func() bool {
			currentMembers, _ := r.config.Members.ListMembers()
			currentLost, _ := listDepartingNodes(currentMembers)
			return !slices.Equal(currentLost, lost)
		})
		if !slices.Contains(isDone[:countCandidates(degraded)], false) {
			degradedShards.setValue(0)
		}
		if lostErr == nil && drainingErr == nil && !slices.Contains(isDone, false) {
			select {
			case <-membersChanged:
				continue
			case <-shardChanged:
			case <-ctx.Done():
			}
		}
		core.Sleep(ctx, retryInterval)
	}
}
