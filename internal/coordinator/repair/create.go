package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// The functions in this file create pending blobs, and change no entry.

// maxTargetFailures bounds the attempts of createFragments.
const maxTargetFailures = 8

// copyReplica returns stored with a new replica. That follows those of plan.Keep, so the next plan prefers
// it to the others. An urgent copy comes last, because it only stands in for a host that may yet answer.
func (r *Repairer) copyReplica(
	ctx context.Context, stored core.Content, plan redundancy.Plan, isUrgent bool,
) (core.Content, core.Epoch, error) {
	replicate := r.config.Content.ReplicateInBackground
	if isUrgent {
		replicate = r.config.Content.Replicate
	}
	added, epoch, err := replicate(ctx, stored, plan.Keep, plan.Excluded...)
	if err != nil {
		return core.Content{}, 0, err
	}
	coverage.Mark("repair copied a blob")
	r.Progress.CopiedBytes.Add(stored.Size)
	preferred := plan.Keep
	if isUrgent {
		preferred = stored.Replicas
	}
	stored.Replicas = slices.Concat(preferred, []core.Location{added},
		core.SubtractLocations(stored.Replicas, preferred))
	return stored, epoch, nil
}

// createFragments returns an encoding that has the fragments of plan.Keep, and new ones beside them. It replaces a
// target that fails, because the placement groups would select the same one for every later attempt.
func (r *Repairer) createFragments(
	ctx context.Context, source redundancy.ProbeResult, plan redundancy.Plan, purpose goal,
) (core.Encoding, core.Epoch, error) {
	stored, keptNodes := source.Content, core.ListNodes(plan.Keep)
	size, excluded := r.config.Content.EstimateReplicaSize(ctx, stored), slices.Clip(plan.Excluded)
	var firstErr error
	for range maxTargetFailures {
		targets, err := r.config.Content.ChooseNodes(plan.Scheme, size, keptNodes, excluded)
		if err == nil {
			err = r.checkZoneLimits(source, plan, targets, excluded)
		}
		if err != nil && r.GetTopology().WaitsForZone(plan.Scheme) {
			return core.Encoding{}, 0, errDeferred
		}
		if err != nil {
			return core.Encoding{}, 0, cmp.Or(firstErr, err)
		}
		encoding, epoch, err := r.writeFragments(ctx, stored, plan, targets, purpose)
		failure, isTargetFailure := errors.AsType[*blobrpc.TargetError](err)
		if !isTargetFailure || ctx.Err() != nil {
			return encoding, epoch, err
		}
		r.config.Content.Peers.RecordFailure(failure.Node, err)
		firstErr, excluded = cmp.Or(firstErr, err), append(excluded, failure.Node)
	}
	return core.Encoding{}, 0, firstErr
}

// checkZoneLimits refuses targets that would make the content depend on a zone during the outage of another. Those of
// excluded that an optional move has not chosen to avoid count as absent.
func (r *Repairer) checkZoneLimits(source redundancy.ProbeResult, plan redundancy.Plan, targets, excluded []core.NodeID) error {
	planned := &core.Encoding{Scheme: plan.Scheme, Fragments: slices.Clone(plan.Keep)}
	for _, node := range targets {
		planned.Fragments = append(planned.Fragments, core.Location{Node: node})
	}
	if plan.IsOptional {
		excluded = excluded[len(plan.Excluded):]
	}
	if r.GetTopology().AddsZoneDependency(source, core.Content{Encoding: planned}, excluded) {
		return fmt.Errorf("%w: without the absent hosts, %s would not survive the loss of a zone", core.ErrUnavailable, plan.Scheme)
	}
	return nil
}

// writeFragments is one attempt of createFragments.
func (r *Repairer) writeFragments(
	ctx context.Context, stored core.Content, plan redundancy.Plan, targets []core.NodeID, purpose goal,
) (core.Encoding, core.Epoch, error) {
	if plan.Action == redundancy.Encode {
		return r.config.Content.Encode(ctx, stored, plan.Scheme, targets)
	}
	targetsByIndex := map[int]core.NodeID{}
	for fragmentIndex, location := range stored.Encoding.Fragments {
		if !slices.Contains(plan.Keep, location) {
			targetsByIndex[fragmentIndex] = targets[len(targetsByIndex)]
		}
	}
	return r.rebuildFragments(ctx, stored, targetsByIndex, purpose)
}

func (r *Repairer) rebuildFragments(
	ctx context.Context, stored core.Content, targets map[int]core.NodeID, purpose goal,
) (_ core.Encoding, epoch core.Epoch, err error) {
	var rebuilt map[int]core.Location
	if purpose.isUrgent {
		rebuilt, epoch, err = r.config.Content.RebuildUrgently(ctx, stored, targets)
	} else {
		rebuilt, epoch, err = r.config.Content.Rebuild(ctx, stored, targets, cmp.Or(purpose.sourceSeed, rand.Uint64()))
	}
	if err != nil {
		return core.Encoding{}, 0, err
	}
	encoding := *stored.Encoding
	encoding.Fragments = slices.Clone(encoding.Fragments)
	for fragmentIndex, location := range rebuilt {
		encoding.Fragments[fragmentIndex] = location
		r.Progress.CopiedBytes.Add(encoding.StoredSize / int64(encoding.Scheme.DataCount))
	}
	return encoding, epoch, nil
}
