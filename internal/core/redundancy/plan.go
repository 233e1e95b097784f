package redundancy

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Action is one kind of step toward a scheme. A move is a Copy or a Rebuild that does not keep its source.
type Action uint8

// The values of Action.
const (
	None    Action = iota // the entry lists the complete scheme and nothing else
	Trim                  // the scheme is complete: unlist all other blobs
	Wait                  // an absent host may return with a blob: one of several spare ones, or one that only its zone can hold
	Copy                  // add a replica
	Rebuild               // replace the fragments that are not kept
	Encode                // make a new encoding
)

func (a Action) String() string {
	return [...]string{"none", "trim", "wait", "copy", "rebuild", "encode"}[a]
}

// Plan is the next step that brings an entry toward Scheme.
type Plan struct {
	Action Action
	Scheme core.Scheme
	// Keep lists the blobs of Scheme that stay: confirmed, on distinct hosts and on nodes that remain.
	Keep []core.Location
	// Excluded lists nodes that must not get a new blob, beside those on the hosts of Keep.
	Excluded []core.NodeID
	// IsOptional means that the listed scheme is complete, and the step only moves a blob.
	IsOptional bool
}

// evacuation names a node that should give up its blob. Its zero value names none.
type evacuation struct {
	source core.NodeID
	// isRebalancing admits only destinations that do not have to move the blob on.
	isRebalancing bool
}

// IsComplete reports whether Keep has all blobs of the scheme.
func (p Plan) IsComplete() bool { return len(p.Keep) == p.Scheme.CountBlobs() }

// TrimContent returns what the entry of content should list. It omits blobs only if those that remain
// are a complete, confirmed scheme (safety rule 9).
func (p Plan) TrimContent(content core.Content) core.Content {
	switch {
	case !p.IsComplete():
	case p.Scheme.IsCoded():
		content.Replicas = nil
	default:
		content.Replicas, content.Encoding = p.Keep, nil
	}
	return content
}

// PlanStep returns the next step from probed to target. It moves the blob on node evacuated, which may
// be zero, if another node can take it.
func (t *Topology) PlanStep(probed ProbeResult, target core.Scheme, evacuated core.NodeID) Plan {
	return t.planEvacuation(probed, target, evacuation{source: evacuated})
}

// PlanRebalancing is PlanStep for a source with excess bytes. Its blob moves only to a node that has none afterwards,
// in a zone that stays within its limit. Each move thus lowers the total excess, and rebalancing ends.
func (t *Topology) PlanRebalancing(probed ProbeResult, target core.Scheme, source core.NodeID) Plan {
	return t.planEvacuation(probed, target, evacuation{source: source, isRebalancing: true})
}

func (t *Topology) planEvacuation(probed ProbeResult, target core.Scheme, evacuated evacuation) Plan {
	replicas, fragments := probed.splitEncoding()
	var plan Plan
	switch {
	case !target.IsCoded():
		plan = t.planBlobs(replicas, Plan{Action: Copy, Scheme: target}, evacuated)
	case probed.GetScheme() == target && fragments.CombinePresence() == core.Present:
		plan = t.planBlobs(fragments, Plan{Action: Rebuild, Scheme: target}, evacuated)
	case probed.Encoding == nil && !probed.IsDurable(t):
		return t.PlanSecondReplica(probed)
	default:
		return Plan{Action: Encode, Scheme: target}
	}
	switch {
	case !plan.IsComplete():
	case len(plan.Keep) == len(probed.Presence):
		plan.Action = None
	case t.AddsZoneDependency(probed, plan.TrimContent(probed.Content), nil):
		return Plan{Action: Wait, Scheme: target}
	default:
		plan.Action = Trim
	}
	return plan
}

// PlanSecondReplica returns the Copy that brings content which is not durable closer to two replicas. It
// needs only one host, so it ends the risk sooner than a code. Beside readable fragments, one replica suffices if its host
// has none of them, so the plan excludes their hosts if another has space.
func (t *Topology) PlanSecondReplica(probed ProbeResult) Plan {
	plan := t.PlanStep(probed, core.NewReplicaScheme(MinReplicaCount), 0)
	spare, isCoded := t.PlanSpareFragment(probed)
	if !isCoded || len(plan.Keep) > 0 {
		return plan
	}
	holders, size := t.listHolders(spare.Keep), t.estimateBlobSize(probed.Content, probed.StoredSize, plan.Scheme)
	isExcluded := func(member core.Member) bool {
		return holders.findHost(member.Host) >= 0 || slices.Contains(spare.Excluded, member.ID)
	}
	isEligible := func(member core.Member) bool {
		return member.AcceptsReplicas() && member.CanStore(size) && !isExcluded(member)
	}
	if len(t.ListNodes(isEligible)) > 0 {
		plan.Excluded = append(plan.Excluded, t.ListNodes(isExcluded)...)
	}
	return plan
}

// PlanSpareFragment returns the Rebuild of one fragment, for coded content that is readable and not durable. Its Keep has
// the other fragments, also the unconfirmed ones, which a later step replaces if their hosts do not return.
func (t *Topology) PlanSpareFragment(probed ProbeResult) (Plan, bool) {
	_, fragments := probed.splitEncoding()
	unconfirmed := slices.Concat(fragments.SelectLocations(core.Missing), fragments.SelectLocations(core.Unknown))
	if fragments.CombinePresence() != core.Present || len(unconfirmed) == 0 {
		return Plan{}, false
	}
	present, silent := t.listHolders(fragments.SelectLocations(core.Present)), t.listHolders(fragments.SelectLocations(core.Unknown))
	// The other hosts of a zone in which none has answered may still be recorded as alive.
	isSuspect := func(member core.Member) bool {
		return member.ID == unconfirmed[0].Node && silent.findHost(member.Host) >= 0 ||
			silent.countInDomain(member.GetDomain()) > 1 && present.countInDomain(member.GetDomain()) == 0
	}
	return Plan{
		Action: Rebuild, Scheme: probed.Encoding.Scheme, Excluded: t.ListNodes(isSuspect),
		Keep: core.SubtractLocations(probed.Encoding.Fragments, unconfirmed[:1]),
	}, true
}

