package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// maxSteps bounds the copies and lost races in one repair.
const maxSteps = 8

// errDeferred ends an attempt that should be repeated, and is no failure.
var errDeferred = errors.New("the repair is deferred")

// goal describes one repair.
type goal struct {
	fingerprint core.Fingerprint
	// isUrgent means that a save waits: copy at full speed, and stop once the content is durable.
	isUrgent bool
	// isConversion asks for the final scheme. Any other repair only completes the listed one, and so frees
	// its slot for the next entry at risk.
	isConversion bool
	// isConcurrent means that another task works on the entry. That may be a long encoding, so this repair
	// still acts while the content is not durable.
	isConcurrent bool
	evacuation
	// sourceSeed, if nonzero, is that of the content's batch.
	sourceSeed uint64
}

type evacuation struct {
	// evacuated, if nonzero, is a node that should give up its blob.
	evacuated core.NodeID
	// isRebalancing means that it should do so only if that lowers the imbalance.
	isRebalancing bool
}

// repairContent returns the blobs that the entry lists once it meets the goal.
func (r *Repairer) repairContent(ctx context.Context, target goal) (core.Content, error) {
	if !target.isUrgent && target.evacuated == 0 {
		// Several tasks can find one entry. They would all make the same copies.
		_, target.isConcurrent = r.active.LoadOrStore(target.fingerprint, nil)
		if !target.isConcurrent {
			defer r.active.Delete(target.fingerprint)
		} else if target.isConversion {
			return core.Content{}, errDeferred
		}
	}
	for range maxSteps {
		entry, err := r.index.Lookup(ctx, target.fingerprint)
		switch {
		case errors.Is(err, core.ErrContentMissing) && !target.isUrgent:
			return core.Content{}, nil
		case err != nil:
			return core.Content{}, err
		case entry.RefCount == 0 && target.evacuated != 0:
			return core.Content{}, nil // not worth rebalancing; it does get repairs, since it may be linked
		}
		next := &step{Repairer: r, goal: target, entry: entry, stored: entry.ToContent(target.fingerprint)}
		isDone, err := next.runStep(ctx)
		mayExceedZoneLimit := target.evacuated != 0 && !target.isRebalancing
		if err == nil && isDone && !mayExceedZoneLimit {
			return next.stored, nil
		}
		if err != nil && !errors.Is(err, core.ErrPrecondition) && !errors.Is(err, core.ErrFenced) {
			return core.Content{}, fmt.Errorf("repair %s: %w", target.fingerprint, err)
		}
		target.evacuated = 0
	}
	return core.Content{}, fmt.Errorf("%w: the repair of %s did not finish in %d steps",
		core.ErrUnavailable, target.fingerprint, maxSteps)
}

// step executes one redundancy.Plan, and ends with at most one change of the entry. If that fails, the
// resolver removes the new blobs.
type step struct {
	*Repairer
	goal
	entry index.Entry
	// stored has the blobs that the entry lists.
	stored core.Content
	// probed has the sources of new fragments, and the answers of their hosts at the start of the step.
	probed redundancy.ProbeResult
	target core.Scheme
	// measuredSize is nonzero if the step has learned the stored size.
	measuredSize int64
}

