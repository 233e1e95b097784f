package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Standalone runs a Machine on one shard of all keys, without Raft, peers or tasks, so that a test can
// choose the order of its commands. It is not safe for concurrent use.
type Standalone struct {
	// LeaderEpoch is the epoch at which the next commands are proposed. Zero logs them as format 1 did.
	LeaderEpoch core.Epoch
	// VerifiesInserts makes Transaction.Insert check its precondition. A benchmark clears it.
	VerifiesInserts bool
	// Version is stamped on the next commands. It starts at core.MaxVersion, and cannot fall after a command.
	Version core.ClusterVersion

	db      *pebble.DB
	replica *replica
}

// NewStandalone returns an empty shard with its rows in db.
func NewStandalone(db *pebble.DB, machine *Machine) *Standalone {
	machine.registerBuiltins()
	initial := state{Descriptor: Descriptor{Kind: machine.Kind}}
	s := &Standalone{
		LeaderEpoch: 1, VerifiesInserts: true, Version: core.MaxVersion, db: db,
		replica: &replica{machine: machine, state: initial},
	}
	s.ClearCaches()
	return s
}

// ClearCaches makes the shard forget what a restart would.
func (s *Standalone) ClearCaches() { s.replica.clearCaches() }

// NewReader returns a Reader of the current rows.
func (s *Standalone) NewReader() *Reader {
	r := s.replica
	return &Reader{source: s.db, table: &r.table, descriptor: &r.state.Descriptor, state: &r.state}
}

// GetCounters returns the shard's counters.
func (s *Standalone) GetCounters() Counters { return s.replica.state.Counters }

// PruneResults removes the results of the epochs below floor, and those that have expired at now.
func (s *Standalone) PruneResults(floor core.Epoch, now core.Timestamp) error {
	prune := &pruneRequest{ResultFloor: uint64(floor), ExpiryFloor: uint64(now / expiryPeriod)}
	_, err := newPruneCommand(s.replica.machine.Kind).CallStandalone(s, Header{}, prune)
	return err
}

// AcknowledgeStandalone removes a row, as after its delivery.
func (o Outbox[Payload]) AcknowledgeStandalone(s *Standalone, key Key, id [16]byte) error {
	acknowledgement := &outboxAcknowledgement{ID: id, Table: uint8(o.table)}
	_, err := newAcknowledgeCommand(o.kind).CallStandalone(s, Header{Key: key}, acknowledgement)
	return err
}

// CallStandalone is Call for s. A command gets a log entry of its own.
func (c caller[Request, Response]) CallStandalone(s *Standalone, header Header, request *Request) (Response, error) {
	var response Response
	var storageErr error
	call := c.encodeCall(header, request)
	if c.isCommand {
		var results []result
		results, storageErr = s.applyEntry(s.encodeEntry([]operation{call.operation}))
		call.result = results[0]
	} else {
		call.result, storageErr = s.runQuery(&call.operation)
	}
	err := call.decodeResult(codec.AsMessage(&response))
	return response, cmp.Or(storageErr, err)
}

// EncodeEntry returns a log entry with the command for each of calls, for ApplyEntry.
func (c Command[Request, Response]) EncodeEntry(s *Standalone, calls []Call[Request, Response]) []byte {
	commands := make([]operation, len(calls))
	for index, call := range sortCalls(c.encodeCalls(calls)) {
		commands[index] = call.operation
	}
	return s.encodeEntry(commands)
}

// EncodeAcknowledgements returns a log entry that removes rows, for ApplyEntry.
func (o Outbox[Payload]) EncodeAcknowledgements(s *Standalone, rows []Record[Payload]) []byte {
	return newAcknowledgeCommand(o.kind).EncodeEntry(s,
		o.listAcknowledgements(rows, slices.Repeat([]bool{true}, len(rows))))
}

func (s *Standalone) encodeEntry(commands []operation) []byte {
	proposed := proposal{Operations: commands, Epoch: s.LeaderEpoch, IsSummed: s.LeaderEpoch != 0}
	if s.LeaderEpoch != 0 {
		proposed.Version = s.Version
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

func (s *Standalone) applyEntry(data []byte) ([]result, error) {
	a, table := newApplication(s.db, s.replica), &s.replica.table
	a.verifiesInserts = s.VerifiesInserts
	results := a.applyProposal(data)
	table.byteCount += len(data)
	if a.err != nil || table.byteCount < defaultMaxLogBytes/checkpointLogDivisor && len(table.deletedSpans) == 0 {
		return results, a.err
	}
	write := newStoreWrite(s.db)
	table.writeRows(write, newStoredReader(s.db, a.descriptor))
	return results, table.commitCheckpoint(write)
}

func (s *Standalone) runQuery(query *operation) (result, error) {
	reader, serveQuery := s.NewReader(), s.replica.machine.handlers[query.Code].query
	payload, err := serveQuery(context.Background(), reader, query.Key, query.Payload)
	return result{Payload: payload, Failure: core.NewFailure(err)}, reader.err
}
