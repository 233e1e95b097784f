package repair

import (
	"context"
	"math"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// This file replaces the small replicas of a batch together: one call and one fsync for each target, one probe for each
// host, and one log write. It takes only the plain case, and leaves all others to repairContent.
// See journal/small-repairs.md.

// describeSmallReplicas returns candidate.smallSize and candidate.keptNodeSum.
func (r *Repairer) describeSmallReplicas(stored core.Content, departing []core.NodeID) (size int64, keptNodeSum core.NodeID) {
	if stored.Encoding != nil || !r.config.Content.IsSmall(stored.Size) {
		return 0, 0
	}
	for _, replica := range stored.Replicas {
		if !slices.Contains(departing, replica.Node) {
			keptNodeSum += replica.Node
		}
	}
	return stored.Size, keptNodeSum
}

// replacement is the repair of one content of a batch.
type replacement struct {
	// position is that in the batch.
	position int
	stored   core.Content
	target   core.Scheme
	// kept has the replicas that stay, followed by the added ones. epoch is the lowest of those added.
	kept  []core.Location
	epoch core.Epoch
}

// replaceSmallReplicas reports which of candidates it has brought to their target scheme.
func (r *Repairer) replaceSmallReplicas(ctx context.Context, candidates []candidate) (isDone []bool) {
	isDone = make([]bool, len(candidates))
	fingerprints, topology := listFingerprints(candidates), r.GetTopology()
	var replacements []*replacement
	for position, answer := range r.index.LookupEach(ctx, fingerprints) {
		planned, isPlain := planReplacement(topology, fingerprints[position], &answer.Entry)
		if answer.Err != nil || !isPlain {
			continue
		}
		if _, isConcurrent := r.active.LoadOrStore(fingerprints[position], nil); !isConcurrent {
			defer r.active.Delete(fingerprints[position])
			planned.position, replacements = position, append(replacements, planned)
		}
	}
	r.copyReplacements(ctx, replacements)
	replacements = slices.DeleteFunc(replacements, func(current *replacement) bool { return current.epoch == math.MaxUint64 })
	changes := r.verifyReplacements(ctx, replacements)
	for resultIndex, err := range r.index.RelistAll(ctx, changes) {
		if err == nil && changes[resultIndex].IsFinal {
			coverage.Mark("small replicas were replaced in a batch")
			isDone[replacements[resultIndex].position] = true
		}
	}
	return isDone
}

// planReplacement needs no probe, because a prediction can justify a copy. The case is not plain if a host may be
// rebooting, or if more replicas would be unlisted than added.
func planReplacement(
	topology *redundancy.Topology, fingerprint core.Fingerprint, entry *index.Entry,
) (_ *replacement, isPlain bool) {
	stored, target := entry.ToContent(fingerprint), topology.ChooseRepairScheme(entry.GetClass())
	isSuspect := func(replica core.Location) bool {
		member, _ := topology.GetMember(replica.Node)
		return member.Liveness == core.Suspect
	}
	if stored.Encoding != nil || target.IsCoded() || len(stored.Replicas) > target.CountBlobs() ||
		slices.ContainsFunc(stored.Replicas, isSuspect) {
		return nil, false
	}
	predicted := redundancy.PredictProbe(topology, stored)
	plan := topology.PlanStep(predicted, target, 0)
	planned := &replacement{stored: stored, target: target, kept: plan.Keep, epoch: math.MaxUint64}
	return planned, plan.Action == redundancy.Copy && !plan.IsOptional && predicted.CombinePresence() == core.Present
}

// copyReplacements adds replicas to each of replacements, until it has enough or a copy has failed.
func (r *Repairer) copyReplacements(ctx context.Context, replacements []*replacement) {
	for len(replacements) > 0 {
		copies := make([]*content.SmallCopy, len(replacements))
		for itemIndex, current := range replacements {
			copies[itemIndex] = &content.SmallCopy{
				Content: current.stored, Keep: current.kept, Excluded: core.ListNodes(current.stored.Replicas),
			}
		}
		r.config.Content.ReplicateSmall(ctx, copies)
		var incomplete []*replacement
		for itemIndex, current := range replacements {
			if copied := copies[itemIndex]; copied.Added.Node != 0 {
				r.Progress.CopiedBytes.Add(current.stored.Size)
				current.kept, current.epoch = append(current.kept, copied.Added), min(current.epoch, copied.Epoch)
				if len(current.kept) < current.target.CountBlobs() {
					incomplete = append(incomplete, current)
				}
			}
		}
		replacements = incomplete
	}
}

// verifyReplacements returns the change of each entry. That unlists the old replicas only if the hosts have just confirmed
// a complete scheme without them (safety rule 9), and otherwise only adds the new ones.
func (r *Repairer) verifyReplacements(ctx context.Context, replacements []*replacement) []index.Relisting {
	contents := make([]core.Content, len(replacements))
	for itemIndex, current := range replacements {
		contents[itemIndex] = current.stored
		contents[itemIndex].Replicas = current.kept
	}
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	changes := make([]index.Relisting, len(replacements))
	for ranks, results := range r.config.Content.ProbeAll(ctx, contents, math.MaxInt) {
		topology := r.GetTopology()
		for position, probed := range results {
			current := replacements[ranks[position]]
			extended, replaced := current.stored, core.SubtractLocations(current.stored.Replicas, current.kept)
			extended.Replicas = slices.Concat(current.kept, replaced)
			presence := slices.Concat(probed.Presence, slices.Repeat([]core.Presence{core.Unknown}, len(replaced)))
			plan := topology.PlanStep(redundancy.ProbeResult{Content: extended, Presence: presence}, current.target, 0)
			changes[ranks[position]] = index.Relisting{
				Expected: current.stored, Content: plan.TrimContent(extended), IsFinal: plan.IsComplete(), Epoch: current.epoch,
			}
		}
	}
	return changes
}
