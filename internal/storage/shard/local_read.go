package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
)

// readRows runs visit on the live store, from any goroutine. It fails if the replica stopped or lost
// part of its range meanwhile, because those rows may have been deleted under the reader.
func (r *replica) readRows(visit func(*Reader, *state)) error {
	before := r.view.Load()
	reader := &Reader{
		source: r.store.config.DB, table: &r.table, primaryTable: r.machine.PrimaryTable,
		descriptor: &before.state.Descriptor, state: &before.state,
	}
	reader.runBatch(func() { visit(reader, &before.state) })
	r.store.work.pointReads.Add(reader.pointReadCount)
	if reader.tombstoneCount >= minTombstoneCount {
		r.store.compactor.requestCompaction(r.id, reader.tombstoneSpan)
	}
	after := &r.view.Load().state
	if r.ctx.Err() != nil || after.Next != before.state.Next || after.Descriptor.End != before.state.Descriptor.End {
		return fmt.Errorf("%w: shard %s changed during a read", core.ErrUnavailable, r.id)
	}
	return reader.err
}

// ReadSnapshot runs visit on the rows as they were when mark ran. No command runs at the same time as
// mark, which must not block, so a Task can combine what visit reads with the commands that follow.
func (l *Leader) ReadSnapshot(ctx context.Context, mark func(), visit func(*Reader)) error {
	r, opened := l.replica, make(chan *pebble.Snapshot)
	var applied state
	var table *writeBackTable
	r.postFunction(func() {
		mark()
		applied = r.state
		snapshot := r.store.config.DB.NewSnapshot()
		table = r.table.cloneRows(func() {})
		select {
		case opened <- snapshot:
		case <-ctx.Done():
			_ = snapshot.Close() // fails only if repeated
		}
	})
	select {
	case snapshot := <-opened:
		reader := &Reader{source: snapshot, table: table, descriptor: &applied.Descriptor, state: &applied}
		visit(reader)
		return errors.Join(reader.err, snapshot.Close())
	case <-ctx.Done():
		return fmt.Errorf("%w: the node no longer leads shard %s", core.ErrUnavailable, r.id)
	}
}
