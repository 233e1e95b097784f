package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// retryInterval separates the passes over repairs that have failed.
const retryInterval = 3 * time.Second

// RepairAll repairs each of fingerprints in the background, in order, and reports which are done.
// If evacuated is nonzero, it also moves their blobs off that node.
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
			} else if r.countFailure(ctx, err) {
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

// listContentOnNodes returns the content of the leader's shard that has a blob on one of nodes: first that
// with the least redundancy left, and of that the most referenced.
func (r *Repairer) listContentOnNodes(leader *shard.Leader, nodes []core.NodeID) ([]core.Fingerprint, error) {
	type candidate struct {
		fingerprint core.Fingerprint
		tolerance   int
		refCount    int64
	}
	var candidates []candidate
	topology := r.GetTopology()
	err := leader.Read(func(reader *shard.Reader) {
		for fingerprint, entry := range index.ScanEntriesOnNodes(reader, nodes) {
			tolerance := redundancy.PredictProbe(topology, entry.ToContent(fingerprint)).CountToleratedFailures(topology)
			candidates = append(candidates, candidate{fingerprint, tolerance, entry.RefCount})
		}
	})
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.tolerance, b.tolerance), cmp.Compare(b.refCount, a.refCount))
	})
	fingerprints := make([]core.Fingerprint, len(candidates))
	for position := range candidates {
		fingerprints[position] = candidates[position].fingerprint
	}
	return fingerprints, err
}

// evacuateNodes is the task that replaces the blobs on dead, draining and removed nodes. A
// draining node still serves its blobs, so they come last.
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
		degraded, lostErr := r.listContentOnNodes(leader, lost)
		moving, drainingErr := r.listContentOnNodes(leader, draining)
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
