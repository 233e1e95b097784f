package shard

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// application is the application of consecutive committed entries in one Pebble batch.
type application struct {
	*Transaction
	replica  *replica
	finished []*submission
	// hasRangeLock is set by a split or a merge, which ends the batch.
	hasRangeLock bool
	// created is the right half of a split.
	created *state
}

// applyEntries applies committed entries. An error is fatal: replicas must not diverge.
func (r *replica) applyEntries(entries []*raftpb.Entry) error {
	for len(entries) > 0 && !r.needsSnapshot {
		a := &application{Transaction: newTransaction(r.store.config.DB, &r.state), replica: r}
		a.application, a.setting = a, &r.setting
		if r.machine.HasHotRows {
			a.cache, a.primaryTable = &r.rows, r.machine.PrimaryTable
		}
		for len(entries) > 0 && a.err == nil && !a.hasRangeLock {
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
	var results []result
	switch {
	case raftEntry.GetType() == raftpb.EntryConfChange:
		a.applyReplicaChange(position, data)
	case len(data) > 0:
		var proposed proposal
		a.Decode(data, &proposed)
		a.time = proposed.Time
		a.state.logEpoch(proposed.Epoch)
		results = make([]result, len(proposed.Operations))
		for index := range proposed.Operations {
			results[index] = a.applyOperation(&proposed.Operations[index])
		}
	}
	if r.needsSnapshot {
		return
	}
	if r.leadership != nil {
		r.store.work.proposals.Add(1)
	}
	r.state.Applied = position
	r.appliedLogBytes += entryOverheadBytes + len(data)
	if a.err == nil {
		a.finished = append(a.finished, r.takeSubmissions(position, results)...)
	}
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
		payload, err = runHandler(command.Payload, func(split *splitRequest) (codec.Empty, error) { return a.applySplit(command.Key, split) })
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

// commitEntries commits the batch and answers its submissions. It needs no fsync: the entries are durable
// in the log, and are applied again if the batch is lost.
func (a *application) commitEntries() (err error) {
	r := a.replica
	if a.hasRangeLock {
		defer r.store.unlockRanges()
	}
	defer func() { finishSubmissions(a.finished, err == nil) }()
	rowCount := a.batch.Count()
	if a.err == nil {
		r.truncateLog(a.Transaction)
	}
	r.store.work.stateWrites.Add(int64(rowCount) + 1)
	r.store.work.pointReads.Add(a.pointReadCount)
	a.saveState(&r.state)
	if err := a.commit(pebble.NoSync); err != nil {
		r.state = r.view.Load().state
		return err
	}
	r.store.endpoint.Epochs().Observe(max(r.state.Floor, r.state.LoggedEpoch))
	r.publishView()
	for _, function := range a.afterCommit {
		function()
	}
	if a.created != nil {
		r.peakRowCount = 0
		r.backlog.rowCount.Store(0)
		return r.startRightHalf(a.created)
	}
	r.backlog.addRows(a.outboxDelta)
	r.compactIfShrunk()
	return nil
}
