package multiraft

import (
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A checkpoint is one Pebble batch with a replica's write-back table, its applied state and the truncation of its log.
// After a crash, the replica continues from its last durable checkpoint, and its log has every later entry.
//
// The stored descriptor is always current, so splits, merges, snapshots and recovery can rely on Pebble alone.

const (
	// checkpointTicks is the age of the oldest change at which a tick or an entry causes a checkpoint. It is many
	// times the life of an outbox row, whose delivery and acknowledgement are both gathered.
	checkpointTicks = 150
	// checkpointLogDivisor limits one table to this fraction of Config.MaxLogBytes. The limit also bounds the time
	// for which a checkpoint delays the log writes of the node.
	checkpointLogDivisor = 4
)

// checkpointProgress describes what a replica has applied since its last checkpoint.
type checkpointProgress struct {
	// firstAppliedAt is zero if that is nothing.
	firstAppliedAt time.Time
	// countedBytes is the replica's share of Store.bufferedBytes.
	countedBytes int
}

// trackAppliedEntries follows each batch of applied entries, and reports whether a checkpoint is due.
func (r *replica) trackAppliedEntries() (isDue bool) {
	progress, config := &r.checkpoint, &r.store.config
	if progress.firstAppliedAt.IsZero() {
		progress.firstAppliedAt = time.Now()
	}
	nodeBytes := r.store.bufferedBytes.Add(int64(r.table.ByteCount - progress.countedBytes))
	progress.countedBytes = r.table.ByteCount
	isFull := r.table.ByteCount >= config.MaxLogBytes/checkpointLogDivisor || nodeBytes >= config.MaxBufferedBytes
	hasNewDescriptor := r.state.Descriptor.Generation != r.view.Load().state.Descriptor.Generation
	// After a restart, a node may need the addresses in its control replica to elect the leader that commits the log.
	return r.isCheckpointOld() || isFull || hasNewDescriptor || r.table.HasDeletedSpans() || r.machine.Kind == shard.Control
}

func (r *replica) isCheckpointOld() bool {
	return time.Since(r.checkpoint.firstAppliedAt) >= checkpointTicks*r.store.config.TickInterval
}

// writeCheckpointIfOld runs on each tick.
func (r *replica) writeCheckpointIfOld() error {
	if r.exceedsLogShare() {
		r.checkpoint.firstAppliedAt = time.Now() // The log of an idle shard must shrink too.
	} else if !r.isCheckpointOld() {
		return nil
	}
	return r.writeCheckpoint()
}

// writeCheckpoint does nothing if the last checkpoint is current. An error is fatal.
func (r *replica) writeCheckpoint() error {
	if r.checkpoint.firstAppliedAt.IsZero() {
		return nil
	}
	db := r.store.config.DB
	write := &fsm.StoreWrite{Batch: db.NewBatchWithSize(r.table.ByteCount / 2)}
	r.table.WriteRows(write, fsm.NewStoredReader(db, &r.state.Descriptor))
	r.store.work.stateWrites.Add(int64(write.Batch.Count()) + 1)
	r.truncateLog(write)
	write.SaveState(&r.state)
	if err := r.table.CommitCheckpoint(write); err != nil {
		return fmt.Errorf("write the checkpoint at index %d: %w", r.state.Applied.Index, err)
	}
	r.store.bufferedBytes.Add(-int64(r.checkpoint.countedBytes))
	r.checkpoint = checkpointProgress{}
	r.compactIfShrunk()
	return nil
}

// writeFinalCheckpoint lets the successor of a stopped replica start from r.state. A Store that has stopped starts no
// successor, and may have failed in the middle of an entry.
func (r *replica) writeFinalCheckpoint() {
	if r.store.group.Context().Err() != nil {
		return
	}
	if r.table.HasRows() {
		coverage.Mark("replica stopped with buffered rows")
	}
	_ = r.store.stopOnError(r.writeCheckpoint())
}
