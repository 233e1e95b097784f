package fsm

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// LoggedEpoch returns the highest epoch that the shard's log has carried. It never falls, and is at
// least that of every applied command. A query sees rows that are as new as this value, or newer.
func (r *Reader) LoggedEpoch() core.Epoch { return r.state.LoggedEpoch }

// Floor returns the lowest epoch with which a command can still apply. A query sees rows that are as
// new as this value, or newer.
func (r *Reader) Floor() core.Epoch { return r.state.Floor }

// Epoch returns the epoch that the command carries.
func (t *Transaction) Epoch() core.Epoch { return t.epoch }

// Fence raises the shard's floor above epoch, so that no later command with that epoch applies.
func (t *Transaction) Fence(epoch core.Epoch) { t.state.Floor = max(t.state.Floor, epoch+1) }

// logEpoch raises the logged epoch, and migrates a state of format 1 unless epoch is zero.
func (s *State) logEpoch(epoch core.Epoch) {
	// Format 1 let an index floor pass the namespace's floors, which would refuse the ref of an
	// accepted link. The commands that it fenced ended with their processes, so it can start again.
	if s.LoggedEpoch == 0 && epoch != 0 && s.Descriptor.Kind == shard.Index {
		s.Floor, s.ResultFloor = 0, 0
	}
	s.LoggedEpoch = max(s.LoggedEpoch, epoch)
}
