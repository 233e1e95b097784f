package multiraft

import (
	"cmp"
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A forced recovery continues each key range from the newest copy that any survivor has. After missed splits and
// merges these copies overlap, so one node collects them all and divides the key space. The recovery runs in rounds,
// because the logs that one round commits may contain further splits and merges.

// forcedGenerationGap lifts a generation above those of the merges that only lost nodes knew of.
const forcedGenerationGap = generationGap << 8

// TakeInventory describes the local replicas and remnants.
func (s *Store) TakeInventory(ctx context.Context) (Inventory, error) {
	// A replica does not answer while it waits for the range lock, so the ends of the logs are read first.
	taken := Inventory{StripedRanges: s.shards.ListStripedRanges("", "")}
	logEnds := map[*replica]shard.Position{}
	for _, r := range s.listReplicas() {
		pending, _ := callReplica(ctx, r, r.listPendingDescriptors)
		taken.Pending = append(taken.Pending, pending...)
		logEnds[r], _ = callReplica(ctx, r, func() shard.Position { return r.last })
	}
	if err := s.lockRanges(ctx); err != nil {
		return Inventory{}, err
	}
	defer s.unlockRanges()
	addCopy := func(descriptor shard.Descriptor, last shard.Position, isRemnant bool) {
		taken.Copies = append(taken.Copies, rangeCopy{s.endpoint.Self(), descriptor, last, isRemnant})
		if owner, isKnown := s.shards.Lookup(descriptor.Kind, descriptor.Start); isKnown {
			taken.Owners = append(taken.Owners, owner)
		}
	}
	for _, r := range s.listReplicas() {
		current := &r.view.Load().state
		addCopy(
			current.Descriptor,
			slices.MaxFunc([]shard.Position{logEnds[r], current.Applied}, shard.Position.Compare),
			false,
		)
	}
	remnants, err := s.listRemnants()
	for _, retained := range remnants {
		addCopy(retained.State.Descriptor, retained.Last, true)
	}
	return taken, err
}

// RangeAssessment is the state of all key ranges before one round of a forced recovery.
type RangeAssessment struct {
	Plan RecoveryPlan
	// LostRanges describes the ranges of which no survivor has a copy. Plan gives each an empty shard.
	LostRanges []string
	// RequiredNodes lists the nodes without an inventory that must answer, or be declared lost, before Plan may run.
	RequiredNodes []core.NodeID
	// IsComplete means that every key has a shard with a quorum.
	IsComplete bool
}

// rangePlanner holds the input of AssessRanges.
type rangePlanner struct {
	shards      *routing.Map
	inventories map[core.NodeID]Inventory
	lost        []core.NodeID
	// copies counts a replica that is about to remove itself as a remnant, and replicasByID omits it.
	copies       []rangeCopy
	replicasByID map[shard.ID][]rangeCopy
}

// AssessRanges plans one round. members lists all nodes that are not in lost, including those without an inventory.
func (s *Store) AssessRanges(inventories map[core.NodeID]Inventory, members, lost []core.NodeID) RangeAssessment {
	p := &rangePlanner{shards: s.shards, inventories: inventories, lost: lost, replicasByID: map[shard.ID][]rangeCopy{}}
	assessment := RangeAssessment{IsComplete: true, Plan: RecoveryPlan{Owners: p.collectCopies()}}
	plan := &assessment.Plan
	plan.StripedRanges = listStripedRanges(inventories)
	for _, machine := range s.config.Machines {
		plan.Ranges = append(plan.Ranges, p.divideKeys(machine.Kind)...)
	}
	var required []core.NodeID
	for _, planned := range plan.Ranges {
		keys := &planned.Keys
		assessment.IsComplete = assessment.IsComplete && planned.Action == keepShard
		if planned.Action == keepShard && p.mayLoseQuorum(keys) {
			// The shard must first commit or discard the change.
			assessment.IsComplete = false
			if silent := p.listSilentNodes(keys); !keys.HasQuorumWithout(silent) {
				required = append(required, silent...)
			}
		}
		switch {
		case planned.createsShard():
			required = append(required, members...) // Any of them might have a replica.
		case planned.Action == forceShard, keys.Kind == shard.Control && !keys.HasQuorumWithout(p.listSilentNodes(keys)):
			// A replica that has missed splits must not replace the parts that a silent node may have.
			for _, start := range append(p.shards.ListBoundaries(keys.Kind), keys.Start) {
				if keys.Contains(start) {
					owner, _ := p.shards.Lookup(keys.Kind, start)
					required = append(required, p.listSilentNodes(&owner)...)
				}
			}
		}
		if planned.Action == createEmptyShard && keys.Kind != shard.Control {
			assessment.LostRanges = append(assessment.LostRanges, keys.DescribeRange())
		}
	}
	slices.Sort(required)
	assessment.RequiredNodes = slices.DeleteFunc(slices.Compact(required), func(node core.NodeID) bool {
		return p.hasInventory(node) || slices.Contains(lost, node)
	})
	// The list of losses only grows, so this also exceeds an earlier recovery that no survivor has heard of.
	plan.Generation = p.findMaxGeneration() + uint64(len(lost))*forcedGenerationGap
	return assessment
}

// listStripedRanges returns the value of RecoveryPlan.StripedRanges.
func listStripedRanges(inventories map[core.NodeID]Inventory) (ranges []shard.KeyRange) {
	for _, inventory := range inventories {
		ranges = append(ranges, inventory.StripedRanges...)
		for _, held := range inventory.Copies {
			ranges = append(ranges, held.Descriptor.StripedRanges...)
		}
	}
	return shard.JoinRanges(ranges)
}

// collectCopies returns the value of RecoveryPlan.Owners.
func (p *rangePlanner) collectCopies() (owners []shard.Descriptor) {
	for _, inventory := range p.inventories {
		p.copies = append(p.copies, inventory.Copies...)
		for _, owner := range inventory.Owners {
			p.shards.Update(owner)
		}
	}
	for index := range p.copies {
		held := &p.copies[index]
		own, _ := held.Descriptor.FindReplica(held.Node)
		owner, _ := p.shards.Lookup(held.Descriptor.Kind, held.Descriptor.Start)
		isOwner := func(other shard.Descriptor) bool { return other.ID == owner.ID && other.Generation == owner.Generation }
		if !held.IsRemnant && !isOwner(held.Descriptor) && !slices.ContainsFunc(owners, isOwner) {
			owners = append(owners, owner)
		}
		held.IsRemnant = held.IsRemnant || (&fsm.State{Descriptor: held.Descriptor, Self: own.ID}).IsSupersededBy(&owner)
		if !held.IsRemnant {
			p.replicasByID[held.Descriptor.ID] = append(p.replicasByID[held.Descriptor.ID], *held)
		}
	}
	// A replica's generation does not count its unapplied entries, so within one shard the logs are compared.
	p.copies = slices.DeleteFunc(p.copies, func(held rangeCopy) bool {
		return held.IsRemnant && slices.ContainsFunc(p.replicasByID[held.Descriptor.ID], func(other rangeCopy) bool {
			return other.Last.Compare(held.Last) >= 0 && len(subtractRanges(held.Descriptor, other.Descriptor)) == 0
		})
	})
	return owners
}

// mayLoseQuorum reports whether a log has a change after owner that leaves its shard without a quorum.
func (p *rangePlanner) mayLoseQuorum(owner *shard.Descriptor) bool {
	for _, inventory := range p.inventories {
		if slices.ContainsFunc(inventory.Pending, func(pending shard.Descriptor) bool {
			return pending.ID == owner.ID && pending.Generation > owner.Generation && !pending.HasQuorumWithout(p.lost)
		}) {
			return true
		}
	}
	return false
}

func (p *rangePlanner) findMaxGeneration() (generation uint64) {
	for _, held := range p.copies {
		generation = max(generation, held.Descriptor.Generation)
	}
	for kind := range shard.Kind(shard.KindCount) {
		for _, start := range p.shards.ListBoundaries(kind) {
			owner, _ := p.shards.Lookup(kind, start)
			generation = max(generation, owner.Generation)
		}
	}
	return generation
}

func (p *rangePlanner) hasInventory(node core.NodeID) bool {
	_, exists := p.inventories[node]
	return exists
}

// listSilentNodes returns the nodes of descriptor that have no inventory, including the lost ones.
func (p *rangePlanner) listSilentNodes(descriptor *shard.Descriptor) (nodes []core.NodeID) {
	for _, member := range descriptor.Replicas {
		if !p.hasInventory(member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// divideKeys returns consecutive ranges that cover all keys of kind.
func (p *rangePlanner) divideKeys(kind shard.Kind) (ranges []plannedRange) {
	starts := append(p.shards.ListBoundaries(kind), "")
	for _, held := range p.copies {
		if held.Descriptor.Kind == kind {
			starts = append(starts, held.Descriptor.Start, held.Descriptor.End)
		}
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		next := p.chooseSource(kind, start)
		next.Keys.Kind, next.Keys.Start, next.Keys.End = kind, start, ""
		if len(ranges) > 0 {
			last := &ranges[len(ranges)-1]
			if last.Action == next.Action && last.Keys.ID == next.Keys.ID &&
				(next.Action != restoreRemnant || last.Node == next.Node && last.SourceStart == next.SourceStart) {
				continue
			}
			last.Keys.End = start
		}
		ranges = append(ranges, next)
	}
	return ranges
}

// chooseSource decides what is to serve key. The caller sets the range of the result.
func (p *rangePlanner) chooseSource(kind shard.Kind, key shard.Key) plannedRange {
	owner, _ := p.shards.Lookup(kind, key)
	isSilent := func(member shard.Replica) bool { return !p.hasInventory(member.Node) }
	mayHaveKey := func(held rangeCopy) bool { return held.Descriptor.Generation <= owner.Generation }
	if owner.HasQuorumWithout(p.lost) && (slices.ContainsFunc(p.replicasByID[owner.ID], mayHaveKey) ||
		slices.ContainsFunc(owner.ListReplicasExcept(p.lost), isSilent)) {
		return plannedRange{Keys: owner, SourceStart: owner.Start, Action: keepShard}
	}
	candidates := slices.DeleteFunc(slices.Clone(p.copies), func(held rangeCopy) bool {
		return held.Descriptor.Kind != kind || !held.Descriptor.Contains(key) || kind == shard.Control && held.IsRemnant
	})
	if len(candidates) == 0 {
		empty := plannedRange{Action: createEmptyShard}
		for node := range p.inventories {
			empty.Node = max(empty.Node, node) // Concurrent recoveries must choose the same node.
		}
		return empty
	}
	newest := slices.MaxFunc(candidates, func(a, b rangeCopy) int {
		return cmp.Or(cmp.Compare(a.Descriptor.Generation, b.Descriptor.Generation), a.Last.Compare(b.Last),
			cmp.Compare(a.Node, b.Node))
	})
	chosen := plannedRange{Keys: newest.Descriptor, SourceStart: newest.Descriptor.Start, Action: forceShard}
	if newest.IsRemnant {
		chosen.Action, chosen.Node, chosen.Keys.ID = restoreRemnant, newest.Node, 0
	}
	return chosen
}

// forcesShard is false for the later part of a lagging replica, which waits until that replica has given it up.
func (r *plannedRange) forcesShard() bool {
	return r.Action == forceShard && r.Keys.Start == r.SourceStart
}

func (r *plannedRange) createsShard() bool {
	return r.Action == restoreRemnant || r.Action == createEmptyShard
}

// ConfirmCreations lets p create shards if previous, the plan of the round before, had the same ones to create, and no
// shard remains to be forced. The inventories are not simultaneous, so one round can miss rows that are moving, and
// the log of a forced shard may contain a merge.
func (p *RecoveryPlan) ConfirmCreations(previous *RecoveryPlan) {
	p.CreatesShards = !slices.ContainsFunc(p.Ranges, func(planned plannedRange) bool {
		return planned.forcesShard() || planned.createsShard() &&
			!slices.ContainsFunc(previous.Ranges, func(other plannedRange) bool {
				return other.Action == planned.Action && len(subtractRanges(planned.Keys, other.Keys)) == 0
			})
	})
}
