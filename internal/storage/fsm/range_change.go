package fsm

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// InitialPosition is the applied position of a new shard. Its log starts after it, so that a
// replica added later always begins with a snapshot.
var InitialPosition = shard.Position{Term: 1, Index: 1}

// SplitRange gives the keys from key onward to the shard rightID, and returns its state. It inherits the floors.
func (t *Transaction) SplitRange(key shard.Key, rightID shard.ID, rightCounters shard.Counters) *State {
	left := t.state
	left.Descriptor.Generation++
	right := *left
	right.Descriptor.ID, right.Descriptor.Start, right.Counters = rightID, key, rightCounters
	right.Applied, right.Truncated, right.Descriptor.Origin = InitialPosition, InitialPosition, shard.Position{}
	left.Descriptor.End, left.Next = key, rightID
	left.Descriptor.SetStripedRanges(left.Descriptor.StripedRanges)
	right.Descriptor.SetStripedRanges(right.Descriptor.StripedRanges)
	left.Counters.Subtract(right.Counters)
	right.Sum = datedSum{}
	t.copySetting(key)
	t.saveState(&right)
	return &right
}

// AbsorbRange extends the shard to merged, with the state and the rows of its right neighbor.
func (t *Transaction) AbsorbRange(merged shard.Descriptor, right *State, rows []RawRow) {
	left := t.state
	t.importRows(rows)
	t.absorbSetting(t.machine, right.Descriptor.Start)
	left.Descriptor, left.Next = merged, right.Next
	right.logEpoch(left.LoggedEpoch)
	left.logEpoch(right.LoggedEpoch)
	t.table.ClearCaches(left)
	t.RaiseFloors(right.getFloors())
	coverage.Mark("shards merged")
	left.Counters.Add(right.Counters)
	left.Sum.addSum(&right.Sum)
}

// NewFreezeCommand returns the command that makes a shard of kind refuse all keys permanently.
func NewFreezeCommand(kind shard.Kind) Command[FreezeRequest, codec.Empty] {
	return NewCommand[FreezeRequest, codec.Empty](kind, CodeFreeze)
}

func applyFreeze(tx *Transaction, key shard.Key, freeze *FreezeRequest) (codec.Empty, error) {
	if key == "" || freeze.Shard != tx.descriptor.ID || tx.state.Applied.Index > freeze.MaxIndex {
		return codec.Empty{}, fmt.Errorf("%w: shard %s has changed or has no left neighbor",
			core.ErrPrecondition, freeze.Shard)
	}
	tx.state.IsFrozen = true
	return codec.Empty{}, nil
}

// NewNeighborCommand returns the command that sets State.Next.
func NewNeighborCommand(kind shard.Kind) Command[NeighborRequest, codec.Empty] {
	return NewCommand[NeighborRequest, codec.Empty](kind, codeNeighbor)
}

func applyNeighbor(tx *Transaction, _ shard.Key, neighbor *NeighborRequest) (codec.Empty, error) {
	if tx.descriptor.Generation != neighbor.Generation || tx.descriptor.End != neighbor.Start || neighbor.Start == "" {
		return codec.Empty{}, fmt.Errorf("%w: the left neighbor of shard %s has changed",
			core.ErrPrecondition, neighbor.Right)
	}
	tx.state.Next = neighbor.Right
	return codec.Empty{}, nil
}
