package multiraft

import (
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard that a forced recovery has replaced can keep a quorum on hosts that joined the lost side. Its tasks would
// deliver the effects of that fork, such as the releases of its deletes, to the current shards. Each request of a Task
// therefore names its shard, and a node that knows that shard's replacement refuses it.

// minReplacementGap is above the generations that a leader can miss by merges, and below forcedGenerationGap by more
// than those that a fork can gain.
const minReplacementGap = forcedGenerationGap / 2

// findReplacement returns the descriptor by which a forced recovery has replaced the shard of origin, which may be nil.
func (s *Store) findReplacement(origin *routing.TaskOrigin) (shard.Descriptor, bool) {
	if origin == nil {
		return shard.Descriptor{}, false
	}
	owner, _ := s.shards.Lookup(origin.Kind, origin.Start)
	return owner, IsReplacement(owner.Generation, origin.Generation)
}

// IsReplacement reports whether a forced recovery lies between two generations of the shards of one key.
func IsReplacement(generation, earlierGeneration uint64) bool {
	return generation >= earlierGeneration+minReplacementGap
}

func (r *replica) fenceCommands(commands []routing.Operation) {
	isFenced := r.machine.Handlers[commands[0].Code].IsFenced
	if isFenced == nil || len(r.store.endpoint.Losses().ListNodes()) == 0 {
		return
	}
	for index := range commands {
		commands[index].IsResultQuery = commands[index].IsResultQuery || isFenced(commands[index].Payload)
	}
}
