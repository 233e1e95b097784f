package fsm

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ExpiryPeriod is the width of a partition of expiringResultTable, in milliseconds.
const ExpiryPeriod = 10_000

// applyOnce implements safety rules 2, 3 and 11. A command either finds its result, or is refused
// permanently, or runs and records its result unless its rows imply that.
func (t *Transaction) applyOnce(command *routing.Operation) routing.Result {
	row := makeResultRow(command.Key, command.ID, command.Epoch)
	prunedBelow := t.state.ResultFloor
	if command.Expires != 0 {
		row.Table, row.Partition = expiringResultTable, uint64(command.Expires/ExpiryPeriod)
		prunedBelow = t.state.ExpiryFloor
	}
	firstPartition := row.Partition
	if command.MayBeRetry && command.AlternateExpires != 0 {
		firstPartition = min(firstPartition, uint64(command.AlternateExpires/ExpiryPeriod))
	}
	recorded, isRecorded := t.findResult(command, row)
	switch {
	case isRecorded && (command.IsSpeculative || command.MayMiss || !recorded.IsProvisional):
		coverage.Mark("repeated command got its recorded result")
	case firstPartition < prunedBelow && !t.isInExpiryGap(command):
		coverage.Mark("command refused after its result was pruned")
		recorded.Failure = core.NewFailure(fmt.Errorf("%w: the shard no longer records results of that age",
			core.ErrOutcomeUnknown))
	case command.IsResultQuery:
		recorded.Failure = core.NewFailure(fmt.Errorf("%w: the command has no recorded result", core.ErrFenced))
	case command.Epoch < t.state.Floor:
		coverage.Mark("command refused below the floor")
		recorded.Failure = core.NewFailure(fmt.Errorf("%w: epoch %d, floor %d",
			core.ErrFenced, command.Epoch, t.state.Floor))
	default:
		t.missedRequest = recorded.Payload
		recorded = t.runCommand(command)
		t.missedRequest = nil
		err := recorded.Failure.Err()
		if errors.Is(err, core.ErrFenced) || errors.Is(err, core.ErrConflict) {
			break // Either is permanent without a record, and a keyed save repeats its ID with new evidence.
		}
		recorded.IsProvisional = command.IsSpeculative && err != nil ||
			command.MayMiss && errors.Is(err, core.ErrContentMissing)
		if recorded.IsProvisional && command.MayMiss {
			recorded.Payload = command.Payload
		}
		if isRecorded {
			t.Set(row, new(recorded))
		} else if recorded.Failure != (core.Failure{}) || !t.machine.Handlers[command.Code].impliesSuccess {
			t.Insert(row, new(recorded))
		}
	}
	return recorded
}

func makeResultRow(key shard.Key, id core.CommandID, epoch core.Epoch) Row {
	return Row{Table: resultTable, Partition: uint64(epoch), Key: key, ID: id}
}

// findResult returns the result of an earlier attempt of command, whose record would be row.
func (t *Transaction) findResult(command *routing.Operation, row Row) (routing.Result, bool) {
	filter, findImplied := &t.table.results, t.machine.Handlers[command.Code].findImplied
	mayBeRepeated := filter.addRow(&t.Reader, row) || findImplied != nil && command.Epoch <= filter.forgottenEpoch
	if !mayBeRepeated && command.AlternateExpires == 0 {
		return routing.Result{}, false
	}
	var recorded routing.Result
	if mayBeRepeated && t.Get(row, &recorded) {
		return recorded, true
	}
	if command.AlternateExpires != 0 {
		row.Partition = uint64(command.AlternateExpires / ExpiryPeriod)
		isRecorded := t.Get(row, &recorded)
		return recorded, isRecorded
	}
	if findImplied == nil {
		return routing.Result{}, false
	}
	return findImplied(&t.Reader, command)
}

// NewPruneCommand returns the command that removes old results from a shard of kind.
func NewPruneCommand(kind shard.Kind) Command[PruneRequest, codec.Empty] {
	return NewCommand[PruneRequest, codec.Empty](kind, codePrune)
}

// listSpans omits gaps, to which later commands may add results.
func (p *PruneRequest) listSpans(kind shard.Kind, gaps []expiryGap) []Span {
	makeSpan := func(table Table, start, end uint64) Span {
		lower, upper := Row{Table: table, Partition: start}, Row{Table: table, Partition: end}
		return Span{lower.appendBound(nil, kind), upper.appendBound(nil, kind)}
	}
	spans, start := []Span{makeSpan(resultTable, 0, p.ResultFloor)}, uint64(0)
	for _, gap := range append(slices.Clip(gaps), expiryGap{Start: p.ExpiryFloor}) {
		if end := min(gap.Start, p.ExpiryFloor); start < end {
			spans = append(spans, makeSpan(expiringResultTable, start, end))
		}
		start = gap.End
	}
	return spans
}

// applyPrune removes old results, and in the same entry starts to refuse their commands.
func applyPrune(tx *Transaction, _ shard.Key, prune *PruneRequest) (codec.Empty, error) {
	tx.state.ResultFloor = max(tx.state.ResultFloor, prune.ResultFloor)
	tx.raiseExpiryFloor(prune)
	tx.state.Floor = max(tx.state.Floor, core.Epoch(prune.ResultFloor))
	for _, bounds := range prune.listSpans(tx.descriptor.Kind, tx.state.ExpiryGaps) {
		tx.deleteRows(bounds)
	}
	return codec.Empty{}, nil
}

// MatchesResults reports whether the request would remove a result of the shard of reader.
func (p *PruneRequest) MatchesResults(reader *Reader) bool {
	for _, bounds := range p.listSpans(reader.descriptor.Kind, nil) {
		for range reader.scanRaw(bounds) {
			return true
		}
	}
	return false
}
