package fsm

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// standaloneTableBytes is the size at which a replica with default settings writes a checkpoint.
const standaloneTableBytes = 8 << 20

// Standalone runs a Machine on one shard of all keys, without Raft, peers or tasks, so that a test can
// choose the order of its commands. It is not safe for concurrent use.
type Standalone struct {
	// LeaderEpoch is the epoch at which the next commands are proposed. Zero logs them as format 1 did.
	LeaderEpoch core.Epoch
	// VerifiesInserts makes Transaction.Insert check its precondition. A benchmark clears it.
	VerifiesInserts bool
	// Version is stamped on the next commands. It starts at core.MaxVersion.
	Version core.ClusterVersion

	db      *pebble.DB
	machine *Machine
	state   State
	table   WriteBackTable
}

// NewStandalone returns an empty shard with its rows in db.
func NewStandalone(db *pebble.DB, machine *Machine) *Standalone {
	machine.RegisterBuiltins()
	initial := State{Descriptor: shard.Descriptor{Kind: machine.Kind}}
	s := &Standalone{
		LeaderEpoch: 1, VerifiesInserts: true, Version: core.MaxVersion, db: db,
		machine: machine, state: initial,
	}
	s.ClearCaches()
	return s
}

// ClearCaches makes the shard forget what a restart would.
func (s *Standalone) ClearCaches() { s.table.ClearCaches(&s.state) }

// NewReader returns a Reader of the current rows.
func (s *Standalone) NewReader() *Reader {
	return &Reader{source: s.db, table: &s.table, descriptor: &s.state.Descriptor, state: &s.state}
}

// GetCounters returns the shard's counters.
func (s *Standalone) GetCounters() shard.Counters { return s.state.Counters }

// PruneResults removes the results of the epochs below floor, and those that have expired at now.
func (s *Standalone) PruneResults(floor core.Epoch, now core.Timestamp) error {
	prune := &PruneRequest{ResultFloor: uint64(floor), ExpiryFloor: uint64(now / ExpiryPeriod)}
	_, err := NewPruneCommand(s.machine.Kind).CallStandalone(s, Header{}, prune)
	return err
}

// AcknowledgeStandalone removes a row, as after its delivery.
func (o Outbox[Payload]) AcknowledgeStandalone(s *Standalone, key shard.Key, id [16]byte) error {
	acknowledgement := &outboxAcknowledgement{ID: id, Table: uint8(o.Table)}
	_, err := newAcknowledgeCommand(o.kind).CallStandalone(s, Header{Key: key}, acknowledgement)
	return err
}

// CallStandalone is Call for s. A command gets a log entry of its own.
func (c caller[Request, Response]) CallStandalone(s *Standalone, header Header, request *Request) (Response, error) {
	var response Response
	var storageErr error
	call := c.EncodeCall(header, request)
	if c.isCommand {
		var results []routing.Result
		results, storageErr = s.applyEntry(s.encodeEntry([]routing.Operation{call.Operation}))
		call.Result = results[0]
	} else {
		call.Result, storageErr = s.runQuery(&call.Operation)
	}
	err := call.DecodeResult(codec.AsMessage(&response))
	return response, cmp.Or(storageErr, err)
}

// EncodeEntry returns a log entry with the command for each of calls, for ApplyEntry.
func (c Command[Request, Response]) EncodeEntry(s *Standalone, calls []Call[Request, Response]) []byte {
	commands := make([]routing.Operation, len(calls))
	for index, call := range sortCalls(c.encodeCalls(calls)) {
		commands[index] = call.Operation
	}
	return s.encodeEntry(commands)
}

// EncodeAcknowledgements returns a log entry that removes rows, for ApplyEntry.
func (o Outbox[Payload]) EncodeAcknowledgements(s *Standalone, rows []Record[Payload]) []byte {
	return newAcknowledgeCommand(o.kind).EncodeEntry(s,
		o.listAcknowledgements(rows, slices.Repeat([]bool{true}, len(rows))))
}

func (s *Standalone) encodeEntry(commands []routing.Operation) []byte {
	proposed := Proposal{Operations: commands, Epoch: s.LeaderEpoch}
	if s.LeaderEpoch != 0 {
		proposed.Version = s.Version
		proposed.IsSummed, proposed.IsOrdered = s.Version >= core.Version3, s.Version >= core.Version4
	}
	for index := 0; index < len(commands) && s.LeaderEpoch != 0; index++ {
		proposed.Epoch = max(proposed.Epoch, commands[index].Epoch)
	}
	return codec.Encode(&proposed)
}

// ApplyEntry does the work of a follower for one log entry, and returns the first error or rejection.
func (s *Standalone) ApplyEntry(data []byte) error {
	results, err := s.applyEntry(data)
	for index := 0; index < len(results) && err == nil; index++ {
		err = results[index].Failure.Err()
	}
	return err
}

func (s *Standalone) applyEntry(data []byte) ([]routing.Result, error) {
	tx, table := NewTransaction(s.db, s.machine, &s.state, &s.table, nil), &s.table
	tx.verifiesInserts = s.VerifiesInserts
	results, err := tx.ApplyProposal(data)
	tx.RecordError(err)
	table.ByteCount += len(data)
	if tx.err != nil || table.ByteCount < standaloneTableBytes && len(table.deletedSpans) == 0 {
		return results, tx.err
	}
	write := NewStoreWrite(s.db)
	table.WriteRows(write, NewStoredReader(s.db, tx.descriptor))
	return results, table.CommitCheckpoint(write)
}

func (s *Standalone) runQuery(query *routing.Operation) (routing.Result, error) {
	reader, serveQuery := s.NewReader(), s.machine.Handlers[query.Code].Query
	payload, err := serveQuery(context.Background(), reader, query.Key, query.Payload)
	return routing.Result{Payload: payload, Failure: core.NewFailure(err)}, reader.err
}
