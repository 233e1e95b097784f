package fsm

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// NewTransaction returns the Transaction for consecutive entries of the replica that has applied and table.
// applyRangeCommand applies a split, a merge or a forced recovery.
func NewTransaction(
	db *pebble.DB, machine *Machine, applied *State, table *WriteBackTable,
	applyRangeCommand func(*routing.Operation) ([]byte, error),
) *Transaction {
	const bufferBytes, stagedCount = 512, 4
	return &Transaction{
		machine: machine, applyRangeCommand: applyRangeCommand, verifiesInserts: coverage.IsEnabled,
		Reader: Reader{
			source: db, table: table, descriptor: &applied.Descriptor, state: applied, setting: &table.setting,
			buffer: make([]byte, 0, bufferBytes), staged: make([]rowChange, 0, stagedCount),
		},
	}
}

// ApplyProposal applies the commands of one log entry, and returns their results. It changes nothing and returns an
// error if this binary does not know the version of the entry or one of its commands. Err reports all other errors.
func (t *Transaction) ApplyProposal(data []byte) ([]routing.Result, error) {
	var proposed Proposal
	t.Decode(data, &proposed)
	if err := t.machine.checkSupport(&proposed); err != nil {
		return nil, err
	}
	t.time, t.clockLead, t.earliestLag = proposed.Time, proposed.ClockLead, proposed.EarliestLag
	t.state.logEpoch(proposed.Epoch)
	t.version = proposed.deriveVersion(t.state)
	t.state.logVersion(t.version)
	if proposed.IsOrdered {
		t.state.OrderingTime = t.OrderingTime()
	}
	results := make([]routing.Result, len(proposed.Operations))
	t.RunBatch(func() {
		for index := range proposed.Operations {
			results[index] = t.applyOperation(&proposed.Operations[index])
			t.publishChanges()
		}
	})
	return results, nil
}

func (t *Transaction) applyOperation(command *routing.Operation) routing.Result {
	switch isForced := command.Code == CodeForce || command.Code == CodeAdoptStripes; {
	case !isForced && !t.state.ServesOperation(&t.machine.Handlers[command.Code], command.Key):
		return routing.Result{IsMisrouted: true}
	case command.ID != core.CommandID{}:
		return t.applyOnce(command)
	}
	return t.runCommand(command)
}

func (t *Transaction) runCommand(command *routing.Operation) routing.Result {
	t.epoch = command.Epoch
	var payload []byte
	var err error
	if apply := t.machine.Handlers[command.Code].Apply; apply != nil {
		payload, err = apply(t, command.Key, command.Payload)
	} else {
		payload, err = t.applyRangeCommand(command)
	}
	if err != nil && !core.IsClassified(err) {
		t.RecordError(fmt.Errorf("apply command %d: %w", command.Code, err))
	}
	return routing.Result{Payload: payload, Failure: core.NewFailure(err)}
}
