package shard

import (
	"bytes"
	"context"
	"iter"

	"github.com/wutong-build/dedupvol/internal/codec"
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
