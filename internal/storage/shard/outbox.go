package shard

import (
	"cmp"
	"context"
	"iter"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// OutboxTable is the table of a machine's first Outbox.
const OutboxTable = 48 | WithID

// Outbox is a table of actions on other shards or nodes that commands have committed to. The leader
// performs each of them at least once.
type Outbox[Payload any] struct {
	kind    Kind
	table   Table
	isReady func(*Reader, Row) bool // may be nil
}

// Delivery performs rows of an Outbox and reports which ones are done.
type Delivery[Payload any] func(ctx context.Context, rows []Record[Payload]) (isDone []bool)

// NewOutbox declares an outbox in table, which must be WithID.
func NewOutbox[Payload any, _ codec.Pointer[Payload]](kind Kind, table Table) Outbox[Payload] {
	return Outbox[Payload]{kind: kind, table: table}
}

// Enqueue adds a row, which must not be in the outbox already.
func (o Outbox[Payload]) Enqueue(tx *Transaction, key Key, id [16]byte, payload *Payload) {
	tx.Insert(Row{Table: o.table, Key: key, ID: id}, codec.AsMessage(payload))
	tx.outboxDelta++
}

// Get returns the payload of an undelivered row, or nil.
func (o Outbox[Payload]) Get(reader *Reader, key Key, id [16]byte) *Payload {
	payload := new(Payload)
	if !reader.Get(Row{Table: o.table, Key: key, ID: id}, codec.AsMessage(payload)) {
		return nil
	}
	return payload
}

// ScanShards yields the undelivered rows of all shards.
func (o Outbox[Payload]) ScanShards(ctx context.Context, router *Router) iter.Seq2[[]Record[Payload], error] {
	return scanShards[Payload](ctx, router, o.kind, (&Descriptor{Kind: o.kind}).getSpan(o.table, 0))
}

// SelectRows returns an Outbox whose task leaves a row for a later pass until isReady accepts it.
func (o Outbox[Payload]) SelectRows(isReady func(*Reader, Row) bool) Outbox[Payload] {
	o.isReady = isReady
	return o
}

// NewTask returns the Task that passes the rows to deliver, and removes those that are done.
func (o Outbox[Payload]) NewTask(deliver Delivery[Payload]) Task {
	return func(ctx context.Context, leader *Leader) {
		backlog := &leader.replica.backlog
		// The commands that wait on a deposed leader must go to its successor.
		context.AfterFunc(ctx, backlog.releaseWaiters)
		var undeliveredCount atomic.Int64
		var stalledCount int64
		setStalledCount := func(count int64) {
			backlog.addStalledRows(count - stalledCount)
			stalledCount = count
		}
		defer setStalledCount(0)
		Queue[Record[Payload]]{
			Table:      o.table,
			IsHighRate: true,
			IsReady:    o.isReady,
			Decode: func(reader *Reader, row Row, value []byte) Record[Payload] {
				record := Record[Payload]{Row: row}
				reader.Decode(value, codec.AsMessage(&record.Value))
				return record
			},
			Process: func(ctx context.Context, rows []Record[Payload]) {
				deliveredCount := o.acknowledgeRows(ctx, leader.Router(), rows, deliver(ctx, rows))
				undeliveredCount.Add(int64(len(rows) - deliveredCount))
			},
			FinishPass: func() { setStalledCount(undeliveredCount.Swap(0)) },
		}.Run(ctx, leader)
	}
}

// acknowledgeRows removes the rows that are done, and returns their number.
func (o Outbox[Payload]) acknowledgeRows(
	ctx context.Context, router *Router, rows []Record[Payload], isDone []bool,
) int {
	calls := o.listAcknowledgements(rows, isDone)
	newAcknowledgeCommand(o.kind).CallBatch(ctx, router, calls)
	return len(calls)
}

func (o Outbox[Payload]) listAcknowledgements(
	rows []Record[Payload], isDone []bool,
) []Call[outboxAcknowledgement, codec.Empty] {
	calls := make([]Call[outboxAcknowledgement, codec.Empty], 0, len(isDone))
	for index := range isDone {
		if isDone[index] {
			calls = append(calls, Call[outboxAcknowledgement, codec.Empty]{
				Header:  Header{Key: rows[index].Key},
				Request: outboxAcknowledgement{ID: rows[index].ID, Table: uint8(o.table)},
			})
		}
	}
	return calls
}

func newAcknowledgeCommand(kind Kind) Command[outboxAcknowledgement, codec.Empty] {
	return NewCommand[outboxAcknowledgement, codec.Empty](kind, codeAcknowledge)
}

func applyAcknowledge(tx *Transaction, key Key, acknowledgement *outboxAcknowledgement) (codec.Empty, error) {
	tx.Delete(Row{Table: cmp.Or(Table(acknowledgement.Table), OutboxTable), Key: key, ID: acknowledgement.ID})
	tx.outboxDelta--
	return codec.Empty{}, nil
}

// WaitForOutbox makes the command wait while the outboxes are full, so that clients cannot add rows
// faster than they are delivered. Call it after Handle.
func (c Command[Request, Response]) WaitForOutbox(machine *Machine) {
	machine.handlers[c.code].waitsForOutbox = true
}
