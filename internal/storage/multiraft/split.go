package multiraft

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// FindMedianKey returns a key near the middle of the shard's rows that leaves more than minRowCount of them on each
// side. It returns the empty key if it finds none, as in a shard whose rows nearly all belong to one key.
func (l *Leader) FindMedianKey(minRowCount int64) (shard.Key, error) {
	expectedCount := max(l.GetStatus().Counters.Rows/2, 1)
	median, rowCount, err := l.findBoundary(expectedCount, minRowCount)
	if err == nil && rowCount < expectedCount { // the counter is far too high
		median, _, err = l.findBoundary(max(rowCount/2, 1), minRowCount)
	}
	return median, err
}

// findBoundary divides the keys into runs of more than minRowCount rows. It returns the start of the first run after
// limit rows, or else of the last run, and the number of rows that it read. The first run starts at the empty key.
func (l *Leader) findBoundary(limit, minRowCount int64) (boundary shard.Key, rowCount int64, err error) {
	machine := l.replica.machine
	err = l.Read(func(reader *fsm.Reader) {
		var runStart shard.Key
		var runOffset int64
		for row, value := range reader.Scan(fsm.Row{Table: machine.PrimaryTable, Key: reader.Descriptor().Start}) {
			if rowCount-runOffset > minRowCount {
				runStart, runOffset = row.Key, rowCount
			}
			if rowCount += machine.Measure(reader, row.Key, value).Rows; rowCount-runOffset <= minRowCount {
				continue
			}
			if boundary = runStart; runOffset >= limit {
				return
			}
		}
	})
	return boundary, rowCount, err
}

// HasMoreRows reports whether the shard has more than limit rows, or cannot be read. Its counters
// are only an estimate after a split, because writes continue while Split counts.
func (l *Leader) HasMoreRows(limit int64) bool {
	machine := l.replica.machine
	err := l.Read(func(reader *fsm.Reader) {
		for row, value := range reader.Scan(fsm.Row{Table: machine.PrimaryTable}) {
			if limit -= machine.Measure(reader, row.Key, value).Rows; limit < 0 {
				return
			}
		}
	})
	return err != nil || limit < 0
}

// Split moves the keys from key onward to a new shard on the same nodes. No row is rewritten.
func (l *Leader) Split(ctx context.Context, key shard.Key) error {
	machine := l.replica.machine
	split := &splitRequest{Right: core.NewShortID[shard.ID]()}
	// Counting here, outside the log, keeps the split from stalling the shard.
	err := l.Read(func(reader *fsm.Reader) {
		split.Generation = reader.Descriptor().Generation
		split.RightCounters = machine.MeasureRows(reader, key)
	})
	if err == nil {
		_, err = fsm.NewCommand[splitRequest, codec.Empty](
			machine.Kind,
			fsm.CodeSplit,
		).Call(
			ctx,
			l.replica.store.config.Router,
			fsm.Header{Key: key},
			split,
		)
	}
	return err
}

// applySplit creates the right half, which inherits the floors. The generation check keeps a
// repeated request from creating the same shard ID twice.
func (a *application) applySplit(key shard.Key, split *splitRequest) (codec.Empty, error) {
	left := &a.replica.state
	if key == left.Descriptor.Start || split.Generation != left.Descriptor.Generation {
		return codec.Empty{}, fmt.Errorf("%w: cannot split shard %s at key %q and generation %d",
			core.ErrPrecondition, left.Descriptor.ID, key, split.Generation)
	}
	if err := a.acquireRangeLock(); err != nil {
		return codec.Empty{}, err
	}
	coverage.Mark("shard split")
	a.created = a.SplitRange(key, split.Right, split.RightCounters)
	return codec.Empty{}, nil
}

// startRightHalf starts the replica that the last applied entry created.
func (r *replica) startRightHalf(created *fsm.State) error {
	// If the split may precede this start of the node, then so may votes of the right half that
	// an old disk has forgotten.
	var inherited recovery
	if r.recovery.phase != awaitingReports && r.state.Applied.Index > r.recovery.required.Index {
		inherited.phase = recovered
	}
	right, err := r.store.startReplica(*created, inherited)
	switch {
	case err != nil:
	case r.leadership == nil:
		right.broadcastSignal(signalWake) // The candidate's request may have preceded this replica.
	default:
		r.returnMisroutedCommands()
		r.logger.Info("split", "key", fmt.Sprintf("%q", created.Descriptor.Start), "right", right.id)
		right.postFunction(func() { right.campaignEagerly(causeNewShard) })
	}
	return err
}
