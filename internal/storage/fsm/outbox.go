package fsm

import (
	"cmp"
	"context"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// OutboxTable is the table of a machine's first Outbox.
const OutboxTable = 48 | WithID

// Outbox is a table of actions on other shards or nodes that commands have committed to. The leader
// performs each of them at least once.
type Outbox[Payload any] struct {
	kind    shard.Kind
	Table   Table
	IsReady func(*Reader, Row) bool // may be nil
}

// NewOutbox declares an outbox in table, which must be WithID.
func NewOutbox[Payload any, _ codec.Pointer[Payload]](kind shard.Kind, table Table) Outbox[Payload] {
	return Outbox[Payload]{kind: kind, Table: table}
}

// Enqueue adds a row, which must not be in the outbox already.
func (o Outbox[Payload]) Enqueue(tx *Transaction, key shard.Key, id [16]byte, payload *Payload) {
	tx.Insert(Row{Table: o.Table, Key: key, ID: id}, codec.AsMessage(payload))
	tx.OutboxDelta++
}

// Get returns the payload of an undelivered row, or nil.
func (o Outbox[Payload]) Get(reader *Reader, key shard.Key, id [16]byte) *Payload {
	payload := new(Payload)
	if !reader.Get(Row{Table: o.Table, Key: key, ID: id}, codec.AsMessage(payload)) {
		return nil
	}
	return payload
}

// ScanShards yields the undelivered rows of all shards.
func (o Outbox[Payload]) ScanShards(ctx context.Context, router *routing.Router) iter.Seq2[[]Record[Payload], error] {
	return scanShards[Payload](ctx, router, o.kind, GetSpan((&shard.Descriptor{Kind: o.kind}), o.Table, 0))
}

// SelectRows returns an Outbox whose task leaves a row for a later pass until isReady accepts it.
func (o Outbox[Payload]) SelectRows(isReady func(*Reader, Row) bool) Outbox[Payload] {
	o.IsReady = isReady
	return o
}

// AcknowledgeRows removes the rows that are done, and returns their number.
func (o Outbox[Payload]) AcknowledgeRows(
	ctx context.Context, router *routing.Router, rows []Record[Payload], isDone []bool,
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
				Request: outboxAcknowledgement{ID: rows[index].ID, Table: uint8(o.Table)},
			})
		}
	}
	return calls
}

func newAcknowledgeCommand(kind shard.Kind) Command[outboxAcknowledgement, codec.Empty] {
	return NewCommand[outboxAcknowledgement, codec.Empty](kind, codeAcknowledge)
}

func applyAcknowledge(tx *Transaction, key shard.Key, acknowledgement *outboxAcknowledgement) (codec.Empty, error) {
	tx.Delete(Row{Table: cmp.Or(Table(acknowledgement.Table), OutboxTable), Key: key, ID: acknowledgement.ID})
	tx.OutboxDelta--
	return codec.Empty{}, nil
}

// WaitForOutbox makes the command wait while the outboxes are full, so that clients cannot add rows
// faster than they are delivered. Call it after Handle.
func (c Command[Request, Response]) WaitForOutbox(machine *Machine) {
	machine.Handlers[c.code].WaitsForOutbox = true
}