func (s *step) runStep(ctx context.Context) (isDone bool, _ error) {
	probed := s.probeBlobs(ctx, s.stored, s.isUrgent)
	s.probed = probed
	topology := s.GetTopology()
	isDurable := probed.IsDurable(topology)
	if s.isUrgent && isDurable {
		return true, nil
	}
	if s.isUrgent && probed.HasMaxReplicas() {
		return false, fmt.Errorf("%w: the hosts of %d replicas do not answer", core.ErrUnavailable, len(probed.Replicas))
	}
	if s.isConcurrent && isDurable {
		return false, errDeferred
	}
	if s.isUrgent {
		isDone, err := s.restoreDurability(ctx, topology, probed)
		return isDone, classifyFailure(probed, err)
	}
	if err := s.chooseTarget(ctx, topology, probed); err != nil {
		return false, err
	}
	plan := s.planStep(ctx, topology, probed)
	isDone, err := s.executePlan(ctx, plan)
	if errors.Is(err, core.ErrNoSpace) {
		storedSize := cmp.Or(s.entry.StoredSize, s.entry.Size)
		if narrower, exists := topology.ChooseNarrowerScheme(s.entry.GetClass(), storedSize, plan); exists {
			s.target = narrower
			isDone, err = s.executePlan(ctx, s.planStep(ctx, topology, probed))
		}
	}
	if err != nil && plan.Scheme.IsCoded() && !isDurable && ctx.Err() == nil {
		isDone, err = s.restoreDurability(ctx, topology, probed) // Too few hosts may be alive for the whole code.
	}
	return isDone, classifyFailure(probed, err)
}

func classifyFailure(probed redundancy.ProbeResult, err error) error {
	if err != nil && probed.CombinePresence() == core.Missing && errors.Is(err, core.ErrUnavailable) {
		return fmt.Errorf("%w: too many of its blobs are lost", core.ErrContentMissing)
	}
	return err
}

// restoreDurability adds one blob to content that depends on a single host: a fragment if it can, or else a replica.
func (s *step) restoreDurability(
	ctx context.Context, topology *redundancy.Topology, probed redundancy.ProbeResult,
) (isDone bool, _ error) {
	plan, isCoded := topology.PlanSpareFragment(probed)
	if isCoded && s.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		err := s.addSpareFragment(ctx, plan)
		if err == nil || errors.Is(err, core.ErrPrecondition) || ctx.Err() != nil {
			return false, err
		}
	}
	return s.executePlan(ctx, topology.PlanSecondReplica(probed))
}

// addSpareFragment probes only the new fragment, which is all that the exchange needs (safety rule 9).
func (s *step) addSpareFragment(ctx context.Context, plan redundancy.Plan) error {
	encoding, epoch, err := s.createFragments(ctx, s.probed, plan, s.goal)
	if err != nil {
		return err
	}
	added := core.SubtractLocations(encoding.Fragments, plan.Keep)
	probed := probeHosts(ctx, s.config.Content, isolateBlob(s.stored, added[0]), 1)
	if !s.GetTopology().CanReplaceFragments(plan, added, probed) {
		return fmt.Errorf("%w: no distinct host confirmed the new fragment", core.ErrUnavailable)
	}
	coverage.Mark("repair added one spare fragment")
	exchanged := s.stored
	exchanged.Encoding = &encoding
	_, err = s.relistContent(ctx, exchanged, plan, epoch)
	return err
}

func (s *step) planStep(
	ctx context.Context, topology *redundancy.Topology, probed redundancy.ProbeResult,
) redundancy.Plan {
	if probed.StoredSize = s.entry.StoredSize; s.evacuated != 0 {
		probed.StoredSize = s.config.Content.EstimateReplicaSize(ctx, s.stored).StoredBytes
	}
	if s.isRebalancing {
		return topology.PlanRebalancing(probed, s.target, s.evacuated)
	}
	return topology.PlanStep(probed, s.target, s.evacuated)
}

// chooseTarget asks for the stored size only if a code depends on it.
func (s *step) chooseTarget(
	ctx context.Context, topology *redundancy.Topology, probed redundancy.ProbeResult,
) (err error) {
	if !s.isConversion {
		s.target = topology.ChooseRepairScheme(s.entry.GetClass())
		return nil
	}
	s.target = topology.ChooseScheme(s.entry.GetClass())
	present := probed.SelectLocations(core.Present)
	// The codes may lack space only for the uncompressed size of large content.
	mayBeCoded := s.target.IsCoded() || !s.config.Content.IsSmall(s.entry.Size)
	if !mayBeCoded || s.entry.StoredSize != 0 || len(present) == 0 {
		return nil
	}
	s.measuredSize, err = s.config.Content.FetchStoredSize(ctx, s.fingerprint, present[0])
	s.entry.StoredSize = s.measuredSize
	s.target = topology.ChooseScheme(s.entry.GetClass())
	return err
}

