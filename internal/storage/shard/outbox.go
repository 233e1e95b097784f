package shard

import (
	"bytes"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

const (
	// maxOutboxRows exceeds what a shard can enqueue between two passes over its outbox.
	maxOutboxRows = 32 << 10
	// maxOutboxWait keeps commands available while the receivers of the outbox are not.
	maxOutboxWait = attemptTimeout / 2
)

// OutboxRow is an action on another shard or node that a command has committed to.
type OutboxRow struct {
	Key     Key
	ID      [16]byte
	Payload []byte
}

// Enqueue adds a row to the shard's outbox. Machine.Deliver receives it at least once.
func (t *Transaction) Enqueue(key Key, id [16]byte, payload codec.Message) {
	t.Set(Row{Table: outboxTable, Key: key, ID: id}, payload)
	t.outboxDelta++
}

// WaitForOutbox makes the command wait while the outbox is full, so that clients cannot add rows
// faster than they are delivered. Call it after Handle.
func (c Command[Request, Response]) WaitForOutbox(machine *Machine) {
	machine.handlers[c.code].waitsForOutbox = true
}

// outboxGauge counts a replica's outbox rows, except those from before its start or its last split.
type outboxGauge struct {
	// rowCount belongs to the replica's goroutine.
	rowCount int
	// hasRoom is set while the outbox is full, and closed when it no longer is.
	hasRoom atomic.Pointer[chan struct{}]
}

func (g *outboxGauge) setRowCount(rowCount int) {
	switch wasFull, isFull := g.rowCount > maxOutboxRows, rowCount > maxOutboxRows; {
	case isFull && !wasFull:
		g.hasRoom.Store(new(make(chan struct{})))
	case wasFull && !isFull:
		close(*g.hasRoom.Swap(nil))
	}
	g.rowCount = max(rowCount, 0)
}

func (g *outboxGauge) waitForRoom(ctx context.Context) {
	if hasRoom := g.hasRoom.Load(); hasRoom != nil {
		select {
		case <-*hasRoom:
		case <-time.After(maxOutboxWait):
		case <-ctx.Done():
		}
	}
}

// ScanOutbox yields the undelivered rows of all shards of kind.
func ScanOutbox[Payload any, P codec.Pointer[Payload]](ctx context.Context, router *Router, kind Kind) iter.Seq2[[]Record[Payload], error] {
	return ScanTable[Payload, P](ctx, router, kind, outboxTable)
}

func newAcknowledgeCommand(kind Kind) Command[outboxAcknowledgement, codec.Empty] {
	return NewCommand[outboxAcknowledgement, codec.Empty](kind, codeAcknowledge)
}

func applyAcknowledge(tx *Transaction, key Key, acknowledgement *outboxAcknowledgement) (codec.Empty, error) {
	tx.Delete(Row{Table: outboxTable, Key: key, ID: acknowledgement.ID})
	tx.outboxDelta--
	return codec.Empty{}, nil
}

// deliverOutbox is the Task that passes outbox rows to Machine.Deliver and removes the done ones.
func deliverOutbox(ctx context.Context, leader *Leader) {
	machine, router := leader.replica.machine, leader.replica.store.config.Router
	Queue[OutboxRow]{
		Table: outboxTable,
		Decode: func(_ *Reader, row Row, value []byte) OutboxRow {
			return OutboxRow{Key: row.Key, ID: row.ID, Payload: bytes.Clone(value)}
		},
		Process: func(ctx context.Context, rows []OutboxRow) {
			var calls []Call[outboxAcknowledgement, codec.Empty]
			for index, isDone := range machine.Deliver(ctx, rows) {
				if isDone {
					calls = append(calls, Call[outboxAcknowledgement, codec.Empty]{
						Header: Header{Key: rows[index].Key}, Request: outboxAcknowledgement{ID: rows[index].ID},
					})
				}
			}
			newAcknowledgeCommand(machine.Kind).CallBatch(ctx, router, calls)
		},
	}.Run(ctx, leader)
}
