package fsm

import "github.com/wutong-build/dedupvol/internal/storage/shard"

// ServesKey reports whether the shard accepts operations for key.
func (s *State) ServesKey(key shard.Key) bool { return !s.IsFrozen && s.Descriptor.Contains(key) }

// IsSupersededBy reports whether owner, a descriptor that covers the shard's first key, proves that
// this replica was removed or that its shard was merged away.
func (s *State) IsSupersededBy(owner *shard.Descriptor) bool {
	_, isMember := owner.FindReplicaByID(s.Self)
	return owner.Generation >= s.Descriptor.Generation && (owner.ID != s.Descriptor.ID || !isMember)
}