func (s *step) executePlan(ctx context.Context, plan redundancy.Plan) (isDone bool, _ error) {
	switch plan.Action {
	case redundancy.Wait:
		return false, errDeferred
	case redundancy.Copy:
		return s.addReplica(ctx, plan)
	case redundancy.Rebuild, redundancy.Encode:
		return s.addFragments(ctx, plan)
	case redundancy.Trim:
		if err := s.verifyRemaining(ctx, plan.TrimContent(s.stored)); err != nil {
			return false, err
		}
	}
	if plan.Action == redundancy.None && s.measuredSize == 0 {
		return true, nil
	}
	return s.relistContent(ctx, s.stored, plan, s.epochs.Now())
}

func (s *step) addReplica(ctx context.Context, plan redundancy.Plan) (isDone bool, _ error) {
	extended, epoch, err := s.copyReplica(ctx, s.stored, plan, s.isUrgent)
	if err != nil {
		return false, err
	}
	if s.isUrgent {
		// The silent host had little time to answer, so its blob stays listed. The queued repair trims the surplus.
		return s.relistContent(ctx, extended, plan, epoch)
	}
	// The copy may have taken long, or found a source damaged, so verify again.
	probed := s.probeBlobs(ctx, extended, false)
	return s.relistExtended(ctx, extended, s.GetTopology().PlanStep(probed, s.target, s.evacuated), epoch)
}

func (s *step) addFragments(ctx context.Context, plan redundancy.Plan) (isDone bool, _ error) {
	encoding, epoch, err := s.createFragments(ctx, s.probed, plan, s.goal)
	if err != nil {
		return false, err
	}
	extended := s.stored
	extended.Encoding = &encoding
	if plan.Action == redundancy.Encode {
		// The encoder may compress further. Its own overhead must not lift the content into a wider code.
		s.measuredSize = min(encoding.StoredSize, cmp.Or(s.entry.StoredSize, s.entry.Size))
	}
	added := core.SubtractLocations(encoding.Fragments, plan.Keep)
	probed := s.probeBlobs(ctx, extended, false)
	topology := s.GetTopology()
	if !topology.CanReplaceFragments(plan, added, probed) {
		return false, fmt.Errorf("%w: distinct hosts did not confirm %d new fragments", core.ErrUnavailable, len(added))
	}
	return s.relistExtended(ctx, extended, topology.PlanStep(probed, s.target, 0), epoch)
}

// relistExtended is relistContent after a step that has added blobs. If that would unlist more than were added, and keep
// old ones that nobody has hashed, it leaves the surplus to a redundancy.Trim. Hashing now would outlast the new blobs.
func (s *step) relistExtended(
	ctx context.Context, extended core.Content, plan redundancy.Plan, epoch core.Epoch,
) (isDone bool, _ error) {
	listed, remaining := s.stored.ListLocations(), plan.TrimContent(extended).ListLocations()
	keepsOldBlobs := len(core.SubtractLocations(remaining, listed)) < len(remaining)
	if keepsOldBlobs && len(remaining) < len(listed) {
		plan.Keep = nil
	}
	return s.relistContent(ctx, extended, plan, epoch)
}

// relistContent lists the blobs of verified, less those that the plan for them finds surplus.
func (s *step) relistContent(
	ctx context.Context, verified core.Content, plan redundancy.Plan, epoch core.Epoch,
) (isDone bool, _ error) {
	change := index.Relisting{
		Expected: s.stored, Content: plan.TrimContent(verified),
		StoredSize: s.measuredSize, IsFinal: plan.IsComplete(), Epoch: epoch,
	}
	if err := s.index.Relist(ctx, change); err != nil {
		return false, err
	}
	s.stored = change.Content
	return change.IsFinal, nil
}
