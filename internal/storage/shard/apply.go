package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// application is the application of consecutive committed entries to a replica's write-back table.
type application struct {
	*Transaction
	replica  *replica
	finished []*submission
	// hasRangeLock is set by a split or a merge, which ends the batch.
	hasRangeLock bool
	// created is the right half of a split.
	created *state
}

func newApplication(db *pebble.DB, r *replica) *application {
	const bufferBytes, stagedCount = 512, 4
	a := &application{replica: r}
	a.Transaction = &Transaction{application: a, verifiesInserts: coverage.IsEnabled, Reader: Reader{
		source: db, table: &r.table, descriptor: &r.state.Descriptor, state: &r.state, setting: &r.setting,
		buffer: make([]byte, 0, bufferBytes), staged: make([]rowChange, 0, stagedCount),
	}}
	return a
}

// applyEntries applies committed entries. An error is fatal, unless the replica is being stopped: replicas must
// not diverge.
func (r *replica) applyEntries(entries []*raftpb.Entry) error {
	for len(entries) > 0 && !r.needsSnapshot {
		a := newApplication(r.store.config.DB, r)
		for len(entries) > 0 && a.err == nil && !a.hasRangeLock && len(r.table.deletedSpans) == 0 {
			a.applyEntry(entries[0])
			entries = entries[1:]
		}
		if err := a.commitEntries(); err != nil {
			return err
		}
	}
	return nil
}

func (a *application) applyEntry(raftEntry *raftpb.Entry) {
	r, data := a.replica, raftEntry.GetData()
	position := Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}
	previousOrderingTime := r.state.OrderingTime
	var results []result
	switch {
	case isConfChange(raftEntry):
		a.applyReplicaChange(position, raftEntry)
	case len(data) > 0:
		results = a.applyProposal(data)
	}
	if r.needsSnapshot || a.err != nil {
		r.state.OrderingTime = previousOrderingTime // The entry is not applied.
		return
	}
	if r.leadership != nil {
		r.store.work.proposals.Add(1)
	}
	r.state.Applied = position
	r.appliedLogBytes += entryOverheadBytes + len(data)
	r.table.byteCount += entryOverheadBytes + len(data)
	a.finished = append(a.finished, r.takeSubmissions(position, results)...)
}

func (a *application) applyProposal(data []byte) []result {
	var proposed proposal
	a.Decode(data, &proposed)
	a.time, a.clockLead, a.isSummed = proposed.Time, proposed.ClockLead, proposed.IsSummed
	a.state.logEpoch(proposed.Epoch)
	a.state.logVersion(proposed.Version)
	if proposed.IsOrdered {
		a.state.OrderingTime = a.OrderingTime()
	}
	results := make([]result, len(proposed.Operations))
	a.runBatch(func() {
		for index := range proposed.Operations {
			results[index] = a.applyOperation(&proposed.Operations[index])
			a.publishChanges()
		}
	})
	return results
}

func (a *application) applyOperation(command *operation) result {
	switch {
	case command.Code != codeForce && !a.state.servesKey(command.Key):
		return result{IsMisrouted: true}
	case command.ID != core.CommandID{}:
		return a.applyOnce(command)
	}
	return a.runCommand(command)
}

func (a *application) runCommand(command *operation) result {
	a.epoch = command.Epoch
	var payload []byte
	var err error
	switch apply := a.replica.machine.handlers[command.Code].apply; {
	case apply != nil:
		payload, err = apply(a.Transaction, command.Key, command.Payload)
	case command.Code == codeSplit:
		payload, err = runHandler(command.Payload, func(split *splitRequest) (codec.Empty, error) {
			return a.applySplit(command.Key, split)
		})
	case command.Code == codeAbsorb:
		payload, err = runHandler(command.Payload, a.applyAbsorb)
	case command.Code == codeForce:
		payload, err = runHandler(command.Payload, a.applyForce)
	default:
		err = errors.New("unknown command code")
	}
	if err != nil && !core.IsClassified(err) {
		a.recordError(fmt.Errorf("apply command %d: %w", command.Code, err))
	}
	return result{Payload: payload, Failure: core.NewFailure(err)}
}

// acquireRangeLock fails if the replica is being stopped, perhaps by the holder of the lock.
func (a *application) acquireRangeLock() error {
	err := a.replica.store.lockRanges(a.replica.ctx)
	a.hasRangeLock = err == nil
	return err
}

// commitEntries publishes the applied state and answers the submissions.
func (a *application) commitEntries() (err error) {
	r := a.replica
	if a.hasRangeLock {
		defer r.store.unlockRanges()
	}
	defer func() { finishSubmissions(a.finished, err == nil) }()
	// A split or a merge that was canceled has changed no row, and the entries before it are in the table.
	if a.err != nil && !errors.Is(a.err, context.Canceled) {
		return a.err
	}
	r.store.work.pointReads.Add(a.pointReadCount)
	if a.created != nil {
		r.peakRowCount = 0
	}
	if r.trackAppliedEntries() {
		if err := r.writeCheckpoint(); err != nil {
			return err
		}
	}
	r.store.endpoint.Epochs().Observe(max(r.state.Floor, r.state.LoggedEpoch))
	r.publishView()
	for _, function := range a.afterCommit {
		function()
	}
	if a.created != nil {
		r.backlog.resetRows()
		return r.startRightHalf(a.created)
	}
	r.backlog.addRows(a.outboxDelta)
	return a.err
}

// clearCaches frees their memory. It must follow the loading of a state, and an import of rows with their logged epoch.
func (r *replica) clearCaches() {
	r.results = resultFilter{forgottenEpoch: r.state.LoggedEpoch}
	r.setting, r.hasRows = settingCache{}, map[Table]bool{}
}
