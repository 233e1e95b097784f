package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxScopeCount bounds the work of authorizing one path of a derived token.
const maxScopeCount = 32

// Scope is a set of grants on the paths that start with Prefix.
type Scope struct {
	Grants Grant
	Prefix core.Path
}

// ParseScopes decodes texts of the form GRANTS:PREFIX, or GRANTS for all paths.
func ParseScopes(texts []string) ([]Scope, error) {
	if len(texts) == 0 || len(texts) > maxScopeCount {
		return nil, fmt.Errorf("%w: allow has %d values, expected 1 to %d of the form GRANTS:PREFIX",
			core.ErrInvalid, len(texts), maxScopeCount)
	}
	scopes := make([]Scope, len(texts))
	for index, text := range texts {
		var err error
		if scopes[index], err = parseScope(text); err != nil {
			return nil, fmt.Errorf("allow %.200q: %w", text, err)
		}
	}
	return scopes, nil
}

func parseScope(text string) (scope Scope, err error) {
	names, prefix, hasPrefix := strings.Cut(text, ":")
	switch scope.Grants, err = ParseGrants(strings.Split(names, ",")); {
	case err != nil:
		return scope, err
	case hasPrefix && prefix == "": // An unset shell variable must not select all paths.
		return scope, fmt.Errorf("%w: the prefix is empty; omit the colon for all paths", core.ErrInvalid)
	case hasPrefix && scope.Grants&Admin != 0:
		return scope, fmt.Errorf("%w: a prefix cannot limit the admin grant", core.ErrInvalid)
	}
	scope.Prefix, err = core.ParsePrefix(prefix)
	return scope, err
}

// String is the inverse of ParseScopes.
func (s Scope) String() string {
	if s.Prefix == "" {
		return s.Grants.String()
	}
	return s.Grants.String() + ":" + string(s.Prefix)
}

// ListScopes returns what the token permits. The caller must not modify the result.
func (t *Token) ListScopes() []Scope {
	if t.IsDerived() {
		return t.scopes
	}
	if len(t.Prefixes) == 0 {
		return []Scope{{Grants: t.Grants}}
	}
	scopes := make([]Scope, len(t.Prefixes))
	for index, prefix := range t.Prefixes {
		scopes[index] = Scope{t.Grants, prefix}
	}
	return scopes
}

// HasGrant reports whether the token has each of grants on some path.
func (t *Token) HasGrant(grants Grant) bool { return t.Grants&grants == grants }

// HasGrantOn reports whether the token has all of grants on every path that starts with prefix.
func (t *Token) HasGrantOn(grants Grant, prefix core.Path) bool {
	if !t.IsDerived() {
		return t.HasGrant(grants) && (len(t.Prefixes) == 0 || slices.ContainsFunc(t.Prefixes, prefix.HasPrefix))
	}
	for _, scope := range t.scopes {
		if prefix.HasPrefix(scope.Prefix) {
			grants &^= scope.Grants
		}
	}
	return grants == 0
}

// Authorize returns core.ErrForbidden unless the token has grants on path. For a listing, path is
// the prefix.
func (t *Token) Authorize(grants Grant, path core.Path) error {
	switch {
	case t.HasGrantOn(grants, path):
		return nil
	case !t.HasGrant(grants):
		return fmt.Errorf("%w: token %s lacks the grant %q", core.ErrForbidden, t.ID, grants&^t.Grants)
	case t.IsDerived():
		return fmt.Errorf("%w: token %s lacks %q on path %q; it allows %q",
			core.ErrForbidden, t.ID, grants, path, t.scopes)
	}
	return fmt.Errorf("%w: path %q is outside the prefixes %q of token %s", core.ErrForbidden, path, t.Prefixes, t.ID)
}

// IntersectPrefix returns the prefixes of the paths under prefix on which the token has any of grants.
func (t *Token) IntersectPrefix(grants Grant, prefix core.Path) (prefixes []core.Path) {
	for _, scope := range t.ListScopes() {
		switch {
		case scope.Grants&grants == 0:
		case prefix.HasPrefix(scope.Prefix):
			return []core.Path{prefix}
		case scope.Prefix.HasPrefix(prefix):
			prefixes = append(prefixes, scope.Prefix)
		}
	}
	return prefixes
}
