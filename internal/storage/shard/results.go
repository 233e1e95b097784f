package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// expiryPeriod is the width of a partition of expiringResultTable, in milliseconds.
const expiryPeriod = 10_000

// applyOnce implements safety rules 2, 3 and 11. A command either finds its result, or is refused
// permanently, or runs and records its result unless its rows imply that.
func (a *application) applyOnce(command *operation) result {
	row := makeResultRow(command.Key, command.ID, command.Epoch)
	prunedBelow := a.state.ResultFloor
	if command.Expires != 0 {
		row.Table, row.Partition = expiringResultTable, uint64(command.Expires/expiryPeriod)
		prunedBelow = a.state.ExpiryFloor
	}
	firstPartition := row.Partition
	if command.MayBeRetry && command.AlternateExpires != 0 {
		firstPartition = min(firstPartition, uint64(command.AlternateExpires/expiryPeriod))
	}
	recorded, isRecorded := a.findResult(command, row)
	switch {
	case isRecorded && (command.IsSpeculative || command.MayMiss || !recorded.IsProvisional):
		coverage.Mark("repeated command got its recorded result")
	case firstPartition < prunedBelow && !a.isInExpiryGap(command):
		coverage.Mark("command refused after its result was pruned")
		recorded.Failure = core.NewFailure(fmt.Errorf("%w: the shard no longer records results of that age",
			core.ErrOutcomeUnknown))
	case command.IsResultQuery:
		recorded.Failure = core.NewFailure(fmt.Errorf("%w: the command has no recorded result", core.ErrFenced))
	case command.Epoch < a.state.Floor:
		coverage.Mark("command refused below the floor")
		recorded.Failure = core.NewFailure(fmt.Errorf("%w: epoch %d, floor %d",
			core.ErrFenced, command.Epoch, a.state.Floor))
	default:
		a.missedRequest = recorded.Payload
		recorded = a.runCommand(command)
		a.missedRequest = nil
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
			a.Set(row, new(recorded))
		} else if recorded.Failure != (core.Failure{}) || !a.replica.machine.handlers[command.Code].impliesSuccess {
			a.Insert(row, new(recorded))
		}
	}
	return recorded
}

func makeResultRow(key Key, id core.CommandID, epoch core.Epoch) Row {
	return Row{Table: resultTable, Partition: uint64(epoch), Key: key, ID: id}
}

// findResult returns the result of an earlier attempt of command, whose record would be row.
func (a *application) findResult(command *operation, row Row) (result, bool) {
	filter, findImplied := &a.replica.results, a.replica.machine.handlers[command.Code].findImplied
	mayBeRepeated := filter.addRow(&a.Reader, row) || findImplied != nil && command.Epoch <= filter.forgottenEpoch
	if !mayBeRepeated && command.AlternateExpires == 0 {
		return result{}, false
	}
	var recorded result
	if mayBeRepeated && a.Get(row, &recorded) {
		return recorded, true
	}
	if command.AlternateExpires != 0 {
		row.Partition = uint64(command.AlternateExpires / expiryPeriod)
		isRecorded := a.Get(row, &recorded)
		return recorded, isRecorded
	}
	if findImplied == nil {
		return result{}, false
	}
	return findImplied(&a.Reader, command)
}

func newPruneCommand(kind Kind) Command[pruneRequest, codec.Empty] {
	return NewCommand[pruneRequest, codec.Empty](kind, codePrune)
}

// listSpans omits gaps, to which later commands may add results.
func (p *pruneRequest) listSpans(kind Kind, gaps []expiryGap) []span {
	makeSpan := func(table Table, start, end uint64) span {
		lower, upper := Row{Table: table, Partition: start}, Row{Table: table, Partition: end}
		return span{lower.appendBound(nil, kind), upper.appendBound(nil, kind)}
	}
	spans, start := []span{makeSpan(resultTable, 0, p.ResultFloor)}, uint64(0)
	for _, gap := range append(slices.Clip(gaps), expiryGap{Start: p.ExpiryFloor}) {
		if end := min(gap.Start, p.ExpiryFloor); start < end {
			spans = append(spans, makeSpan(expiringResultTable, start, end))
		}
		start = gap.End
	}
	return spans
}

// matchesResults reports whether the request would remove a result of the leader's shard.
func (p *pruneRequest) matchesResults(leader *Leader) (hasMatch bool, err error) {
	err = leader.Read(func(reader *Reader) {
		for _, bounds := range p.listSpans(reader.descriptor.Kind, nil) {
			for range reader.scanRaw(bounds) {
				hasMatch = true
				return
			}
		}
	})
	return hasMatch, err
}

// applyPrune removes old results, and in the same entry starts to refuse their commands.
func applyPrune(tx *Transaction, _ Key, prune *pruneRequest) (codec.Empty, error) {
	tx.state.ResultFloor = max(tx.state.ResultFloor, prune.ResultFloor)
	tx.raiseExpiryFloor(prune)
	tx.state.Floor = max(tx.state.Floor, core.Epoch(prune.ResultFloor))
	for _, bounds := range prune.listSpans(tx.descriptor.Kind, tx.state.ExpiryGaps) {
		tx.deleteRows(bounds)
	}
	return codec.Empty{}, nil
}

// pruneResults is the Task that removes results after Config.ResultRetention or their expiry.
func pruneResults(ctx context.Context, leader *Leader) {
	store, kind := leader.replica.store, leader.replica.machine.Kind
	epochs, retention := store.endpoint.Epochs(), store.config.ResultRetention
	retainedEpochs := max(uint64(retention/epochs.Interval()), 1)
	for core.Sleep(ctx, retention/4) {
		now, err := leader.replica.readEarliestTime(ctx)
		if err != nil {
			continue
		}
		prune := &pruneRequest{
			ResultFloor: max(uint64(epochs.Now()), retainedEpochs) - retainedEpochs,
			ExpiryFloor: uint64(now / expiryPeriod), KeepsGaps: true,
		}
		isNeeded, err := prune.matchesResults(leader)
		if getFloorLimit := leader.replica.machine.GetFloorLimit; isNeeded && getFloorLimit != nil {
			prune.ResultFloor = min(prune.ResultFloor, uint64(getFloorLimit(ctx)))
			isNeeded, err = prune.matchesResults(leader)
		}
		if err == nil && isNeeded {
			_, err = newPruneCommand(kind).Call(ctx, store.config.Router,
				Header{Key: leader.GetStatus().Descriptor.Start}, prune)
		}
		leader.LogFailure(ctx, "prune results", err)
	}
}
