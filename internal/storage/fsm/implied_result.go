package fsm

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A recorded result costs a row on each voter. A command whose own rows prove that it has applied needs none, for as
// long as those rows exist. Such a command has no expiry.

// FindResult registers find, which runs for a possible repeat without a recorded result. It returns the response if
// the rows show that the command with header has applied. Call it after Handle.
func (c Command[Request, Response]) FindResult(machine *Machine, find func(*Reader, Header, *Request) *Response) {
	machine.Handlers[c.code].findImplied = func(reader *Reader, command *routing.Operation) (routing.Result, bool) {
		request := new(Request)
		reader.Decode(command.Payload, codec.AsMessage(request))
		response := find(reader, Header{Key: command.Key, ID: command.ID, Epoch: command.Epoch}, request)
		if response == nil {
			return routing.Result{}, false
		}
		return routing.Result{Payload: codec.Encode(codec.AsMessage(response))}, true
	}
}

// ImplySuccess keeps the shard from recording a success of the command, which FindResult must then find. The command
// that removes the rows on which that depends calls RecordSuccess.
func (c Command[Request, Response]) ImplySuccess(machine *Machine) {
	machine.Handlers[c.code].impliesSuccess = true
}

// RecordSuccess records that the command with header has applied, with an empty response. Below the floor that is
// unnecessary, so a repeat then fails as if the command had never applied.
func (t *Transaction) RecordSuccess(header Header) {
	if header.Epoch >= t.state.Floor && t.Version() >= core.Version2 {
		t.Set(makeResultRow(header.Key, header.ID, header.Epoch), &routing.Result{})
	}
}

// HasResult reports whether the command with header has a recorded result.
func (r *Reader) HasResult(header Header) bool {
	return r.Has(makeResultRow(header.Key, header.ID, header.Epoch))
}

// ApplyWithin applies the command as part of the one that tx runs, with the same epoch, unless a call with id and that
// epoch has applied. It removes the recorded result, so FindResult must derive it from the enclosing command.
func (c Command[Request, Response]) ApplyWithin(tx *Transaction, key shard.Key, id core.CommandID, request *Request) {
	tx.applyOnce(&c.EncodeCall(Header{Key: key, ID: id, Epoch: tx.epoch}, request).Operation)
	tx.Delete(makeResultRow(key, id, tx.epoch))
}
