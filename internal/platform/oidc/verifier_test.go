package oidc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestUnreadableKeysMakeTheIssuerUnavailable(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	for name, writeKeys := range map[string]func(http.ResponseWriter){
		"HTML": func(w http.ResponseWriter) { _, _ = w.Write([]byte("<html>maintenance</html>")) },
		"truncated": func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "100")
			_, _ = w.Write([]byte(`{"keys": [`))
		},
		"status 502": func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
	} {
		t.Run(name, func(t *testing.T) {
			handler := &oidctest.Server{
				PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: "ES256"}},
				Algorithms: []string{"ES256"},
			}
			var isRepaired atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/keys" && !isRepaired.Load() {
					writeKeys(w)
					return
				}
				handler.ServeHTTP(w, r)
			}))
			defer server.Close()
			handler.SetIssuer(server.URL)
			claims := fmt.Sprintf(`{"iss": %q, "exp": %d}`, server.URL, time.Now().Add(time.Hour).Unix())
			jwt := oidctest.SignIDToken(key, "1", "ES256", claims)

			_, err := new(Verifier).VerifyToken(t.Context(), server.URL, jwt, time.Now)
			require.ErrorIs(t, err, core.ErrUnavailable)
			isRepaired.Store(true)
			_, err = new(Verifier).VerifyToken(t.Context(), server.URL, jwt, time.Now)
			require.NoError(t, err)
		})
	}
}
