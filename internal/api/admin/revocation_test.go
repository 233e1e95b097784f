package admin_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// callbackReader is an empty body that runs when it is read.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

func TestTokenThatIsRevokedBeforeItsBodyCreatesNoToken(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		leaked := f.CreateToken(auth.Admin)
		revoke := callbackReader(func() { f.requireCode(http.StatusNoContent, "DELETE /v1/tokens/"+leaked.ID) })
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/tokens",
			io.MultiReader(revoke, strings.NewReader(`{"name": "successor", "grants": ["admin"]}`)))
		request.Header.Set("Authorization", "Bearer "+leaked.FormatBearer())
		response := httptest.NewRecorder()
		f.newHandler(f.Nodes[0]).ServeHTTP(response, request)
		require.Equal(t, http.StatusUnauthorized, response.Code)
		require.NotContains(t, f.requireCode(http.StatusOK, "GET /v1/tokens"), "successor")
	})
}

func TestRevocationSucceedsOnlyOnceEveryMemberHasIt(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		token, rule := f.CreateToken(auth.Read), auth.NewToken("rule", auth.Read)
		rule.Rule = &auth.TrustRule{Issuer: "https://issuer.invalid"}
		require.NoError(t, f.Nodes[0].Control.CreateToken(t.Context(), rule))
		require.NoError(t, f.Nodes[2].Mirror.Refresh(t.Context()))
		f.cutLink(0, 2)
		f.cutLink(1, 2)
		requests := []string{"DELETE /v1/tokens/" + token.ID, "DELETE /v1/oidc/rule"}
		for _, request := range requests {
			message := f.requireCode(http.StatusServiceUnavailable, request)
			require.Contains(t, message, "host-2")
			require.NotContains(t, message, "host-1")
		}
		f.Network.Heal()
		for _, request := range requests {
			f.requireCode(http.StatusNoContent, request)
		}
		_, err := f.Nodes[2].Mirror.LookupToken(t.Context(), token.ID)
		require.ErrorIs(t, err, core.ErrUnauthenticated)
	})
}
