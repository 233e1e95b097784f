package fsm

import (
	"context"
	"fmt"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Machine is the state machine of one kind of shard. Its commands and queries register themselves
// with Handle before the Store opens.
type Machine struct {
	Kind shard.Kind
	// PrimaryTable has one row for each key, and Measure returns that key's share of the
	// Counters. Measure is nil for a kind that never splits.
	PrimaryTable Table
	Measure      func(reader *Reader, key shard.Key, value []byte) shard.Counters
	// RetainedTables lists further tables whose rows count toward the size of a shard (retained_rows.go).
	RetainedTables []Table
	// RowTypes makes the checksums of the replicas exact (checksum.go).
	RowTypes RowTypes
	// GetFloorLimit, if not nil, returns the highest floor to which the pruning of results may rise.
	GetFloorLimit func(ctx context.Context) core.Epoch
	// MergeSetting, if not nil, runs in a merge with the setting of the absorbed shard, if that has one.
	MergeSetting func(tx *Transaction, rightSetting []byte)

	Handlers [256]Handler
	// listRecoveryCommands is set by Command.RunOnForcedRecovery.
	listRecoveryCommands func(*State) []routing.Operation
}

// Handler has either apply or query set.
type Handler struct {
	Apply   func(tx *Transaction, key shard.Key, payload []byte) ([]byte, error)
	Query   func(ctx context.Context, reader *Reader, key shard.Key, payload []byte) ([]byte, error)
	IsStale bool
	// RunsOnFollowers lets any replica answer the query.
	RunsOnFollowers bool
	// AllowsFollowerReads lets the followers of a hot shard answer the query, after a ReadIndex.
	AllowsFollowerReads bool
	// FollowsStripes marks an operation for one path, which the shard refuses in its striped ranges.
	FollowsStripes bool
	// WaitsForOutbox delays the command while the outbox is full.
	WaitsForOutbox bool
	// AllowsSingleVoter exempts the command from replica.isReplicated.
	AllowsSingleVoter bool
	// checkSuccess, if not nil, can replace the leader's answer to a command that has succeeded.
	checkSuccess func(payload []byte) error
	// isFenced, if not nil, keeps the leader from running a command (task_origin.go).
	IsFenced func(payload []byte) bool
	// findImplied, if not nil, derives the result of a repeated command from the rows (implied_result.go).
	findImplied func(reader *Reader, command *routing.Operation) (routing.Result, bool)
	// impliesSuccess means that only a failure is recorded.
	impliesSuccess bool
}

// The codes of the operations that every shard has. A machine's own codes are lower.
const (
	CodeReadIndex uint8 = 196 + iota
	CodeChecksum
	codeNeighbor
	codeSum
	codePrune
	codeAcknowledge
	CodeFreeze
	codeDescribe
	codeScan
	// A command with one of the remaining codes changes the descriptor and has an entry to itself.
	CodeSplit
	CodeAbsorb
	CodeForce
	// CodeStripe belongs to a command of the machine (stripes.go).
	CodeStripe
	CodeAdoptStripes
)

// ChangesDescriptor reports whether command is a split, a merge or a forced recovery, or stripes a range.
func ChangesDescriptor(command *routing.Operation) bool { return command.Code >= CodeSplit }

func (m *Machine) registerHandler(kind shard.Kind, code uint8, added Handler) {
	if existing := m.Handlers[code]; kind != m.Kind || existing.Apply != nil || existing.Query != nil {
		panic(fmt.Sprintf("shard: cannot register %s operation %d with the %s machine", kind, code, m.Kind))
	}
	m.Handlers[code] = added
}

// CheckSuccesses replaces each of results for which the check of Command.CheckSuccess fails.
func (m *Machine) CheckSuccesses(commands []routing.Operation, results []routing.Result) {
	for index, answer := range results {
		check := m.Handlers[commands[index].Code].checkSuccess
		if check != nil && !answer.IsMisrouted && answer.Failure.Err() == nil {
			results[index].Failure = core.NewFailure(check(commands[index].Payload))
		}
	}
}

// RegisterBuiltins adds the operations that every shard has.
func (m *Machine) RegisterBuiltins() {
	NewPruneCommand(m.Kind).Handle(m, applyPrune)
	newAcknowledgeCommand(m.Kind).Handle(m, applyAcknowledge)
	NewFreezeCommand(m.Kind).Handle(m, applyFreeze)
	NewNeighborCommand(m.Kind).Handle(m, applyNeighbor)
	// The only survivor of a forced recovery must complete a merge to serve its rows, which also stay as remnants.
	m.Handlers[CodeAbsorb].AllowsSingleVoter = true
	NewCommand[adoptRequest, codec.Empty](m.Kind, CodeAdoptStripes).RequireVersion(core.Version5).Handle(m, applyAdoptStripes)
	newScanQuery(m.Kind).Handle(m, serveScan)
	NewReadIndexQuery(m.Kind).Handle(m, serveReadIndex)
	newSumQuery(m.Kind).Handle(m, serveSum)
	newDescribeQuery(m.Kind).Handle(m,
		func(_ context.Context, reader *Reader, _ shard.Key, _ *codec.Empty) (shard.Descriptor, error) {
			return *reader.descriptor, nil
		})
}

// ScanRetainedKeys yields the key of each retained row, in no useful order.
func (m *Machine) ScanRetainedKeys(reader *Reader) iter.Seq[shard.Key] {
	return func(yield func(shard.Key) bool) {
		for _, table := range append([]Table{expiringResultTable}, m.RetainedTables...) {
			for row := range reader.Scan(Row{Table: table}) {
				if !yield(row.Key) {
					return
				}
			}
		}
	}
}

// MeasureRows returns the share of the counters of the shard of reader that belongs to the keys from start onward.
func (m *Machine) MeasureRows(reader *Reader, start shard.Key) (counters shard.Counters) {
	if m.Measure != nil {
		for row, value := range reader.Scan(Row{Table: m.PrimaryTable, Key: start}) {
			counters.Add(m.Measure(reader, row.Key, value))
		}
	}
	return counters
}
