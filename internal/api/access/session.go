package access

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// Session is a Volume for the token of one admitted request. An operation that the token does not permit fails with
// core.ErrForbidden, and has no effect. Apart from OpenState, it is safe for concurrent use.
type Session struct {
	gate  *Gate
	token *auth.Token
	state StateScope
}

// StateScope names the hidden paths in which a front end keeps the state of a request's resource.
type StateScope struct {
	// Prefix starts all hidden paths of the front end.
	Prefix core.Path
	// Owner is the user's path or prefix of the resource, on which the token must have Grants.
	Owner  core.Path
	Grants auth.Grant
	// AcceptsPart is for a request that reveals only what the token may know: any of Grants on any path under Owner
	// then suffices.
	AcceptsPart bool
}

// GetToken returns the token, which the caller must not modify.
func (s *Session) GetToken() *auth.Token { return s.token }

// OpenState authorizes scope, and then lets the session read, write and delete its hidden paths. Those of a repository
// other than the owner still need the grant on that repository.
func (s *Session) OpenState(scope StateScope) error {
	if !scope.Prefix.IsHidden() {
		return fmt.Errorf("state prefix %q is not hidden", scope.Prefix)
	}
	if !scope.AcceptsPart || !s.HasGrantUnder(scope.Grants, scope.Owner) {
		if err := s.token.Authorize(scope.Grants, scope.Owner); err != nil {
			return err
		}
	}
	s.state = scope
	return nil
}

// Authorize returns core.ErrForbidden unless the session may use grants on path, or on all paths with that prefix. A front
// end needs it only to refuse a request early.
func (s *Session) Authorize(grants auth.Grant, path core.Path) error {
	owner, required, err := s.findOwner(grants, path)
	if err != nil || required == 0 {
		return err
	}
	return s.token.Authorize(required, owner)
}

// HasGrant reports whether Authorize would succeed.
func (s *Session) HasGrant(grants auth.Grant, path core.Path) bool {
	owner, required, err := s.findOwner(grants, path)
	return err == nil && (required == 0 || s.token.HasGrantOn(required, owner))
}

// HasGrantUnder reports whether the token has any of grants on any path that starts with prefix.
func (s *Session) HasGrantUnder(grants auth.Grant, prefix core.Path) bool {
	return len(s.token.IntersectPrefix(grants, prefix)) > 0
}

// findOwner returns the user's path on which the use of grants on path depends, and the grants that it needs there.
func (s *Session) findOwner(grants auth.Grant, path core.Path) (owner core.Path, required auth.Grant, _ error) {
	if !path.IsHidden() {
		return path, grants, nil
	}
	if s.state.Prefix == "" || !path.HasPrefix(s.state.Prefix) {
		return "", 0, fmt.Errorf("%w: the hidden path %.80q is outside the state of the request", core.ErrForbidden, path)
	}
	if name, _, isInRepository := path.SplitRepository(); isInRepository && name != strings.TrimSuffix(string(s.state.Owner), "/") {
		return core.Path(name + "/"), grants, nil
	}
	return s.state.Owner, grants & (auth.Link | auth.Admin), nil
}

// AuthorizePath validates a user's path, and checks that the token has grants on it.
func (s *Session) AuthorizePath(grants auth.Grant, text string) (core.Path, error) {
	path, err := core.ParsePath(text)
	if err != nil {
		return "", err
	}
	return path, s.token.Authorize(grants, path)
}

// HasPaths reports whether a path above after starts with prefix. Any grant under prefix permits that.
func (s *Session) HasPaths(ctx context.Context, prefix, after core.Path) (bool, error) {
	if prefix.IsHidden() || !s.HasGrantUnder(auth.AllGrants, prefix) {
		return false, fmt.Errorf("%w: token %s has no grant under %.80q", core.ErrForbidden, s.token.ID, prefix)
	}
	listing, err := s.gate.volume.List(ctx, core.ListRequest{Prefix: prefix, After: after, Limit: 1})
	return len(listing.Files) > 0, err
}

// ListTopDirectories returns the distinct first names of all paths, each with its slash, under which the token has a grant.
func (s *Session) ListTopDirectories(ctx context.Context) (visible []core.Path, _ error) {
	root, err := ListAll(ctx, s.gate.volume, core.ListRequest{Delimiter: "/"})
	for _, prefix := range root.Prefixes {
		if s.HasGrantUnder(auth.AllGrants, prefix) {
			visible = append(visible, prefix)
		}
	}
	return visible, err
}

// CheckPrecondition returns the error that a save at path with precondition would get now. It requires the write
// grant, and counts as no read.
func (s *Session) CheckPrecondition(ctx context.Context, path core.Path, precondition core.Precondition) error {
	if err := s.Authorize(auth.Write, path); err != nil {
		return err
	}
	current, err := s.gate.volume.Stat(volume.KeepLastRead(ctx), path)
	if errors.Is(err, core.ErrNotFound) {
		return precondition.Check(nil)
	} else if err != nil {
		return err
	}
	return precondition.Check(&current)
}
