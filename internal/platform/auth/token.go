// Package auth defines client tokens and what they permit. All front ends share it.
package auth

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:vartuple Token

// Token is a credential. ID and Secret are also its S3 key pair and its Basic user and password.
type Token struct {
	ID string
	// Secret is stored in clear, because SigV4 verification needs it.
	Secret string
	Name   string
	// Prefixes limits the token to paths that start with one of them. Empty means all paths.
	Prefixes []core.Path
	Grants   Grant
	Created  core.Timestamp
	// Expires is zero for a token that does not expire.
	Expires core.Timestamp
}

// TokenSource finds tokens by ID.
type TokenSource interface {
	// LookupToken returns core.ErrUnauthenticated for an unknown, revoked or expired token. The
	// caller must not modify the result.
	LookupToken(ctx context.Context, id string) (*Token, error)
}

// NewToken returns a token with a random ID and secret.
func NewToken(name string, grants Grant) Token {
	return Token{ID: "DV" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Name: name, Grants: grants}
}

var idPattern = regexp.MustCompile(`^DV[A-Z2-7]{18}$`)

// RedactID makes an ID that a client sent fit for a log. One of another form may be a misplaced secret.
func RedactID(id string) string {
	if idPattern.MatchString(id) {
		return id
	}
	return fmt.Sprintf("with a malformed ID of %d bytes", len(id))
}

// FormatBearer returns the token as clients send it in "Authorization: Bearer".
func (t *Token) FormatBearer() string { return t.ID + "." + t.Secret }

// SplitBearer is the inverse of Token.FormatBearer.
func SplitBearer(bearer string) (id, secret string) {
	id, secret, _ = strings.Cut(bearer, ".")
	return id, secret
}

// Authenticate returns the token with the given id if secret matches.
func Authenticate(ctx context.Context, source TokenSource, id, secret string) (*Token, error) {
	token, err := source.LookupToken(ctx, id)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare([]byte(secret), []byte(token.Secret)) != 1 {
		return nil, fmt.Errorf("%w: wrong secret for token %s", core.ErrUnauthenticated, token.ID)
	}
	return token, nil
}

// HasGrant reports whether the token has all of grants, on any path.
func (t *Token) HasGrant(grants Grant) bool { return t.Grants&grants == grants }

// Authorize returns core.ErrForbidden unless the token has grants on path. For a listing, path is
// the prefix.
func (t *Token) Authorize(grants Grant, path core.Path) error {
	if !t.HasGrant(grants) {
		return fmt.Errorf("%w: token %s lacks the grant %q", core.ErrForbidden, t.ID, grants&^t.Grants)
	}
	if len(t.Prefixes) > 0 && !slices.ContainsFunc(t.Prefixes, path.HasPrefix) {
		return fmt.Errorf("%w: path %q is outside the prefixes %q of token %s", core.ErrForbidden, path, t.Prefixes, t.ID)
	}
	return nil
}

// IntersectPrefix returns the prefixes of the paths that are both under prefix and within the token's.
func (t *Token) IntersectPrefix(prefix core.Path) []core.Path {
	if len(t.Prefixes) == 0 || slices.ContainsFunc(t.Prefixes, prefix.HasPrefix) {
		return []core.Path{prefix}
	}
	return slices.DeleteFunc(slices.Clone(t.Prefixes), func(own core.Path) bool { return !own.HasPrefix(prefix) })
}
