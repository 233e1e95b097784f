package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// revocationTimeout lets the members behind a hung relay find another one.
const revocationTimeout = 8 * time.Second

var (
	issueTokenCommand     = fsm.NewCommand[tokenIssue, codec.Empty](shard.Control, 50)
	awaitRevocationMethod = rpc.NewMethod[record, codec.Empty]("control.awaitRevocation")
)

// IssueToken is CreateToken on behalf of the stored token creatorID. It fails with core.ErrUnauthenticated if that
// was revoked first, so a list of the tokens that follows a revocation has all that the revoked one will ever create.
func (s *Service) IssueToken(ctx context.Context, creatorID string, token auth.Token) error {
	return submitCommand(ctx, s, issueTokenCommand, &tokenIssue{CreatorID: creatorID, Token: token})
}

func applyIssueToken(tx *fsm.Transaction, issue *tokenIssue) error {
	if getRecord(tx, tokenPrefix+issue.CreatorID).Token == nil {
		return fmt.Errorf("%w: token %s is revoked", core.ErrUnauthenticated, issue.CreatorID)
	}
	return applyPut(tx, &record{Name: tokenPrefix + issue.Token.ID, Token: &issue.Token})
}

// RevokeToken deletes a token, unless it is the last one with the admin grant and no expiry. It returns nil once every
// member refuses the token, and otherwise a core.ErrOutcomeUnknown that names the others. It can be repeated.
func (s *Service) RevokeToken(ctx context.Context, id string) error {
	tombstone := &record{Name: tokenPrefix + id}
	if token := s.mirror.getRecord(tombstone.Name).Token; token != nil && token.Rule != nil {
		tombstone.RuleName = token.Name
	}
	err := submitCommand(ctx, s, deleteCommand, tombstone)
	if err != nil && !errors.Is(err, core.ErrNotFound) {
		return err
	}
	// A member that the mirror lacks after this has joined after the revocation.
	if refreshErr := s.mirror.Refresh(ctx); refreshErr != nil {
		return fmt.Errorf("%w: the members have not confirmed the revocation of token %s (%s)",
			core.ErrOutcomeUnknown, id, refreshErr.Error())
	}
	if !s.mirror.isDeleted(tombstone.Name) {
		return err
	}
	if unconfirmed := s.listUnconfirmedMembers(ctx, tombstone); len(unconfirmed) > 0 {
		return fmt.Errorf("%w: token %s is revoked, but may still be accepted by %s; "+
			"reconnect, start or remove those nodes, and repeat the request",
			core.ErrOutcomeUnknown, id, strings.Join(unconfirmed, ", "))
	}
	return nil
}

// listUnconfirmedMembers describes the members that do not report tombstone within revocationTimeout.
func (s *Service) listUnconfirmedMembers(ctx context.Context, tombstone *record) []string {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	members := s.listPresentMembers()
	descriptions := make([]string, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			if _, err := awaitRevocationMethod.Call(ctx, s.endpoint, member.ID, tombstone); err != nil {
				descriptions[index] = fmt.Sprintf("node %s on host %s", member.ID, member.Host)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(descriptions, func(description string) bool { return description == "" })
}

func (m *Mirror) awaitRevocation(ctx context.Context, tombstone *record) (*codec.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	for changed := m.Changed(); !m.isDeleted(tombstone.Name); changed = m.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: the node has not learned of the revocation", core.ErrUnavailable)
		}
	}
	return &codec.Empty{}, nil
}

func (m *Mirror) isDeleted(name string) bool {
	stored := m.getRecord(name)
	return stored.Version != 0 && stored.isTombstone()
}

// FindOIDCRuleID returns the ID of the newest OIDC rule with a name or an ID, also if the rule was removed.
func (m *Mirror) FindOIDCRuleID(nameOrID string) (id string, exists bool) {
	ids := collectValues(m.view.Load(), func(r *record) *string {
		name, ruleID := r.RuleName, strings.TrimPrefix(r.Name, tokenPrefix)
		if r.Token != nil && r.Token.Rule != nil {
			name = r.Token.Name
		}
		if name == "" || nameOrID != name && nameOrID != ruleID {
			return nil
		}
		return &ruleID
	})
	if len(ids) == 0 {
		return "", false
	}
	return ids[len(ids)-1], true
}
