// Package auth defines client tokens and what they permit. All front ends share it.
package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:vartuple Token
//msgp:ignore Scope Terms

const (
	// MaxNameLength is in bytes.
	MaxNameLength  = 128
	storedIDLength = 20
	secretLength   = 40
)

// Token is a stored or derived credential. GetKeyID and Secret are its S3 key pair and its Basic user and password.
type Token struct {
	// ID is short and unique, for logs and idempotency scopes. Derived tokens make it unfit for a metric's label.
	ID string
	// Secret is stored in clear, because SigV4 verification needs it.
	Secret string
	Name   string
	// Prefixes limits a stored token to paths that start with one of them. Empty means all paths.
	Prefixes []core.Path
	// Grants is the union over all paths.
	Grants  Grant
	Created core.Timestamp
	// Expires is zero for a token that does not expire.
	Expires core.Timestamp
	// Rule, if not nil, selects the OIDC tokens whose holders may derive from this token.
	Rule *TrustRule

	// The remaining fields are set only in a derived token.
	parent *Token
	keyID  string
	scopes []Scope
}

// TokenSource finds tokens by key ID.
type TokenSource interface {
	// LookupToken returns core.ErrUnauthenticated for an unknown, revoked or expired token. The
	// caller must not modify the result.
	LookupToken(ctx context.Context, keyID string) (*Token, error)
}

// NewToken returns a token with a random ID and secret.
func NewToken(name string, grants Grant) Token {
	id, secret := ("DV" + rand.Text())[:storedIDLength], (rand.Text() + rand.Text())[:secretLength]
	return Token{ID: id, Secret: secret, Name: name, Grants: grants}
}

// ValidateName checks the name of a token or an OIDC rule.
func ValidateName(name string) error {
	if name == "" || len(name) > MaxNameLength || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%w: name must have 1 to %d bytes and no control characters", core.ErrInvalid, MaxNameLength)
	}
	return nil
}

var (
	idPattern        = regexp.MustCompile(`^DV[A-Z2-7]{18}(_[A-Z2-7]{12})?$`)
	derivedIDPattern = regexp.MustCompile(`^DV[A-Z2-7]{18}_[A-Z2-7]{12}`)
)

// RedactID makes an ID that a client sent fit for a log. One of another form may be a misplaced secret.
func RedactID(id string) string {
	if short := shortenKeyID(id); idPattern.MatchString(short) {
		return short
	}
	return fmt.Sprintf("with a malformed ID of %d bytes", len(id))
}

// GetKeyID returns the ID as clients send it. That of a derived token starts with t.ID and includes its Terms.
func (t *Token) GetKeyID() string { return cmp.Or(t.keyID, t.ID) }

// FormatBearer returns the token as clients send it in "Authorization: Bearer".
func (t *Token) FormatBearer() string { return t.GetKeyID() + "." + t.Secret }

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

// checkExpiry returns core.ErrUnauthenticated if the token has expired at the time now.
func (t *Token) checkExpiry(clock core.WallClock) error {
	if t.Expires != 0 && t.Expires <= core.NewTimestamp(clock()) {
		return fmt.Errorf("%w: token %s expired at %s",
			core.ErrUnauthenticated, t.ID, t.Expires.Time().Format(time.RFC3339))
	}
	return nil
}
