package multiraft

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// application is the application of consecutive committed entries to a replica's write-back table.
type application struct {
	*fsm.Transaction
	replica  *replica
	finished []*submission
	// hasRangeLock is set by a split or a merge, which ends the batch.
	hasRangeLock bool
	// created is the right half of a split.
	created *fsm.State
}

func newApplication(db *pebble.DB, r *replica) *application {
	a := &application{replica: r}
	a.Transaction = fsm.NewTransaction(db, r.machine.Machine, &r.state, &r.table, a.runRangeCommand)
	return a
}

// applyEntries applies committed entries. An error is fatal, unless the replica is being stopped: replicas must
// not diverge.
func (r *replica) applyEntries(entries []*raftpb.Entry) error {
	for len(entries) > 0 && !r.needsSnapshot {
		a := newApplication(r.store.config.DB, r)
		for len(entries) > 0 && a.Err() == nil && !r.needsSnapshot && !a.hasRangeLock && !r.table.HasDeletedSpans() {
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
	position := shard.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}
	previousOrderingTime := r.state.OrderingTime
	var results []routing.Result
	switch {
	case isConfChange(raftEntry):
		a.applyReplicaChange(position, raftEntry)
	case len(data) > 0:
		var unsupported error
		if results, unsupported = a.ApplyProposal(data); unsupported != nil {
			r.logger.Error("the replica cannot apply its log", "index", position.Index, "error", unsupported)
			r.stopApplying()
		}
	}
	if r.needsSnapshot || a.Err() != nil {
		r.state.OrderingTime = previousOrderingTime // The entry is not applied.
		return
	}
	if r.leadership != nil {
		r.store.work.proposals.Add(1)
	}
	r.state.Applied = position
	r.appliedLogBytes += entryOverheadBytes + len(data)
	r.table.ByteCount += entryOverheadBytes + len(data)
	a.finished = append(a.finished, r.takeSubmissions(position, results)...)
}

// stopApplying leaves the next entry unapplied until a snapshot replaces the replica, which meanwhile stores its log
// and votes, and serves nothing.
func (r *replica) stopApplying() {
	r.needsSnapshot = true
	if r.leadership != nil {
		r.adoptTerm(r.leadership.term + 1)
	}
}

func (a *application) runRangeCommand(command *routing.Operation) ([]byte, error) {
	switch command.Code {
	case fsm.CodeSplit:
		return fsm.RunHandler(command.Payload, func(split *splitRequest) (codec.Empty, error) {
			return a.applySplit(command.Key, split)
		})
	case fsm.CodeAbsorb:
		return fsm.RunHandler(command.Payload, a.applyAbsorb)
	case fsm.CodeForce:
		return fsm.RunHandler(command.Payload, a.applyForce)
	}
	return nil, errors.New("unknown command code")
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
	if a.Err() != nil && !errors.Is(a.Err(), context.Canceled) {
		return a.Err()
	}
	r.store.work.pointReads.Add(a.PointReadCount)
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
	a.RunAfterCommit()
	if a.created != nil {
		r.backlog.resetRows()
		return r.startRightHalf(a.created)
	}
	r.backlog.addRows(a.OutboxDelta)
	return a.Err()
}