// planBlobs completes plan from blobs, which are all replicas or all fragments.
func (t *Topology) planBlobs(blobs ProbeResult, plan Plan, evacuated evacuation) Plan {
	present, requiredCount := blobs.SelectLocations(core.Present), plan.Scheme.CountBlobs()
	plan.Keep = t.selectKept(present, requiredCount)
	size := t.estimateBlobSize(blobs.Content, blobs.StoredSize, plan.Scheme)
	isEvacuated := func(location core.Location) bool { return location.Node == evacuated.source }
	if plan.IsComplete() && slices.ContainsFunc(plan.Keep, isEvacuated) {
		move := plan
		move.Keep = t.selectKept(slices.DeleteFunc(present, isEvacuated), requiredCount)
		if move, canMove := t.planMove(move, size, evacuated); canMove {
			return move
		}
	}
	if plan.IsComplete() {
		return t.planZoneMove(plan, size)
	}
	// A node that is recorded as dead may answer. A second copy on it would be no progress.
	for _, location := range core.SubtractLocations(present, plan.Keep) {
		plan.Excluded = append(plan.Excluded, location.Node)
	}
	lacksOneSpare := plan.Scheme.ParityCount > 1 && len(plan.Keep) == requiredCount-1
	if lacksOneSpare && slices.ContainsFunc(blobs.SelectLocations(core.Unknown), t.mayBeRebooting) {
		plan.Action = Wait
	}
	return plan
}

// planMove completes plan, which omits the evacuated blob, and reports whether that blob can move.
func (t *Topology) planMove(plan Plan, size core.BlobSize, evacuated evacuation) (Plan, bool) {
	holders := t.listHolders(plan.Keep)
	isExcluded := func(member core.Member) bool {
		// A zone that is full, and so ignored, would get the blob back as soon as the move has freed space there.
		isOverLimit := holders.countInDomain(member.GetDomain()) >= plan.Scheme.ParityCount && t.hasZoneLimit(plan.Scheme) &&
			member.GetDomain() != t.members[evacuated.source].GetDomain()
		return member.ID == evacuated.source ||
			evacuated.isRebalancing && (isOverLimit || !t.staysBalanced(&member, size))
	}
	isEligible := func(member *core.Member) bool { return member.CanStore(size) && !isExcluded(*member) }
	// Outside rebalancing, any node with space will do, as in the drain of a node.
	isLastResort := func(member core.Member) bool {
		return member.AcceptsReplicas() && holders.findHost(member.Host) == -1 && isEligible(&member)
	}
	if !plan.IsComplete() && !t.hasDestination(holders, plan.Scheme.CountBlobs(), isEligible) &&
		(evacuated.isRebalancing || len(t.ListNodes(isLastResort)) == 0) {
		return plan, false
	}
	plan.Excluded, plan.IsOptional = t.ListNodes(isExcluded), true
	return plan, true
}

func (t *Topology) mayBeRebooting(location core.Location) bool {
	member := t.members[location.Node]
	return member.Role == core.Active && member.Liveness == core.Suspect
}

// selectKept returns up to limit of present that can stay, one for each host. It omits a surplus blob
// from the zone that has the most.
func (t *Topology) selectKept(present []core.Location, limit int) (kept []core.Location) {
	var holders holderList
	zoneRanks := map[core.NodeID]int{}
	for _, location := range present {
		member, isKnown := t.members[location.Node]
		if isKnown && !member.NeedsReplacement() && holders.findHost(member.Host) < 0 {
			zoneRanks[member.ID] = holders.countInDomain(member.GetDomain())
			kept, holders = append(kept, location), append(holders, member)
		}
	}
	if len(kept) <= limit {
		return kept
	}
	slices.SortStableFunc(kept, func(a, b core.Location) int {
		return cmp.Compare(zoneRanks[a.Node], zoneRanks[b.Node])
	})
	return kept[:limit]
}

// planZoneMove takes one blob out of a complete plan if it should move to another zone.
func (t *Topology) planZoneMove(plan Plan, size core.BlobSize) Plan {
	moved, canMove := t.findZoneMove(t.listHolders(plan.Keep), plan.Scheme, size)
	if !canMove {
		return plan
	}
	plan.Keep, plan.IsOptional = slices.Delete(plan.Keep, moved, moved+1), true
	holders := t.listHolders(plan.Keep)
	plan.Excluded = t.ListNodes(func(member core.Member) bool {
		return member.Role == core.Active && holders.countInDomain(member.GetDomain()) >= plan.Scheme.ParityCount
	})
	return plan
}

// CanReplaceFragments reports whether the fragments added, which plan has produced, may take the
// position of listed ones: probed confirms each, on a host of its own (safety rule 9).
func (t *Topology) CanReplaceFragments(plan Plan, added []core.Location, probed ProbeResult) bool {
	present := probed.SelectLocations(core.Present)
	isUnconfirmed := func(location core.Location) bool { return !slices.Contains(present, location) }
	return !slices.ContainsFunc(added, isUnconfirmed) && !t.listHolders(slices.Concat(plan.Keep, added)).shareHost()
}
