package index

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func makeUnreferencedRow(key shard.Key, entry *Entry) fsm.Row {
	return fsm.Row{Table: unreferencedTable, Partition: uint64(entry.ReleaseEpoch), Key: key}
}

// postponeReclaim raises the ReleaseEpoch of an entry without refs to the logged epoch. The caller
// writes the entry.
func postponeReclaim(tx *fsm.Transaction, key shard.Key, entry *Entry) {
	if entry.RefCount > 0 || entry.ReleaseEpoch >= tx.LoggedEpoch() {
		return
	}
	if entry.ReleaseEpoch != 0 {
		tx.Delete(makeUnreferencedRow(key, entry))
	}
	entry.ReleaseEpoch = tx.LoggedEpoch()
	tx.Insert(makeUnreferencedRow(key, entry), &codec.Empty{})
}

func applyRenewEntry(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (Entry, error) {
	entry, exists := getEntry(&tx.Reader, key)
	if !exists {
		return entry, newMissingError(key)
	}
	if entry.RefCount == 0 {
		postponeReclaim(tx, key, &entry)
		setEntry(tx, key, &entry)
	}
	entry.LinkEpoch, entry.Generation = tx.LoggedEpoch(), tx.Descriptor().Generation
	return entry, nil
}

// applyReclaim fences the command's epoch, and removes the entry if no link can name it anymore. It
// checks that now, because a ref may have come, and even gone, since the command was proposed.
func (l blobLister) applyReclaim(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (codec.Empty, error) {
	entry, exists := getEntry(&tx.Reader, key)
	if !exists || entry.RefCount > 0 {
		return codec.Empty{}, nil
	}
	if tx.Version() >= core.Version2 {
		tx.Fence(tx.Epoch())
		if entry.ReleaseEpoch >= tx.Floor() {
			return codec.Empty{}, nil
		}
	}
	coverage.Mark("entry reclaimed")
	l.relistBlobs(tx, key, entry.ListLocations(), nil)
	moveClassRow(tx, key, &entry, 0)
	deleteDegradedRow(tx, key)
	tx.Delete(fsm.Row{Table: entryTable, Key: key})
	tx.Delete(makeUnreferencedRow(key, &entry))
	tx.Counters().Subtract(entry.measureCounters())
	return codec.Empty{}, nil
}

// chooseReclaimOffset spreads the work that one step of the watermark makes due on all shards of a large cluster.
func chooseReclaimOffset(router *routing.Router) time.Duration {
	const shardsPerEpoch = 200
	shardCount := min(router.Map().EstimateCount(shard.Index), shardsPerEpoch)
	return rand.N(router.Endpoint().Epochs().Interval()) * time.Duration(shardCount) / shardsPerEpoch
}

// confirmLeader reports whether router knows a leader for key that has all refs below the watermark. A deposed one
// lacks those that its successor has added, and a forced recovery would commit a Reclaim in its log.
func confirmLeader(ctx context.Context, router *routing.Router, key shard.Key) bool {
	_, err := fsm.Describe(ctx, router, shard.Index, key)
	return err == nil
}

// NewReclaimTask returns a task that removes the entries whose last ref was released below getDueEpoch.
func NewReclaimTask(tracker *watermark.Tracker, pacer *pacing.Pacer, getDueEpoch func() core.Epoch) multiraft.Task {
	return newReclaimTask(unreferencedTable, reclaimCommand, tracker, pacer, getDueEpoch)
}

// NewSubtreeReclaimTask is NewReclaimTask for subtrees.
func NewSubtreeReclaimTask(tracker *watermark.Tracker, pacer *pacing.Pacer, getDueEpoch func() core.Epoch) multiraft.Task {
	return newReclaimTask(unreferencedSubtreeTable, reclaimSubtreeCommand, tracker, pacer, getDueEpoch)
}

// newReclaimTask sends command for the rows of table, which is partitioned by release epoch.
func newReclaimTask(
	table fsm.Table, command fsm.Command[codec.Empty, codec.Empty],
	tracker *watermark.Tracker, pacer *pacing.Pacer, getDueEpoch func() core.Epoch,
) multiraft.Task {
	type reclaimCall = fsm.Call[codec.Empty, codec.Empty]
	return func(ctx context.Context, leader *multiraft.Leader) {
		var dueEpoch core.Epoch
		multiraft.Queue[reclaimCall]{
			Table: table,
			GetDueBound: func(ctx context.Context) uint64 {
				previous := dueEpoch
				if dueEpoch = tracker.GetDueEpoch(); dueEpoch != previous {
					core.Sleep(ctx, chooseReclaimOffset(leader.Router()))
				}
				return uint64(min(getDueEpoch(), dueEpoch))
			},
			Decode: func(_ *fsm.Reader, row fsm.Row, _ []byte) reclaimCall {
				return reclaimCall{Header: fsm.Header{Key: row.Key, Epoch: core.Epoch(row.Partition)}}
			},
			Process: func(ctx context.Context, calls []reclaimCall) {
				lastEpoch := calls[len(calls)-1].Epoch
				if tracker.WaitUntilAbove(ctx, lastEpoch) != nil {
					return
				}
				for chunk := range pacing.PaceRemovals(ctx, pacer, calls) {
					// A forced recovery may suspend reclamation during either wait.
					if !confirmLeader(ctx, leader.Router(), chunk[0].Key) || lastEpoch >= getDueEpoch() {
						return
					}
					command.CallBatch(ctx, leader.Router(), chunk)
				}
			},
		}.Run(ctx, leader)
	}
}
