package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A derived token has no record. Its key ID is PARENT_NONCE_TERMS, where PARENT is the ID of a stored token, and
// TERMS encodes the expiry, the name and the scopes. Its secret is an HMAC of the key ID under the parent's secret.
// A node therefore computes the secret from the key ID alone, as SigV4 requires, and other terms have another secret.
// A token that is derived from a derived one has the same parent. journal/derived-tokens.md has the alternatives.
const (
	// maxKeyIDLength keeps Basic credentials and presigned URLs well below the 8 KiB that proxies allow for a line.
	maxKeyIDLength = 2048
	nonceLength    = 12
	keyIDSeparator = "_"
	// termSeparator occurs in no name and no prefix.
	termSeparator = "\x00"
)

var termsEncoding = base64.RawURLEncoding

// Terms are the properties of a derived token.
type Terms struct {
	// Name labels the token in logs. It must satisfy ValidateName.
	Name    string
	Scopes  []Scope
	Expires core.Timestamp
}

// IsDerived reports whether the token is verified by its parent's record.
func (t *Token) IsDerived() bool { return t.parent != nil }

// GetStoredID returns the ID of the record whose revocation ends the token. Shares of resources are keyed by it,
// because deriving must not multiply them.
func (t *Token) GetStoredID() string { return t.getStored().ID }

func (t *Token) getStored() *Token {
	if t.IsDerived() {
		return t.parent
	}
	return t
}

// Derive returns a token with terms that expires no later than t. It fails with core.ErrForbidden for a scope that t
// does not cover.
func (t *Token) Derive(terms Terms) (*Token, error) {
	for _, scope := range terms.Scopes {
		if err := t.Authorize(scope.Grants, scope.Prefix); err != nil {
			return nil, fmt.Errorf("allow %q: %w", scope, err)
		}
	}
	if t.Expires != 0 {
		terms.Expires = min(terms.Expires, t.Expires)
	}
	id := t.GetStoredID() + keyIDSeparator + rand.Text()[:nonceLength]
	keyID := id + keyIDSeparator + terms.encode()
	if len(keyID) > maxKeyIDLength {
		return nil, fmt.Errorf("%w: the name and the prefixes give an ID of %d bytes, the limit is %d",
			core.ErrInvalid, len(keyID), maxKeyIDLength)
	}
	return t.getStored().buildDerived(id, keyID, terms), nil
}

// buildDerived bounds terms by t, whose holder can compute a secret for any terms. It drops a scope instead of
// failing, because an error would describe t to a caller that is not authenticated yet.
func (t *Token) buildDerived(id, keyID string, terms Terms) *Token {
	mac := hmac.New(sha256.New, []byte(t.Secret))
	mac.Write([]byte(keyID))
	secret := base32.StdEncoding.EncodeToString(mac.Sum(nil))[:secretLength]
	derived := &Token{ID: id, Secret: secret, Name: terms.Name, Expires: terms.Expires, parent: t, keyID: keyID}
	if t.Expires != 0 {
		derived.Expires = min(derived.Expires, t.Expires)
	}
	for _, scope := range terms.Scopes {
		if t.HasGrantOn(scope.Grants, scope.Prefix) {
			derived.scopes = append(derived.scopes, scope)
			derived.Grants |= scope.Grants
		}
	}
	return derived
}

// ResolveKeyID returns the unexpired stored or derived token that keyID names. The caller must verify its secret.
// clock is read only for a token with an expiry.
func ResolveKeyID(
	ctx context.Context, keyID string, clock core.WallClock, lookupStored func(context.Context, string) (*Token, error),
) (*Token, error) {
	id, terms, isDerived := parseKeyID(keyID)
	storedID := keyID
	if isDerived {
		storedID = id[:storedIDLength]
	}
	token, err := lookupStored(ctx, storedID)
	if err != nil {
		return nil, err
	}
	if isDerived {
		token = token.buildDerived(id, keyID, terms)
	}
	if err := token.checkExpiry(clock); err != nil {
		return nil, err
	}
	return token, nil
}

// GetParentID returns the ID of the stored token from which the token with the ID or key ID id is derived.
func GetParentID(id string) (_ string, isDerived bool) {
	if !derivedIDPattern.MatchString(id) {
		return "", false
	}
	return id[:storedIDLength], true
}

// shortenKeyID returns the Token.ID of keyID.
func shortenKeyID(keyID string) string {
	return cmp.Or(derivedIDPattern.FindString(keyID), keyID)
}

func (t *Terms) encode() string {
	fields := []string{strconv.FormatInt(int64(t.Expires), 36), t.Name}
	for _, scope := range t.Scopes {
		fields = append(fields, string(rune(scope.Grants))+string(scope.Prefix))
	}
	return termsEncoding.EncodeToString([]byte(strings.Join(fields, termSeparator)))
}

// parseKeyID returns false for anything but the well-formed key ID of a derived token.
func parseKeyID(keyID string) (id string, terms Terms, isDerived bool) {
	if len(keyID) <= storedIDLength || len(keyID) > maxKeyIDLength {
		return "", terms, false
	}
	id = shortenKeyID(keyID)
	encoded, hasTerms := strings.CutPrefix(keyID[len(id):], keyIDSeparator)
	decoded, err := termsEncoding.DecodeString(encoded)
	fields := strings.Split(string(decoded), termSeparator)
	if !hasTerms || err != nil || len(fields) < 3 || len(fields) > 2+maxScopeCount {
		return "", terms, false
	}
	expires, err := strconv.ParseInt(fields[0], 36, 64)
	if err != nil || expires <= 0 || ValidateName(fields[1]) != nil {
		return "", terms, false
	}
	terms = Terms{Name: fields[1], Expires: core.Timestamp(expires)}
	for _, field := range fields[2:] {
		if field == "" {
			return "", terms, false
		}
		prefix, err := core.ParsePrefix(field[1:])
		if err != nil {
			return "", terms, false
		}
		terms.Scopes = append(terms.Scopes, Scope{Grant(field[0]), prefix})
	}
	return id, terms, true
}
