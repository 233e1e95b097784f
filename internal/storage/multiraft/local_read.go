package multiraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// readRows runs visit on the live store, from any goroutine. It fails if the replica stopped or lost
// part of its range meanwhile, because those rows may have been deleted under the reader.
func (r *replica) readRows(visit func(*fsm.Reader, *fsm.State)) error {
	before := r.view.Load()
	reader := fsm.NewReader(r.store.config.DB, r.machine.Machine, &before.state, &r.table)
	reader.RunBatch(func() { visit(reader, &before.state) })
	r.store.work.pointReads.Add(reader.PointReadCount)
	if reader.TombstoneCount >= minTombstoneCount {
		r.store.compactor.requestCompaction(r.id, reader.TombstoneSpan)
	}
	after := &r.view.Load().state
	if r.ctx.Err() != nil || after.Next != before.state.Next || after.Descriptor.End != before.state.Descriptor.End {
		return fmt.Errorf("%w: shard %s changed during a read", core.ErrUnavailable, r.id)
	}
	return reader.Err()
}

// ReadSnapshot runs visit on the rows as they were when mark ran. No command runs at the same time as
// mark, which must not block, so a Task can combine what visit reads with the commands that follow.
func (l *Leader) ReadSnapshot(ctx context.Context, mark func(), visit func(*fsm.Reader)) error {
	r, opened := l.replica, make(chan *pebble.Snapshot)
	var applied fsm.State
	var table *fsm.WriteBackTable
	r.postFunction(func() {
		mark()
		applied = r.state
		snapshot := r.store.config.DB.NewSnapshot()
		table = r.table.CloneRows(func() {})
		select {
		case opened <- snapshot:
		case <-ctx.Done():
			_ = snapshot.Close() // fails only if repeated
		}
	})
	select {
	case snapshot := <-opened:
		reader := fsm.NewReader(snapshot, r.machine.Machine, &applied, table)
		visit(reader)
		return errors.Join(reader.Err(), snapshot.Close())
	case <-ctx.Done():
		return fmt.Errorf("%w: the node no longer leads shard %s", core.ErrUnavailable, r.id)
	}
}
