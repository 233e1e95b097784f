// Package oidc verifies the tokens of OpenID Connect issuers, whose keys it finds by discovery.
package oidc

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	// keyLifetime bounds how long a key that the issuer has withdrawn stays valid.
	keyLifetime      = 15 * time.Minute
	fetchTimeout     = 5 * time.Second
	maxDocumentBytes = 1 << 20
	// Each JWT with a wrong signature makes the library fetch the keys again, and anyone can send one.
	fetchInterval = time.Second
	fetchBurst    = 4
)

// Verifier caches the keys of issuers. The zero value is ready, and safe for concurrent use.
type Verifier struct {
	issuers sync.Map // from URL to *issuer
}

type issuer struct {
	url    string
	client *http.Client
	// lock is a mutex whose waiters can be canceled. It guards current.
	lock    chan struct{}
	current discovery
}

type discovery struct {
	keys       *gooidc.RemoteKeySet
	algorithms []string
	expiresAt  time.Time
}

// ParseIssuer returns the unverified issuer of jwt.
func ParseIssuer(jwt string) (string, error) {
	var claims struct {
		Issuer string `json:"iss"`
	}
	if parts := strings.Split(jwt, "."); len(parts) == 3 {
		payload, err := base64.RawURLEncoding.DecodeString(parts[1])
		if err == nil && json.Unmarshal(payload, &claims) == nil && claims.Issuer != "" {
			return claims.Issuer, nil
		}
	}
	return "", fmt.Errorf("%w: the %d bytes are not a signed JWT with the claim iss", core.ErrUnauthenticated, len(jwt))
}

// CheckIssuer returns core.ErrInvalid unless issuerURL serves a discovery document that names it.
func CheckIssuer(ctx context.Context, issuerURL string) error {
	if _, err := newIssuer(issuerURL).discover(ctx); err != nil {
		return fmt.Errorf("%w: issuer %.200q: %.300s", core.ErrInvalid, issuerURL, err.Error())
	}
	return nil
}

// VerifyToken checks the signature, the issuer and the validity period of jwt by clock, but not its audience. It
// contacts issuerURL, which the caller must trust. The error is core.ErrUnauthenticated or core.ErrUnavailable.
func (v *Verifier) VerifyToken(
	ctx context.Context, issuerURL, jwt string, clock core.WallClock,
) (claims auth.Claims, _ error) {
	cached, isCached := v.issuers.Load(issuerURL)
	if !isCached {
		cached, _ = v.issuers.LoadOrStore(issuerURL, newIssuer(issuerURL))
	}
	ctx, cancel := context.WithTimeout(ctx, 2*fetchTimeout)
	defer cancel()
	current, err := cached.(*issuer).discover(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: discover issuer %s: %.300s", core.ErrUnavailable, issuerURL, err.Error())
	}
	// The error of Verify does not distinguish a failed fetch from a wrong signature. Here only the former has a cause.
	payload, err := current.keys.VerifySignature(ctx, jwt)
	if errors.Unwrap(err) != nil {
		return nil, fmt.Errorf("%w: issuer %s: %.300s", core.ErrUnavailable, issuerURL, err.Error())
	}
	if err == nil {
		config := &gooidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: current.algorithms, Now: clock}
		_, err = gooidc.NewVerifier(issuerURL, verifiedPayload(payload), config).Verify(ctx, jwt)
	}
	if err == nil {
		decoder := json.NewDecoder(bytes.NewReader(payload))
		decoder.UseNumber() // A float64 would merge large IDs.
		err = decoder.Decode(&claims)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: JWT of issuer %s: %.300s", core.ErrUnauthenticated, issuerURL, err.Error())
	}
	return claims, nil
}

// verifiedPayload is the key set for the one JWT whose signature is already verified, so no keys are fetched again.
type verifiedPayload []byte

func (p verifiedPayload) VerifySignature(context.Context, string) ([]byte, error) { return p, nil }

func newIssuer(issuerURL string) *issuer {
	transport := issuerTransport{rate.NewLimiter(rate.Every(fetchInterval), fetchBurst)}
	client := &http.Client{Transport: transport, Timeout: fetchTimeout}
	return &issuer{url: issuerURL, client: client, lock: make(chan struct{}, 1)}
}

// discover returns the cached discovery, or else makes one.
func (i *issuer) discover(ctx context.Context) (discovery, error) {
	select {
	case i.lock <- struct{}{}:
		defer func() { <-i.lock }()
	case <-ctx.Done():
		return discovery{}, ctx.Err()
	}
	if time.Now().Before(i.current.expiresAt) {
		return i.current, nil
	}
	provider, err := gooidc.NewProvider(gooidc.ClientContext(ctx, i.client), i.url)
	if err != nil {
		return discovery{}, err
	}
	var document gooidc.ProviderConfig
	if err := provider.Claims(&document); err != nil {
		return discovery{}, err
	}
	keys := gooidc.NewRemoteKeySet(gooidc.ClientContext(context.Background(), i.client), document.JWKSURL)
	i.current = discovery{keys, document.Algorithms, time.Now().Add(keyLifetime)}
	return i.current, nil
}

// issuerTransport limits the requests to one issuer, including redirects and the fetches of its keys.
type issuerTransport struct{ limiter *rate.Limiter }

func (t issuerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	address, _ := netip.ParseAddr(request.URL.Hostname())
	if request.URL.Scheme != "https" && !address.IsLoopback() && request.URL.Hostname() != "localhost" {
		return nil, errors.New("the URL must start with https://, unless its host is a loopback address")
	}
	if err := t.limiter.Wait(request.Context()); err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusBadRequest {
		return nil, errors.Join(fmt.Errorf("unexpected status %d", response.StatusCode), response.Body.Close())
	}
	response.Body = http.MaxBytesReader(nil, response.Body, maxDocumentBytes)
	return response, nil
}
