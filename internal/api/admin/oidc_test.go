package admin_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

type localIssuer struct {
	url          string
	key          *ecdsa.PrivateKey
	requestCount atomic.Int64
	// failingPath, if not nil, is answered with 500.
	failingPath atomic.Pointer[string]
}

func startIssuer(t *testing.T) *localIssuer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	issuer := &localIssuer{key: key}
	handler := &oidctest.Server{
		PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: "ES256"}},
		Algorithms: []string{"ES256"},
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		issuer.requestCount.Add(1)
		if path := issuer.failingPath.Load(); path != nil && *path == r.URL.Path {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	issuer.url = server.URL
	handler.SetIssuer(server.URL)
	return issuer
}

// formatClaims returns valid claims, of which overrides replaces some.
func (i *localIssuer) formatClaims(overrides string) string {
	return fmt.Sprintf(`{"iss": %q, "aud": "store", "exp": %d, "sub": "job\n7", "owner": "acme", "run": 7%s}`,
		i.url, time.Now().Add(time.Hour).Unix(), overrides)
}

func (i *localIssuer) signClaims(overrides string) string {
	return oidctest.SignIDToken(i.key, "1", "ES256", i.formatClaims(overrides))
}

func formatExchange(jwt, fields string) string {
	return fmt.Sprintf(`POST /v1/token/exchange {"jwt": %q%s}`, jwt, fields)
}

func formatRule(name, issuerURL, claim string) string {
	return fmt.Sprintf(`POST /v1/oidc {"name": %q, "issuer": %q, "audience": "store", "claims": [%q],
		"allow": ["read:builds/", "write:%s/{run}/"]}`, name, issuerURL, claim, name)
}

func TestExchange(t *testing.T) {
	cluster, issuer, untrusted := nodetest.Start(t, 2), startIssuer(t), startIssuer(t)
	root := &fixture{Cluster: cluster, t: t, bearer: cluster.RootToken.FormatBearer()}
	job := &fixture{Cluster: cluster, t: t}
	root.requireCode(http.StatusOK, formatRule("builds", issuer.url, "owner=acme"))
	root.requireCode(http.StatusPreconditionFailed, formatRule("builds", issuer.url, "owner=other"))
	root.requireCode(http.StatusBadRequest, formatRule("misspelled", issuer.url+"/x", "owner=acme"))
	root.requireCode(http.StatusOK, formatRule("releases", issuer.url, "ref=main"))
	require.Len(t, fetchJSON[schema.OIDCRuleList](root, "GET /v1/oidc").Rules, 2)
	require.Len(t, fetchJSON[schema.TokenList](root, "GET /v1/tokens").Tokens, 1)

	token := fetchJSON[schema.Token](job, formatExchange(issuer.signClaims(""), `, "ttl": "2d"`))
	require.Equal(t, []string{"read:builds/", "write:builds/7/"}, token.Allow)
	require.Equal(t, "job 7", token.Name)
	require.False(t, token.Expires.After(time.Now().Add(time.Hour)))
	onMain := issuer.signClaims(`, "ref": "main"`)
	require.Contains(t, job.requireCode(http.StatusBadRequest, formatExchange(onMain, "")), "releases")
	release := fetchJSON[schema.Token](job, formatExchange(onMain, `, "rule": "releases"`))

	encode := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	for _, jwt := range []string{
		"", "a.b.c", untrusted.signClaims(""),
		issuer.signClaims(`, "exp": 1`), issuer.signClaims(`, "nbf": 9999999999`),
		oidctest.SignIDToken(untrusted.key, "1", "ES256", issuer.formatClaims("")),
		encode(`{"alg": "none"}`) + "." + encode(issuer.formatClaims("")) + ".",
	} {
		job.requireCode(http.StatusUnauthorized, formatExchange(jwt, ""))
	}
	require.Zero(t, untrusted.requestCount.Load())
	for _, overrides := range []string{`, "aud": "other"`, `, "owner": "acme2"`, `, "run": "../8"`} {
		job.requireCode(http.StatusForbidden, formatExchange(issuer.signClaims(overrides), ""))
	}
	issuer.failingPath.Store(new("/keys")) // The fixture's handlers share no cache.
	job.requireCode(http.StatusServiceUnavailable, formatExchange(issuer.signClaims(""), ""))

	job.bearer = token.Bearer
	job.requireCode(http.StatusOK, "GET /v1/token")
	root.requireCode(http.StatusNoContent, "DELETE /v1/oidc/builds")
	root.requireCode(http.StatusNoContent, "DELETE /v1/oidc/builds")
	root.requireCode(http.StatusNotFound, "DELETE /v1/oidc/unknown")
	job.requireCode(http.StatusUnauthorized, "GET /v1/token")
	job.bearer = release.Bearer
	job.requireCode(http.StatusOK, "GET /v1/token")
	require.NotContains(t, job.log.String(), token.Secret)
}
