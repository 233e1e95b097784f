package admin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestTokenCannotOutliveItsCreator(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		creator := fetchJSON[schema.Token](f, `POST /v1/tokens {"name": "a", "grants": ["admin"], "expires_in": "1h"}`)
		f.bearer = creator.Bearer
		for _, fields := range []string{`["admin"]`, `["read"]`, `["read"], "expires_in": "61m"`} {
			response := f.requireCode(http.StatusForbidden, `POST /v1/tokens {"name": "b", "grants": `+fields+`}`)
			require.Contains(t, response, creator.Expires.Format(time.RFC3339))
		}
		f.requireCode(http.StatusOK, `POST /v1/tokens {"name": "b", "grants": ["admin"], "expires_in": "59m"}`)
		require.Len(t, fetchJSON[schema.TokenList](f, "GET /v1/tokens").Tokens, 3)
	})
}

func TestLogNamesTheCreatedToken(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		created := fetchJSON[schema.Token](f, `POST /v1/tokens {"name": "ci", "grants": ["read"], "prefixes": ["ci/"]}`)
		expected := "token=" + f.RootToken.ID + " target=" + created.ID +
			" name=ci grants=read prefixes=[ci/] expires=never"
		require.Contains(t, f.log.String(), expected)
		require.NotContains(t, f.log.String(), created.Secret)
	})
}

func TestExpiredTokensAreRemoved(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		createExpired := func(age time.Duration) string {
			token := auth.NewToken("expired", auth.Read)
			token.Expires = core.NewTimestamp(time.Now().Add(-age))
			require.NoError(t, f.Nodes[0].Control.CreateToken(t.Context(), token))
			return token.ID
		}
		old, recent := createExpired(25*time.Hour), createExpired(23*time.Hour)
		time.Sleep(90 * time.Second)
		listing := f.requireCode(http.StatusOK, "GET /v1/tokens")
		require.NotContains(t, listing, old)
		require.Contains(t, listing, recent)
		require.Contains(t, listing, f.RootToken.ID)
	})
}

func TestDerivedTokensStoreNothingAndEndWithTheirParent(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		parent := f.CreateToken(auth.AllGrants)
		f.bearer = parent.FormatBearer()
		job := fetchJSON[schema.Token](f,
			`POST /v1/token/derive {"ttl": "1h", "allow": ["admin", "read:a/", "write:b/"]}`)
		f.bearer = job.Bearer
		require.Equal(t, []string{"a/"}, fetchJSON[schema.Token](f, "GET /v1/token").Prefixes)
		f.requireCode(http.StatusForbidden, "GET /v1/usage?prefix=b/")
		f.requireCode(http.StatusForbidden, "GET /v1/images?prefix=b/")
		f.requireCode(http.StatusForbidden, `POST /v1/tokens {"name": "b", "grants": ["read"], "expires_in": "1m"}`)
		f.requireCode(http.StatusForbidden, `POST /v1/oidc {}`)
		require.Contains(t, f.requireCode(http.StatusBadRequest, "DELETE /v1/tokens/"+job.ID), parent.ID)
		require.Len(t, fetchJSON[schema.TokenList](f, "GET /v1/tokens").Tokens, 2)

		step := fetchJSON[schema.Token](f, `POST /v1/token/derive {"ttl": "1d", "allow": ["read:a/1/"]}`)
		require.Equal(t, job.Expires, step.Expires)
		f.requireCode(http.StatusNoContent, "DELETE /v1/tokens/"+parent.ID)
		for _, f.bearer = range []string{job.Bearer, step.Bearer} {
			f.requireCode(http.StatusUnauthorized, "GET /v1/token")
		}
	})
}
