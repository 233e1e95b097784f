package repair

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// departures holds the members whose blobs are to be replaced.
type departures struct {
	// lost has the dead or removed members, and draining the draining ones that still run.
	lost, draining []core.NodeID
	// awaited and inMaintenance are subsets of lost.
	awaited, inMaintenance []core.NodeID
	// changed is closed when the members change.
	changed <-chan struct{}
}

func (r *Repairer) listDepartures() (listed departures) {
	var members []core.Member
	members, listed.changed = r.config.Members.ListMembers()
	for position := range members {
		member := &members[position]
		if member.Role == core.Removed || member.Liveness == core.Dead {
			listed.lost = append(listed.lost, member.ID)
		} else if member.NeedsReplacement() {
			listed.draining = append(listed.draining, member.ID)
		}
		if member.IsAwaited() {
			listed.awaited = append(listed.awaited, member.ID)
		}
		if member.IsAwaited() && member.MaintenanceUntil != 0 {
			listed.inMaintenance = append(listed.inMaintenance, member.ID)
		}
	}
	return listed
}

// isOutdated reports whether the departures differ from known now. If they do not, it renews known.changed.
func (r *Repairer) isOutdated(known *departures) bool {
	select {
	case <-known.changed:
	default:
		return false
	}
	current := r.listDepartures()
	if !slices.Equal(current.lost, known.lost) || !slices.Equal(current.draining, known.draining) ||
		!slices.Equal(current.awaited, known.awaited) || !slices.Equal(current.inMaintenance, known.inMaintenance) {
		return true
	}
	known.changed = current.changed
	return false
}

// evacuateNodes is the task that replaces the blobs on dead, draining and removed nodes. A
// draining node still serves its blobs, so they come last.
func (r *Repairer) evacuateNodes(ctx context.Context, leader *multiraft.Leader) {
	queued, deferred := &contribution{total: &r.Progress.QueuedCount}, &contribution{total: &r.Progress.DeferredCount}
	degradedShards := &contribution{total: &r.Progress.DegradedShardCount}
	defer queued.setValue(0)
	defer deferred.setValue(0)
	defer degradedShards.setValue(0)
	for ctx.Err() == nil {
		known, start := r.listDepartures(), time.Now()
		var shardChanged <-chan struct{}
		if len(known.lost)+len(known.draining) > 0 {
			// A late commit can still put content on such a node.
			shardChanged = leader.Changed()
		}
		degraded, deferredCount, lostErr := r.listContentOnNodes(ctx, leader, known.lost)
		interval := max(retryInterval, measurementSpacing*time.Since(start))
		moving, _, drainingErr := r.listContentOnNodes(ctx, leader, known.draining)
		deferred.setValue(deferredCount)
		degradedShards.setValue(min(len(degraded)+deferredCount, 1))
		// A pass can take hours, and the content of a node that dies meanwhile must not wait for it.
		duringPass := known
		isDone := r.runPass(ctx, slices.Concat(degraded, moving), evacuation{}, queued, func() bool {
			return r.isOutdated(&duringPass)
		})
		if !slices.Contains(isDone[:countCandidates(degraded)], false) {
			degradedShards.setValue(min(deferredCount, 1))
		}
		hasFailed := lostErr != nil || drainingErr != nil || slices.Contains(isDone, false)
		if hasFailed || deferredCount == 0 {
			interval = retryInterval
		}
		r.waitForNextPass(ctx, known, interval, hasFailed, shardChanged)
	}
}

// waitForNextPass returns as soon as known is outdated. Otherwise it waits for interval, which bounds the cost of rereading
// deferred entries, and for a cause: hasCause, or any change of the members or the shard.
func (r *Repairer) waitForNextPass(
	ctx context.Context, known departures, interval time.Duration, hasCause bool, shardChanged <-chan struct{},
) {
	for elapsed := time.After(interval); elapsed != nil || !hasCause; {
		select {
		case <-elapsed:
			elapsed = nil
		case <-shardChanged:
			hasCause, shardChanged = true, nil
		case <-known.changed:
			if hasCause = true; r.isOutdated(&known) {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// listContentOnNodes returns the content of the leader's shard that has a blob on one of nodes, and whose repair is due.
func (r *Repairer) listContentOnNodes(
	ctx context.Context, leader *multiraft.Leader, nodes []core.NodeID,
) (due []batch, deferredCount int, _ error) {
	var candidates []candidate
	topology := r.GetTopology()
	err := leader.Read(func(reader *fsm.Reader) {
		for fingerprint, entry := range index.ScanEntriesOnNodes(reader, nodes) {
			stored := entry.ToContent(fingerprint)
			if topology.CanDeferRepair(stored) {
				deferredCount++
				continue
			}
			added := r.newCandidate(topology, fingerprint, entry, nodes)
			added.smallSize, added.keptNodeSum = r.describeSmallReplicas(stored, nodes)
			candidates = append(candidates, added)
		}
	})
	if deferredCount > 0 {
		coverage.Mark("repair was deferred for an awaited node")
	}
	return r.orderCandidates(ctx, candidates), deferredCount, err
}
