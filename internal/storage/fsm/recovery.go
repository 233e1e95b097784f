package fsm

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// RunOnForcedRecovery makes a forced recovery apply the command with each result of listRequests, after the surviving
// log. listRequests gets the applied state of the shard, which is empty if no replica has survived.
func (c Command[Request, Response]) RunOnForcedRecovery(
	machine *Machine, listRequests func(*shard.Descriptor, shard.Counters) []Request,
) {
	machine.listRecoveryCommands = func(current *State) (commands []routing.Operation) {
		for _, request := range listRequests(&current.Descriptor, current.Counters) {
			commands = append(commands, routing.Operation{Code: c.code, Payload: codec.Encode(codec.AsMessage(&request))})
		}
		return commands
	}
}

// ListRecoveryProposals returns the log entries of Command.RunOnForcedRecovery for the shard that has current.
func (m *Machine) ListRecoveryProposals(current *State, version core.ClusterVersion) (proposals [][]byte) {
	if m.listRecoveryCommands != nil {
		for _, command := range m.listRecoveryCommands(current) {
			proposals = append(proposals, EncodeProposal(command, version))
		}
	}
	return proposals
}

// EncodeProposal returns the data of a log entry that has only command.
func EncodeProposal(command routing.Operation, version core.ClusterVersion) []byte {
	return codec.Encode(&Proposal{Operations: []routing.Operation{command}, Version: version})
}

// FenceAfterRecovery registers isFenced, which runs only on a leader that knows of a lost node. After true, the command
// gets the result of an earlier attempt, or core.ErrFenced. It may depend on state outside the shard.
func (c Command[Request, Response]) FenceAfterRecovery(machine *Machine, isFenced func(*Request) bool) {
	machine.Handlers[c.code].IsFenced = func(payload []byte) bool {
		var request Request
		return codec.Decode(payload, codec.AsMessage(&request)) == nil && isFenced(&request)
	}
}
