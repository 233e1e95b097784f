package shard

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// A shard that a forced recovery has replaced can keep a quorum on hosts that joined the lost side. Its tasks would
// deliver the effects of that fork, such as the releases of its deletes, to the current shards. Each request of a Task
// therefore names its shard, and a node that knows that shard's replacement refuses it.

// minReplacementGap is above the generations that a leader can miss by merges, and below forcedGenerationGap by more
// than those that a fork can gain.
const minReplacementGap = forcedGenerationGap / 2

type taskReplicaKey struct{}

// withTaskOrigin returns the context for the tasks of r.
func withTaskOrigin(ctx context.Context, r *replica) context.Context {
	return context.WithValue(ctx, taskReplicaKey{}, r)
}

// getTaskOrigin returns nil unless ctx belongs to a Task.
func getTaskOrigin(ctx context.Context) *taskOrigin {
	r, isTask := ctx.Value(taskReplicaKey{}).(*replica)
	if !isTask {
		return nil
	}
	descriptor := &r.view.Load().state.Descriptor
	return &taskOrigin{Kind: descriptor.Kind, Start: descriptor.Start, Generation: descriptor.Generation}
}

// findReplacement returns the descriptor by which a forced recovery has replaced the shard of origin, which may be nil.
func (s *Store) findReplacement(origin *taskOrigin) (Descriptor, bool) {
	if origin == nil {
		return Descriptor{}, false
	}
	owner, _ := s.shards.Lookup(origin.Kind, origin.Start)
	return owner, IsReplacement(owner.Generation, origin.Generation)
}

// IsReplacement reports whether a forced recovery lies between two generations of the shards of one key.
func IsReplacement(generation, earlierGeneration uint64) bool {
	return generation >= earlierGeneration+minReplacementGap
}

// FenceAfterRecovery registers isFenced, which runs only on a leader that knows of a lost node. After true, the command
// gets the result of an earlier attempt, or core.ErrFenced. It may depend on state outside the shard.
func (c Command[Request, Response]) FenceAfterRecovery(machine *Machine, isFenced func(*Request) bool) {
	machine.handlers[c.code].isFenced = func(payload []byte) bool {
		var request Request
		return codec.Decode(payload, codec.AsMessage(&request)) == nil && isFenced(&request)
	}
}

func (r *replica) fenceCommands(commands []operation) {
	isFenced := r.machine.handlers[commands[0].Code].isFenced
	if isFenced == nil || len(r.store.endpoint.Losses().ListNodes()) == 0 {
		return
	}
	for index := range commands {
		commands[index].IsResultQuery = commands[index].IsResultQuery || isFenced(commands[index].Payload)
	}
}
