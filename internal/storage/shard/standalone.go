package shard

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Standalone runs a Machine on one shard of all keys, without Raft, peers or tasks, so that a test can
// choose the order of its commands. It is not safe for concurrent use.
type Standalone struct {
	// LeaderEpoch is the epoch at which the next commands are proposed. Zero logs them as format 1 did.
	LeaderEpoch core.Epoch

	db      *pebble.DB
	replica *replica
}

// NewStandalone returns an empty shard with its rows in db.
func NewStandalone(db *pebble.DB, machine *Machine) *Standalone {
	machine.registerBuiltins()
	initial := state{Descriptor: Descriptor{Kind: machine.Kind}}
	return &Standalone{LeaderEpoch: 1, db: db, replica: &replica{machine: machine, state: initial}}
}

// NewReader returns a Reader of the current rows.
func (s *Standalone) NewReader() *Reader {
	return &Reader{source: s.db, descriptor: &s.replica.state.Descriptor, state: &s.replica.state}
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
		call.result, storageErr = s.applyCommand(&call.operation)
	} else {
		call.result, storageErr = s.runQuery(&call.operation)
	}
	err := call.decodeResult(codec.AsMessage(&response))
	return response, cmp.Or(storageErr, err)
}

func (s *Standalone) applyCommand(command *operation) (result, error) {
	a := &application{Transaction: newTransaction(s.db, &s.replica.state), replica: s.replica}
	a.application = a
	if s.LeaderEpoch != 0 {
		a.state.logEpoch(max(s.LeaderEpoch, command.Epoch))
	}
	applied := a.applyOperation(command)
	return applied, a.commit(pebble.NoSync)
}

func (s *Standalone) runQuery(query *operation) (result, error) {
	reader, serveQuery := s.NewReader(), s.replica.machine.handlers[query.Code].query
	payload, err := serveQuery(context.Background(), reader, query.Key, query.Payload)
	return result{Payload: payload, Failure: core.NewFailure(err)}, reader.err
}
