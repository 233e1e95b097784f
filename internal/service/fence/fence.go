// Package fence decides permanently whether a record names an item: an entry a blob, or a link a ref.
//
// The shard that would hold the record answers "present", or answers "absent" in a log entry that
// also raises its floor above the item's epoch, so that a delayed command can no longer create the
// record. Only then may the item be removed (safety rule 2).
package fence

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple question answer
//msgp:ignore Item Outcome Resolver

// Item is a ref or a blob, and the key of the record that should name it.
type Item struct {
	Key   shard.Key
	ID    [16]byte
	Epoch core.Epoch
}

// Outcome is a shard's answer about an Item.
type Outcome uint8

// The values of Outcome.
const (
	Unknown Outcome = iota // the shard did not answer: change nothing
	Present
	Absent
)

type question struct {
	ID    [16]byte
	Epoch core.Epoch
}

type answer struct{ IsPresent bool }

// Resolver resolves items at one kind of shard.
type Resolver struct {
	query   fsm.Query[question, answer]
	command fsm.Command[question, answer]
}

// NewResolver declares a resolver with two of the machine's operation codes.
func NewResolver(kind shard.Kind, queryCode, commandCode uint8) Resolver {
	return Resolver{
		fsm.NewQuery[question, answer](kind, queryCode), fsm.NewCommand[question, answer](kind, commandCode),
	}
}

// Handle registers the resolver. isNamed reports whether the record at key names the item id.
func (r Resolver) Handle(machine *fsm.Machine, isNamed func(reader *fsm.Reader, key shard.Key, id [16]byte) bool) {
	r.query.Handle(machine,
		func(_ context.Context, reader *fsm.Reader, key shard.Key, asked *question) (answer, error) {
			return answer{isNamed(reader, key, asked.ID)}, nil
		})
	r.command.Handle(machine, func(tx *fsm.Transaction, key shard.Key, asked *question) (answer, error) {
		isPresent := isNamed(&tx.Reader, key, asked.ID)
		if !isPresent {
			coverage.Mark("pending item fenced")
			tx.Fence(asked.Epoch)
		}
		return answer{isPresent}, nil
	})
}

// Inspect reports whether each item is named now, and changes nothing. Absent is not final.
func (r Resolver) Inspect(ctx context.Context, router *routing.Router, items []Item) []Outcome {
	return queryShards(ctx, router, r.query.CallBatch, items)
}

// Resolve is Inspect with a final Absent, after which the item may be removed. Present items, the
// usual case, cost no log write.
func (r Resolver) Resolve(ctx context.Context, router *routing.Router, items []Item) []Outcome {
	outcomes := r.Inspect(ctx, router, items)
	fenced := queryShards(ctx, router, r.command.CallBatch, Select(items, outcomes, Absent))
	for index, outcome := range outcomes {
		if outcome == Absent {
			outcomes[index], fenced = fenced[0], fenced[1:]
		}
	}
	return outcomes
}

// Select returns the values whose element of outcomes is selected.
func Select[Value any](values []Value, outcomes []Outcome, selected Outcome) []Value {
	var matches []Value
	for index, outcome := range outcomes {
		if outcome == selected {
			matches = append(matches, values[index])
		}
	}
	return matches
}

type call = fsm.Call[question, answer]

func queryShards(
	ctx context.Context, router *routing.Router, callBatch func(context.Context, *routing.Router, []call), items []Item,
) []Outcome {
	calls := make([]call, len(items))
	for index, item := range items {
		calls[index] = call{Header: fsm.Header{Key: item.Key}, Request: question{ID: item.ID, Epoch: item.Epoch}}
	}
	callBatch(ctx, router, calls)
	outcomes := make([]Outcome, len(items))
	for index := range calls {
		switch {
		case calls[index].Err != nil:
			outcomes[index] = Unknown
		case calls[index].Response.IsPresent:
			outcomes[index] = Present
		default:
			outcomes[index] = Absent
		}
	}
	return outcomes
}
