package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const signingKeyCacheSize = 4096

// verifier checks Signature Version 4.
type verifier struct {
	tokens auth.TokenSource
	// keys saves four HMAC computations per request. The token is still looked up every time, so
	// the cache does not delay a revocation.
	keys *lru.Cache[signingKeyID, []byte]
}

type signingKeyID struct{ secret, scope string }

// identity is the result of authentication.
type identity struct {
	token *auth.Token
	chain signatureChain
	// hasUnsignedHash means that the holder of a presigned URL, not its signer, chose payloadHashHeader.
	hasUnsignedHash bool
	// signedAt is zero for a presigned URL.
	signedAt time.Time
}

func newVerifier(tokens auth.TokenSource) *verifier {
	keys, _ := lru.New[signingKeyID, []byte](signingKeyCacheSize) // fails only for a size below 1
	return &verifier{tokens: tokens, keys: keys}
}

// authenticateRequest verifies the signature of r. The caller must verify the body against its declared hash.
func (v *verifier) authenticateRequest(r *http.Request, query url.Values, now time.Time) (identity, error) {
	parsed, err := parseAuthorization(r.Header, query, now)
	if err != nil {
		return identity{}, err
	}
	token, err := v.tokens.LookupToken(r.Context(), parsed.accessKey)
	if err != nil {
		return identity{}, err
	}
	canonical, err := appendCanonicalRequest(make([]byte, 0, 1024), r, query, &parsed)
	if err != nil {
		return identity{}, err
	}
	key, isCached := v.keys.Get(signingKeyID{token.Secret, parsed.scope})
	if !isCached {
		key = deriveSigningKey(token.Secret, parsed.scope)
	}
	chain := signatureChain{key: key, timestamp: parsed.timestamp, scope: parsed.scope}
	if err := chain.verifySignature(signatureAlgorithm, parsed.signature, sha256.Sum256(canonical)); err != nil {
		return identity{}, err
	}
	if !isCached {
		v.keys.Add(signingKeyID{token.Secret, strings.Clone(parsed.scope)}, key)
	}
	// An unsigned x-amz-copy-source would turn a presigned upload into a read of any other key.
	for name := range r.Header {
		if strings.HasPrefix(name, amzHeaderPrefix) && name != payloadHashHeader && !parsed.isHeaderSigned(name) {
			return identity{}, accessDenied.errorf("the header %.80s is not signed", name)
		}
	}
	hash := r.Header.Get(payloadHashHeader)
	hasUnsignedHash := hash != "" && hash != parsed.payloadHash && !parsed.isHeaderSigned(payloadHashHeader)
	return identity{token: token, chain: chain, hasUnsignedHash: hasUnsignedHash, signedAt: parsed.signedAt}, nil
}

func deriveSigningKey(secret, scope string) []byte {
	key := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		key = computeHMAC(key, []byte(element))
	}
	return key
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// signatureChain verifies the signature of a request, then those of its chunks and its trailer.
// Each signature covers the previous one.
type signatureChain struct {
	key                        []byte
	timestamp, scope, previous string
}

func (s *signatureChain) verifySignature(algorithm, signature string, digests ...[sha256.Size]byte) error {
	message := append(make([]byte, 0, 320), algorithm...)
	for _, line := range [...]string{s.timestamp, s.scope, s.previous} {
		if line != "" {
			message = append(append(message, '\n'), line...)
		}
	}
	for _, digest := range digests {
		message = hex.AppendEncode(append(message, '\n'), digest[:])
	}
	expected := hex.AppendEncode(message[:0], computeHMAC(s.key, message))
	if !hmac.Equal(expected, []byte(signature)) {
		return signatureMismatch.errorf("the %s signature does not match: check the secret access key", algorithm)
	}
	s.previous = signature
	return nil
}

func appendCanonicalRequest(buffer []byte, r *http.Request, query url.Values, parsed *authorization) ([]byte, error) {
	buffer = append(append(buffer, r.Method...), '\n')
	buffer = append(appendEscaped(buffer, r.URL.Path, true), '\n')
	buffer = append(appendCanonicalQuery(buffer, query), '\n')
	previousName := ""
	for name := range strings.SplitSeq(parsed.signedHeaders, ";") {
		// Distinct names keep the canonical request within the size of the actual one.
		if name <= previousName || name != strings.ToLower(name) {
			return nil,
				authorizationMalformed.errorf("the signed headers %.200q are not sorted, distinct and in lower case",
					parsed.signedHeaders)
		}
		previousName = name
		buffer = append(append(buffer, name...), ':')
		buffer = append(appendHeaderValues(buffer, r, name), '\n')
	}
	buffer = append(append(buffer, '\n'), parsed.signedHeaders...)
	return append(append(buffer, '\n'), parsed.payloadHash...), nil
}

func appendCanonicalQuery(buffer []byte, query url.Values) []byte {
	if len(query) == 0 {
		return buffer
	}
	escaped := make(url.Values, len(query))
	for name, values := range query {
		for _, value := range values {
			escaped.Add(string(appendEscaped(nil, name, false)), string(appendEscaped(nil, value, false)))
		}
	}
	delete(escaped, "X-Amz-Signature")
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(escaped)) {
		slices.Sort(escaped[name])
		for _, value := range escaped[name] {
			pairs = append(pairs, name+"="+value)
		}
	}
	return append(buffer, strings.Join(pairs, "&")...)
}

// appendHeaderValues also restores the headers that net/http removes from r.Header.
func appendHeaderValues(buffer []byte, r *http.Request, name string) []byte {
	switch {
	case name == "host":
		return append(buffer, r.Host...)
	case name == "transfer-encoding":
		return append(buffer, strings.Join(r.TransferEncoding, ",")...)
	case name == "expect" && r.ProtoMajor > 1:
		return append(buffer, "100-continue"...)
	}
	for index, value := range r.Header.Values(name) {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		separator := ""
		for word := range strings.FieldsFuncSeq(value, func(character rune) bool {
			return character == ' ' || character == '\t'
		}) {
			buffer, separator = append(append(buffer, separator...), word...), " "
		}
	}
	return buffer
}

// appendEscaped percent-encodes all but the unreserved characters of RFC 3986. Package net/url has
// no encoder with this set.
func appendEscaped(buffer []byte, text string, keepsSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for _, b := range []byte(text) {
		if 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || '0' <= b && b <= '9' || b == '-' || b == '.' || b == '_' ||
			b == '~' || b == '/' && keepsSlash {
			buffer = append(buffer, b)
		} else {
			buffer = append(buffer, '%', digits[b>>4], digits[b&15])
		}
	}
	return buffer
}
