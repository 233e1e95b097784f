package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// retryInterval separates the passes over repairs that have failed.
const retryInterval = 3 * time.Second

// RepairAll repairs each of fingerprints in the background, in order, and reports which are done.
// If evacuated is nonzero, it also moves their replicas off that node.
func (r *Repairer) RepairAll(ctx context.Context, fingerprints []core.Fingerprint, evacuated core.NodeID) (isDone []bool) {
	queued := &contribution{total: &r.Progress.QueuedCount}
	defer queued.setValue(0)
	return r.runPass(ctx, fingerprints, evacuated, queued, func() bool { return false })
}

// runPass is RepairAll for a task that retries: failed repairs stay in queued until its next pass.
// It starts no further repair once isObsolete returns true.
func (r *Repairer) runPass(ctx context.Context, fingerprints []core.Fingerprint, evacuated core.NodeID, queued *contribution, isObsolete func() bool) (isDone []bool) {
	isDone = make([]bool, len(fingerprints))
	var running sync.WaitGroup
	var logOnce sync.Once
	queued.setValue(len(fingerprints))
	for position, fingerprint := range fingerprints {
		if isObsolete() || r.backgroundSlots.Acquire(ctx, 1) != nil {
			break
		}
		running.Go(func() {
			defer r.backgroundSlots.Release(1)
			_, err := r.repairContent(ctx, goal{fingerprint: fingerprint, evacuated: evacuated})
			if isDone[position] = err == nil; err == nil {
				queued.decrementValue()
			} else if ctx.Err() == nil {
				r.Progress.countFailure(err)
				logOnce.Do(func() { r.config.Logger.Warn("repair failed", "batch_size", len(fingerprints), "first_error", err) })
			}
		})
	}
	running.Wait()
	return isDone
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

// evacuateNodes is the task that replaces the replicas on dead, draining and removed nodes. A
// draining node still serves its replicas, so they come last.
func (r *Repairer) evacuateNodes(ctx context.Context, leader *shard.Leader) {
	queued, degradedShards := &contribution{total: &r.Progress.QueuedCount}, &contribution{total: &r.Progress.DegradedShardCount}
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
		degraded, lostErr := index.ListContentOnNodes(leader, lost)
		moving, drainingErr := index.ListContentOnNodes(leader, draining)
		degradedShards.setValue(min(len(degraded), 1))
		// A pass can take hours, and the content of a node that dies meanwhile must not wait for it.
		isDone := r.runPass(ctx, slices.Concat(degraded, moving), 0, queued, func() bool {
			currentMembers, _ := r.config.Members.ListMembers()
			currentLost, _ := listDepartingNodes(currentMembers)
			return !slices.Equal(currentLost, lost)
		})
		if !slices.Contains(isDone[:len(degraded)], false) {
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
