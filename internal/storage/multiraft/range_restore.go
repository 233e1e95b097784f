package multiraft

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// createShard gives the range of planned a new shard whose only voter is local. next is its right neighbor, or zero.
func (s *Store) createShard(
	ctx context.Context, planned *plannedRange, generation uint64, next shard.ID, striped []shard.KeyRange,
) error {
	if err := s.lockRanges(ctx); err != nil {
		return err
	}
	defer s.unlockRanges()
	self := shard.Replica{ID: core.NewShortID[shard.ReplicaID](), Node: s.endpoint.Self()}
	descriptor := shard.Descriptor{
		ID: core.NewShortID[shard.ID](), Kind: planned.Keys.Kind, Start: planned.Keys.Start, End: planned.Keys.End,
		Generation: generation, Replicas: []shard.Replica{self},
	}
	source, err := s.findSource(&descriptor, planned.Action)
	if err != nil {
		return err
	}
	created := fsm.State{
		Descriptor: descriptor, Next: next, Self: self.ID, Applied: fsm.InitialPosition, Truncated: fsm.InitialPosition,
		Floor: source.State.Floor, ResultFloor: source.State.ResultFloor, ExpiryFloor: source.State.ExpiryFloor,
		LoggedEpoch: source.State.LoggedEpoch, Version: source.State.Version,
	}
	tx, machine := fsm.NewStoreWrite(s.config.DB), s.machines[descriptor.Kind]
	reader := fsm.NewReader(s.config.DB, machine.Machine, &created, &fsm.WriteBackTable{})
	created.Counters = machine.MeasureRows(reader, descriptor.Start)
	tx.RecordError(reader.Err())
	if len(source.Setting) > 0 {
		row := fsm.Row{Table: fsm.SettingTable, Key: descriptor.Start}
		tx.RecordError(tx.Batch.Set(row.AppendKey(nil, descriptor.Kind), source.Setting, nil))
	}
	tx.SaveState(&created)
	appendCommitted(tx, descriptor.ID, fsm.InitialPosition,
		slices.Concat(source.Proposals, fsm.ListAdoptionProposals(descriptor.Kind, striped),
			machine.ListRecoveryProposals(&created, s.endpoint.Versions().GetActive())))
	if err := tx.Commit(pebble.Sync); err != nil {
		return s.stopOnError(err)
	}
	r, err := s.startReplica(created, recovery{phase: recovered})
	if err == nil {
		r.logger.Warn("forced recovery created a shard", "is_from_remnant", planned.Action == restoreRemnant,
			"keys", fmt.Sprintf("[%q, %q)", descriptor.Start, descriptor.End), "row_count", created.Counters.Rows)
		r.postFunction(func() { r.campaignEagerly(causeNewShard) })
	}
	return s.stopOnError(err)
}

// findSource returns the remnant that covers keys, or an empty one for createEmptyShard. It fails if the local copies
// have changed since the inventory. The caller holds the range lock.
func (s *Store) findSource(keys *shard.Descriptor, action rangeAction) (*remnant, error) {
	remnants, err := s.listRemnants()
	remnants = slices.DeleteFunc(remnants, func(retained remnant) bool {
		return !retained.State.Descriptor.Overlaps(keys)
	})
	switch {
	case err != nil:
		return nil, err
	case len(s.listOverlapping(keys)) > 0:
	case action == createEmptyShard && len(remnants) == 0:
		return &remnant{State: fsm.State{LoggedEpoch: s.endpoint.Epochs().Now()}}, nil
	case action == restoreRemnant && len(remnants) == 1 &&
		len(subtractRanges(*keys, remnants[0].State.Descriptor)) == 0:
		return &remnants[0], nil
	}
	return nil, fmt.Errorf("%w: the local copies of the %s keys from %q changed during the recovery",
		core.ErrUnavailable, keys.Kind, keys.Start)
}
