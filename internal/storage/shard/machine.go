package shard

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Task is background work that runs while the local replica leads a shard. It returns when ctx ends.
type Task func(ctx context.Context, leader *Leader)

// Machine is the state machine of one kind of shard. Its commands and queries register themselves
// with Handle before the Store opens.
type Machine struct {
	Kind Kind
	// PrimaryTable has one row for each key, and Measure returns that key's share of the
	// Counters. Measure is nil for a kind that never splits.
	PrimaryTable Table
	Measure      func(reader *Reader, key Key, value []byte) Counters
	// RetainedTables lists further tables whose rows count toward the size of a shard (retained_rows.go).
	RetainedTables []Table
	// GetFloorLimit, if not nil, returns the highest floor to which the pruning of results may rise.
	GetFloorLimit func(ctx context.Context) core.Epoch
	// MergeSetting, if not nil, runs in a merge with the setting of the absorbed shard, if that has one.
	MergeSetting func(tx *Transaction, rightSetting []byte)
	Tasks        []Task

	handlers [256]handler
	// listRecoveryCommands is set by Command.RunOnForcedRecovery.
	listRecoveryCommands func(*state) []operation
}

// handler has either apply or query set.
type handler struct {
	apply   func(tx *Transaction, key Key, payload []byte) ([]byte, error)
	query   func(ctx context.Context, reader *Reader, key Key, payload []byte) ([]byte, error)
	isStale bool
	// waitsForOutbox delays the command while the outbox is full.
	waitsForOutbox bool
	// allowsSingleVoter exempts the command from replica.isReplicated.
	allowsSingleVoter bool
	// checkSuccess, if not nil, can replace the leader's answer to a command that has succeeded.
	checkSuccess func(payload []byte) error
	// isFenced, if not nil, keeps the leader from running a command (task_origin.go).
	isFenced func(payload []byte) bool
	// findImplied, if not nil, derives the result of a repeated command from the rows (implied_result.go).
	findImplied func(reader *Reader, command *operation) (result, bool)
	// impliesSuccess means that only a failure is recorded.
	impliesSuccess bool
}

// The codes of the operations that every shard has. A machine's own codes are lower.
const (
	codeNeighbor uint8 = 198 + iota
	codeSum
	codePrune
	codeAcknowledge
	codeFreeze
	codeDescribe
	codeScan
	// A command with one of the remaining codes changes the descriptor and has an entry to itself.
	codeSplit
	codeAbsorb
	codeForce
)

func (o *operation) changesDescriptor() bool { return o.Code >= codeSplit }

func (m *Machine) registerHandler(kind Kind, code uint8, added handler) {
	if existing := m.handlers[code]; kind != m.Kind || existing.apply != nil || existing.query != nil {
		panic(fmt.Sprintf("shard: cannot register %s operation %d with the %s machine", kind, code, m.Kind))
	}
	m.handlers[code] = added
}

func (m *Machine) checkSuccesses(commands []operation, results []result) {
	for index, answer := range results {
		check := m.handlers[commands[index].Code].checkSuccess
		if check != nil && !answer.IsMisrouted && answer.Failure.Err() == nil {
			results[index].Failure = core.NewFailure(check(commands[index].Payload))
		}
	}
}

func (m *Machine) registerBuiltins() {
	newPruneCommand(m.Kind).Handle(m, applyPrune)
	newAcknowledgeCommand(m.Kind).Handle(m, applyAcknowledge)
	newFreezeCommand(m.Kind).Handle(m, applyFreeze)
	newNeighborCommand(m.Kind).Handle(m, applyNeighbor)
	// The only survivor of a forced recovery must complete a merge to serve its rows, which also stay as remnants.
	m.handlers[codeAbsorb].allowsSingleVoter = true
	newScanQuery(m.Kind).Handle(m, serveScan)
	newSumQuery(m.Kind).Handle(m, serveSum)
	newDescribeQuery(m.Kind).Handle(m,
		func(_ context.Context, reader *Reader, _ Key, _ *codec.Empty) (Descriptor, error) {
			return *reader.descriptor, nil
		})
}

func newDescribeQuery(kind Kind) Query[codec.Empty, Descriptor] {
	return NewQuery[codec.Empty, Descriptor](kind, codeDescribe)
}

// Describe returns the current descriptor of the shard that covers key. Success shows that the
// shard has a leader and a quorum.
func (r *Router) Describe(ctx context.Context, kind Kind, key Key) (Descriptor, error) {
	descriptor, err := newDescribeQuery(kind).Call(ctx, r, Header{Key: key}, &codec.Empty{})
	if err == nil {
		r.shards.Update(descriptor)
	}
	return descriptor, err
}
