package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func compareMemberID(member core.Member, id core.NodeID) int { return cmp.Compare(member.ID, id) }

func (v *view) findMember(id core.NodeID) (core.Member, bool) {
	index, ok := slices.BinarySearchFunc(v.members, id, compareMemberID)
	if !ok {
		return core.Member{}, false
	}
	return v.members[index], true
}

// GetMember implements core.Membership. An unknown id starts a refresh.
func (m *Mirror) GetMember(id core.NodeID) (core.Member, bool) {
	member, ok := m.view.Load().findMember(id)
	if !ok {
		core.Notify(m.refreshRequested)
	} else if hint, hasHint := m.addressHints.Load(id); hasHint {
		member.Address = hint.(storedHint).Address
	}
	return member, ok
}

// ListMembers implements core.Membership.
func (m *Mirror) ListMembers() ([]core.Member, <-chan struct{}) {
	current := m.view.Load()
	return current.members, current.membersChanged
}

// CheckAdmission returns an error if the operator has removed node or declared it lost.
func (m *Mirror) CheckAdmission(node core.NodeID) error {
	stored := m.getRecord(formatMemberName(node))
	if !stored.isEvicted() {
		return nil
	}
	return newEvictionError(node, stored.Departure)
}

// CheckAdmission is Mirror.CheckAdmission for the local node. It includes a loss that control has not recorded.
func (s *Service) CheckAdmission() error {
	if s.endpoint.Losses().Contains(s.config.Self.ID) {
		return newEvictionError(s.config.Self.ID, declaredLost)
	}
	return s.mirror.CheckAdmission(s.config.Self.ID)
}

func newEvictionError(node core.NodeID, cause departure) error {
	reason := map[departure]string{
		removedByOperator: "removed from the cluster", declaredLost: "declared lost",
	}[cause]
	return fmt.Errorf("%w: node %s was %s and must not run with this data directory; "+
		"start it with an empty one to add the host again",
		core.ErrPrecondition, node, reason)
}

// CheckInitialization returns the error with which Service.Initialize is known to fail for token, if any.
func (m *Mirror) CheckInitialization(token *auth.Token) error {
	history := m.view.Load().history // One view has both records or neither.
	hasRecord := func(name string) bool {
		return slices.ContainsFunc(history, func(stored *record) bool { return stored.Name == name })
	}
	if hasRecord(initializedName) && !hasRecord(tokenPrefix+token.ID) {
		return errInitialized
	}
	return nil
}

// LookupToken implements auth.TokenSource. For an id that it has never seen it refreshes the mirror
// first, and returns core.ErrUnavailable if the control shard does not answer.
func (m *Mirror) LookupToken(ctx context.Context, keyID string) (*auth.Token, error) {
	return auth.ResolveKeyID(ctx, keyID, m.clock, m.lookupStoredToken)
}

func (m *Mirror) lookupStoredToken(ctx context.Context, id string) (*auth.Token, error) {
	stored := m.getRecord(tokenPrefix + id)
	if stored.Version == 0 {
		if err := m.Refresh(ctx); err != nil {
			return nil, fmt.Errorf("verify unknown token %s: %w", auth.RedactID(id), err)
		}
		stored = m.getRecord(tokenPrefix + id)
	}
	if stored.Token == nil {
		return nil, fmt.Errorf("%w: token %s is unknown or revoked", core.ErrUnauthenticated, auth.RedactID(id))
	}
	return stored.Token, nil
}

// ListTokens returns the tokens that are not revoked and have no OIDC rule, oldest first.
func (m *Mirror) ListTokens() []auth.Token { return m.collectTokens(false) }

// ListOIDCRules returns the tokens that have an OIDC rule, oldest first.
func (m *Mirror) ListOIDCRules() []auth.Token { return m.collectTokens(true) }

func (m *Mirror) collectTokens(hasRule bool) []auth.Token {
	return collectValues(m.view.Load(), func(r *record) *auth.Token {
		if r.Token == nil || (r.Token.Rule != nil) != hasRule {
			return nil
		}
		return r.Token
	})
}

// Changed returns a channel that is closed when any record next changes.
func (m *Mirror) Changed() <-chan struct{} { return m.view.Load().replaced }

// ListDirectory returns the published entries of all shards.
func (m *Mirror) ListDirectory() []DirectoryEntry {
	return collectValues(m.view.Load(), func(r *record) *DirectoryEntry { return r.Shard })
}

// GetDirectoryEntry returns the published entry of the shard that begins at start, or a zero one.
func (m *Mirror) GetDirectoryEntry(kind shard.Kind, start shard.Key) DirectoryEntry {
	return *cmp.Or(m.getRecord(formatShardName(kind, start)).Shard, &DirectoryEntry{})
}

// DeclareLost durably suspends reclamation on this node until the control shard has recorded the
// loss of nodes, and with it the suspension for the whole cluster. It adds to the previous list.
func (m *Mirror) DeclareLost(nodes []core.NodeID) error {
	m.lostNodesMu.Lock()
	defer m.lostNodesMu.Unlock()
	combined := m.ListUnrecordedLosses()
	for _, node := range nodes {
		if !slices.Contains(combined, node) {
			combined = append(combined, node)
		}
	}
	return m.saveLostNodes(combined)
}

// ClearLosses durably undoes DeclareLost for nodes.
func (m *Mirror) ClearLosses(nodes []core.NodeID) error {
	m.lostNodesMu.Lock()
	defer m.lostNodesMu.Unlock()
	isCleared := func(node core.NodeID) bool { return slices.Contains(nodes, node) }
	return m.saveLostNodes(slices.DeleteFunc(m.ListUnrecordedLosses(), isCleared))
}

func (m *Mirror) saveLostNodes(nodes []core.NodeID) error {
	lost := &nodeList{Nodes: nodes}
	m.lostNodes.Store(lost)
	return m.db.Set([]byte(lostNodesKey), codec.Encode(lost), pebble.Sync)
}

// ListRecordedLosses returns the nodes whose loss the control shard has recorded.
func (m *Mirror) ListRecordedLosses() (lost []core.NodeID) {
	for _, member := range m.view.Load().members {
		if member.Role == core.Removed && m.isLossRecorded(member.ID) {
			lost = append(lost, member.ID)
		}
	}
	return lost
}

func (m *Mirror) isLossRecorded(node core.NodeID) bool {
	return m.getRecord(formatMemberName(node)).Departure == declaredLost
}

// ListUnrecordedLosses returns the nodes given to DeclareLost whose loss the control shard has not recorded.
func (m *Mirror) ListUnrecordedLosses() []core.NodeID {
	return slices.DeleteFunc(slices.Clone(m.lostNodes.Load().Nodes), m.isLossRecorded)
}

func (m *Mirror) hasUnrecordedLoss() bool { return len(m.ListUnrecordedLosses()) > 0 }

func (m *Mirror) isReclaimSuspended() bool {
	return m.hasUnrecordedLoss() || m.getRecord(reclaimSuspendedName).IsSet
}
