package oci

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestEveryRouteIsAuthorized(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	local := cluster.Nodes[0]
	server := NewHandler(Config{Volume: local.Volume, Tokens: local.Mirror, Policies: local.Mirror})
	requireResponse := func(token auth.Token, method, url string, status int, code string) http.Header {
		request, response := httptest.NewRequestWithContext(t.Context(), method, url, nil), httptest.NewRecorder()
		request.SetBasicAuth(token.GetKeyID(), token.Secret)
		server.ServeHTTP(response, request)
		require.Equal(t, status, response.Code, "%s %s: %s", method, url, response.Body)
		require.Contains(t, response.Body.String(), code)
		return response.Header()
	}
	unauthenticated := auth.Token{ID: cluster.RootToken.ID, Secret: "wrong"}
	require.Contains(t, requireResponse(unauthenticated, "GET", "/v2/", 401, "").Get("WWW-Authenticate"), "Basic")
	requireResponse(cluster.RootToken, "GET", "/v2/", 200, "")
	for key := range routes {
		method, kind, _ := strings.Cut(key, " ")
		url := "/v2/team-b/" + kind + "/list"
		requireResponse(unauthenticated, method, url, 401, `"code":"UNAUTHORIZED"`)
		requireResponse(cluster.CreateToken(auth.AllGrants, "team/"), method, url, 403, `"code":"DENIED"`)
		otherGrants := map[string]auth.Grant{
			"GET": auth.Delete, "HEAD": auth.Delete, "DELETE": auth.Read | auth.Write,
		}[method]
		if otherGrants == 0 || kind == "blobs/uploads" {
			otherGrants = auth.Read | auth.Delete
		}
		requireResponse(cluster.CreateToken(otherGrants|auth.Link), method, url, 403, `"code":"DENIED"`)
	}
}
