package multiraft

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The only voter of a shard has no other voter to ask in its handshake. Its disk may be an image from
// before the shard grew, and a leader elected on that image would fork the shard. The replica therefore
// waits until every member of the cluster has reported, or until the operator confirms that it is alone.

// ConfirmOnlyVoters lets each local replica that is its shard's only voter lead, until the node restarts.
func (s *Store) ConfirmOnlyVoters() { s.areOnlyVotersConfirmed.Store(true) }

// AreOnlyVotersConfirmed reports whether ConfirmOnlyVoters, Bootstrap or ExecuteRecovery was called.
func (s *Store) AreOnlyVotersConfirmed() bool { return s.areOnlyVotersConfirmed.Load() }

// searchOtherVoters extends a survey that found one voter to all members of the cluster.
func (s *Store) searchOtherVoters(ctx context.Context, collected *survey) *survey {
	if s.AreOnlyVotersConfirmed() {
		return collected
	}
	if !s.config.HasCurrentMembers() {
		collected.mayLackVoters = true
		return collected
	}
	var nodes []core.NodeID
	members, _ := s.config.Members.ListMembers()
	for _, member := range members {
		if member.Role != core.Removed && !collected.isLost(member.ID) {
			nodes = append(nodes, member.ID)
		}
	}
	extended := s.collectReports(ctx, collected.descriptor, slices.Clone(nodes))
	isSilent := func(node core.NodeID) bool { return extended.reports[node] == nil }
	extended.mayLackVoters = slices.ContainsFunc(nodes, isSilent)
	return extended
}

// hasOutdatedProof reports whether the handshake needed no report, by a descriptor that was stale.
func (r *replica) hasOutdatedProof() bool {
	proven := &r.recovery.descriptor
	if r.recovery.phase != catchingUp || !proven.IsOnlyVoter(r.state.Self) {
		return false
	}
	newest, _ := r.store.shards.Lookup(proven.Kind, proven.Start)
	return newest.Generation > proven.Generation
}
