package taskcache_test

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/taskcache"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// caller has a token with the grants read and write on ci/.
type caller struct {
	*testing.T
	cluster    *nodetest.Cluster
	url, token string
}

type reply struct {
	header http.Header
	body   string
}

func startCaller(t *testing.T) caller {
	cluster := nodetest.Start(t, 3)
	gate := access.NewGate(cluster.Nodes[0].Volume, cluster.Nodes[0].Mirror)
	server := httptest.NewServer(gateway.New(gateway.Config{
		Native: native.NewHandler(gate), Nx: taskcache.NewNxHandler(gate), Turbo: taskcache.NewTurboHandler(gate),
		Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(server.Close)
	return caller{T: t, cluster: cluster, url: server.URL}.withGrants(auth.Read | auth.Write)
}

func (c caller) withGrants(grants auth.Grant) caller {
	token := c.cluster.CreateToken(grants, "ci/")
	c.token = token.ID + "." + token.Secret
	return c
}

// expectStatus sends a request whose line is "METHOD ROUTE", with ROUTE relative to /v1/.
func (c caller) expectStatus(status int, line, body string, headers ...string) reply {
	c.Helper()
	method, route, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(c.Context(), method, c.url+"/v1/"+route, strings.NewReader(body))
	require.NoError(c, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	require.Equal(c, status, response.StatusCode, "%.80s: %s", line, data)
	return reply{response.Header, string(data)}
}

func TestNxStoresEachEntryOnce(t *testing.T) {
	c := startCaller(t)
	c.expectStatus(http.StatusNotFound, "GET nx/ci/nx/v1/cache/123", "")
	c.expectStatus(http.StatusOK, "PUT nx/ci/nx/v1/cache/123", "first")
	c.expectStatus(http.StatusConflict, "PUT nx/ci/nx/v1/cache/123", "second")
	for _, route := range []string{"nx/ci/nx/v1/cache/123", "nx/ci/nx//v1/cache/123", "files/ci/nx/123"} {
		require.Equal(t, "first", c.expectStatus(http.StatusOK, "GET "+route, "").body)
	}
	c.expectStatus(http.StatusMethodNotAllowed, "DELETE nx/ci/nx/v1/cache/123", "")
}

func TestNxGetsRefusalsThatDoNotFailItsTask(t *testing.T) {
	c := startCaller(t)
	c.withGrants(auth.Read).expectStatus(http.StatusForbidden, "PUT nx/ci/v1/cache/1", "entry")
	first := c.cluster.Nodes[0]
	require.NoError(t, first.Control.UpdatePolicy(t.Context(), control.QuotaPart, core.Policy{Prefix: "ci/", QuotaBytes: 1}))
	require.NoError(t, first.Mirror.Refresh(t.Context()))
	refusal := c.expectStatus(http.StatusForbidden, "PUT nx/ci/v1/cache/1", "entry")
	require.Equal(t, "text/plain", refusal.header.Get("Content-Type"))
	require.Contains(t, refusal.body, "quota exceeded")
}

func TestTurboKeepsTheHeadersOfEachTeamsArtifact(t *testing.T) {
	c := startCaller(t)
	const base = "turbo/ci/turbo/v8/artifacts"
	require.JSONEq(t, `{"status":"enabled"}`, c.expectStatus(http.StatusOK, "GET "+base+"/status?slug=acme", "").body)
	c.expectStatus(http.StatusOK, "POST "+base+"/events?slug=acme", `[{"event":"MISS"}]`)
	c.expectStatus(http.StatusAccepted, "PUT "+base+"/a1?slug=acme", "replaced", "x-artifact-dirty-hash", "1")
	c.expectStatus(http.StatusAccepted, "PUT "+base+"/a1?slug=acme", "archive",
		"x-artifact-duration", "1200", "x-artifact-tag", "c2ln+/=", "x-artifact-sha", "abc")
	for method, body := range map[string]string{"GET": "archive", "HEAD": ""} {
		hit := c.expectStatus(http.StatusOK, method+" "+base+"/a1?slug=acme", "")
		require.Equal(t, []string{body, "1200", "c2ln+/=", ""}, []string{
			hit.body, hit.header.Get("x-artifact-duration"), hit.header.Get("x-artifact-tag"), hit.header.Get("x-artifact-dirty-hash"),
		})
	}
	c.expectStatus(http.StatusOK, "GET files/ci/turbo/acme/a1", "")
	for _, query := range []string{"", "?slug=other", "?slug=acme&teamId=team_1"} {
		c.expectStatus(http.StatusNotFound, "GET "+base+"/a1"+query, "")
	}
	require.JSONEq(t, `{"a1":{"size":7,"taskDurationMs":1200,"tag":"c2ln+/=","sha":"abc"},"b2":null}`,
		c.expectStatus(http.StatusOK, "POST "+base+"?slug=acme", `{"hashes":["b2","a1"]}`).body)
}

func TestRequestsOutsideTheTokenAreRefused(t *testing.T) {
	c := startCaller(t)
	for _, route := range []string{"nx/other/v1/cache/1", "turbo/other/v8/artifacts/1", "turbo/cia/v8/artifacts/1"} {
		c.expectStatus(http.StatusForbidden, "GET "+route, "")
		c.expectStatus(http.StatusForbidden, "PUT "+route, "entry")
	}
	refusal := c.withGrants(auth.Write).expectStatus(http.StatusForbidden, "POST turbo/ci/v8/artifacts", `{"hashes":["1"]}`)
	require.Contains(t, refusal.body, `"error":{"code":"forbidden"`)
	c.token += "0"
	c.expectStatus(http.StatusUnauthorized, "GET nx/ci/v1/cache/1", "")
	c.expectStatus(http.StatusUnauthorized, "GET turbo/ci/v8/artifacts/status", "")
}

func TestInvalidRequestsStoreNothing(t *testing.T) {
	c := startCaller(t)
	for _, route := range []string{
		"nx", "nx/v1/cache/1", "nx/ci/1", "nx/ci/v1/cache/", "nx/ci/v1/cache/a/b", "nx/ci/v1/cache/..", "nx/ci/%ff/v1/cache/1",
		"turbo/ci/v8/artifacts1", "turbo/ci/v8/artifacts/1?slug=a/b", "turbo/ci/v8/artifacts/" + strings.Repeat("1", 129),
	} {
		c.expectStatus(http.StatusBadRequest, "PUT "+route, "entry")
	}
	for name, value := range map[string]string{"duration": "-1", "tag": strings.Repeat("a", 257), "sha": "\xff"} {
		c.expectStatus(http.StatusBadRequest, "PUT turbo/ci/v8/artifacts/1", "entry", "x-artifact-"+name, value)
	}
	c.expectStatus(http.StatusMethodNotAllowed, "PUT turbo/ci/v8/artifacts/status", "entry")
	c.expectStatus(http.StatusBadRequest, "POST turbo/ci/v8/artifacts", `{"hashes":1}`)
	c.expectStatus(http.StatusBadRequest, "POST turbo/ci/v8/artifacts", `{"hashes":["../1"]}`)
	c.expectStatus(http.StatusRequestEntityTooLarge, "POST turbo/ci/v8/artifacts", `{"hashes":[`+strings.Repeat(`"1",`, 10_000)+`"1"]}`)
	c.expectStatus(http.StatusRequestEntityTooLarge, "POST turbo/ci/v8/artifacts", strings.Repeat(" ", 1<<20+1))
	listing, err := c.cluster.Nodes[0].Volume.List(t.Context(), core.ListRequest{})
	require.NoError(t, err)
	require.Empty(t, listing.Files)
}
