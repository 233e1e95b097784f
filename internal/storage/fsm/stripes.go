package fsm

import (
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard has no row in its striped ranges. It treats an operation for one such key as misrouted, and answers all others
// as usual. Package namespace stripes the ranges.

// FollowStripes returns a command for one path, which goes to the path's stripe if it has one.
func (c Command[Request, Response]) FollowStripes() Command[Request, Response] {
	c.followsStripes = true
	return c
}

// FollowStripes returns a query for one path, which goes to the path's stripe if it has one.
func (q Query[Request, Response]) FollowStripes() Query[Request, Response] {
	q.followsStripes = true
	return q
}

// ServesOperation reports whether the shard accepts an operation of handler for key.
func (s *State) ServesOperation(handler *Handler, key shard.Key) bool {
	return s.ServesKey(key) && (!handler.FollowsStripes || !s.Descriptor.IsStriped(key))
}

// GetFloors returns the shard's floors.
func (r *Reader) GetFloors() Floors { return r.state.getFloors() }

func (s *State) getFloors() Floors {
	return Floors{s.Floor, s.ResultFloor, s.ExpiryFloor, s.ExpiryGaps}
}

// Equal reports whether both refuse the same commands.
func (f Floors) Equal(other Floors) bool {
	return f.Floor == other.Floor && f.ResultFloor == other.ResultFloor && f.ExpiryFloor == other.ExpiryFloor &&
		slices.Equal(f.ExpiryGaps, other.ExpiryGaps)
}

// RaiseFloors makes the shard refuse every command that a shard with floors refuses.
func (t *Transaction) RaiseFloors(floors Floors) {
	t.state.Floor = max(t.state.Floor, floors.Floor)
	t.state.ResultFloor = max(t.state.ResultFloor, floors.ResultFloor)
	t.state.mergeExpiryFloor(&State{ExpiryFloor: floors.ExpiryFloor, ExpiryGaps: floors.ExpiryGaps})
}

// ScanKeys yields the rows of all tables that belong to keys, which is within the shard, in no useful order.
func (r *Reader) ScanKeys(keys shard.KeyRange) iter.Seq2[Row, []byte] {
	return func(yield func(Row, []byte) bool) {
		whole := r.descriptor
		defer func() { r.descriptor = whole }()
		r.descriptor = &shard.Descriptor{Kind: whole.Kind, Start: keys.Start, End: keys.End}
		for key, value := range r.ScanAll() {
			if row := parseRow(key); keys.Contains(row.Key) && row.Table != SettingTable && !yield(row, value) {
				return
			}
		}
	}
}

// AddStripedRange requires that keys has no row, and that the command has the code CodeStripe.
func (t *Transaction) AddStripedRange(keys shard.KeyRange) {
	t.descriptor.SetStripedRanges(append(slices.Clip(t.descriptor.StripedRanges), keys))
	t.descriptor.Generation++
}

// ListAdoptionProposals returns the log entries by which a shard that a forced recovery continues learns of the striped
// ranges that its lost log had.
func ListAdoptionProposals(kind shard.Kind, ranges []shard.KeyRange) [][]byte {
	if kind != shard.Namespace || len(ranges) == 0 {
		return nil
	}
	request := &adoptRequest{Ranges: ranges}
	return [][]byte{EncodeProposal(routing.Operation{Code: CodeAdoptStripes, Payload: codec.Encode(request)}, core.Version5)}
}

// applyAdoptStripes deletes the rows in the ranges. The lost log had deleted them too, before it striped each range.
func applyAdoptStripes(tx *Transaction, _ shard.Key, request *adoptRequest) (codec.Empty, error) {
	for _, keys := range shard.ClipRanges(request.Ranges, tx.descriptor.Start, tx.descriptor.End) {
		if slices.Equal(shard.ClipRanges(tx.descriptor.StripedRanges, keys.Start, keys.End), []shard.KeyRange{keys}) {
			continue
		}
		var rows []Row
		for row, value := range tx.ScanKeys(keys) {
			if rows = append(rows, row); row.Table == tx.machine.PrimaryTable {
				tx.state.Counters.Subtract(tx.machine.Measure(&tx.Reader, row.Key, value))
			}
		}
		for _, row := range rows {
			tx.Delete(row)
		}
		tx.AddStripedRange(keys)
	}
	return codec.Empty{}, nil
}
