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

// maxPrunedSpanCount exceeds the epochs between two prunings of a busy shard.
const maxPrunedSpanCount = 32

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

func makePartitionSpan(kind shard.Kind, table Table, start, end uint64) Span {
	lower, upper := Row{Table: table, Partition: start}, Row{Table: table, Partition: end}
	return Span{lower.appendBound(nil, kind), upper.appendBound(nil, kind)}
}

// listResultSpans has the shard's own part of each partition, if there are few. A scan of a wider span seeks once for each
// range tombstone of the node's other shards.
func (p *PruneRequest) listResultSpans(descriptor *shard.Descriptor) (spans []Span) {
	if p.ResultFloor > p.ResultStart+maxPrunedSpanCount {
		return []Span{makePartitionSpan(descriptor.Kind, resultTable, p.ResultStart, p.ResultFloor)}
	}
	for partition := p.ResultStart; partition < p.ResultFloor; partition++ {
		spans = append(spans, GetSpan(descriptor, resultTable, partition))
	}
	return spans
}

// listExpiredSpans omits gaps, to which later commands may add results.
func (p *PruneRequest) listExpiredSpans(kind shard.Kind, gaps []expiryGap) (spans []Span) {
	start := uint64(0)
	for _, gap := range append(slices.Clip(gaps), expiryGap{Start: p.ExpiryFloor}) {
		if end := min(gap.Start, p.ExpiryFloor); start < end {
			spans = append(spans, makePartitionSpan(kind, expiringResultTable, start, end))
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
	for _, bounds := range slices.Concat(prune.listResultSpans(tx.descriptor), prune.listExpiredSpans(tx.descriptor.Kind, tx.state.ExpiryGaps)) {
		tx.deleteRows(bounds)
	}
	return codec.Empty{}, nil
}

// FindFirstResult returns the lowest epoch below ResultFloor of which the shard of reader has a result, or else ResultFloor.
func (p *PruneRequest) FindFirstResult(reader *Reader) uint64 {
	for key := range reader.scanRaw(makePartitionSpan(reader.descriptor.Kind, resultTable, 0, p.ResultFloor)) {
		return parseRow(key).Partition
	}
	return p.ResultFloor
}

// HasExpiredResults reports whether the request would remove a result with an idempotency key from the shard of reader.
func (p *PruneRequest) HasExpiredResults(reader *Reader) bool {
	for range reader.scanRaw(makePartitionSpan(reader.descriptor.Kind, expiringResultTable, 0, p.ExpiryFloor)) {
		return true
	}
	return false
}
