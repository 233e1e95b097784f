package admin_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// fixture sends requests to the first node.
type fixture struct {
	*nodetest.Cluster
	t      *testing.T
	bearer string
	log    strings.Builder
}

func runWithCluster(t *testing.T, nodeCount int, test func(*testing.T, *fixture), options ...nodetest.Option) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodeCount, options...)
		test(t, &fixture{Cluster: cluster, t: t, bearer: cluster.RootToken.FormatBearer()})
	})
}

// sendRequest takes a method, a target and an optional body, separated by spaces.
func (f *fixture) sendRequest(line string) *httptest.ResponseRecorder {
	parts := append(strings.SplitN(line, " ", 3), "")
	request := httptest.NewRequestWithContext(f.t.Context(), parts[0], parts[1], strings.NewReader(parts[2]))
	response := httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+f.bearer)
	f.newHandler(f.Nodes[0]).ServeHTTP(response, request)
	return response
}

func (f *fixture) newHandler(local *node.Node) *admin.Handler {
	return admin.NewHandler(admin.Config{
		Operations: local, Control: local.Control, Mirror: local.Mirror, Router: local.Router, Fsck: local.Fsck,
		Evictor: local.Evictor, Trees: local.Trees, Volume: local.Volume, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
	})
}

func (f *fixture) requireCode(expected int, line string) string {
	f.t.Helper()
	response := f.sendRequest(line)
	require.Equal(f.t, expected, response.Code, "%.100s: %s", line, response.Body)
	return response.Body.String()
}

func fetchJSON[T any](f *fixture, line string) (value T) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCode(http.StatusOK, line)), &value))
	return value
}

func (f *fixture) saveFile(path, content string) {
	request := volume.PutRequest{
		Target: volume.Target{Path: core.Path(path)}, Body: strings.NewReader(content), Size: int64(len(content)),
	}
	_, err := f.Nodes[1].Volume.Put(f.t.Context(), request)
	require.NoError(f.t, err)
}

func (f *fixture) fetchProblems() map[string]schema.Problem {
	status, problems := fetchJSON[schema.Status](f, "GET /v1/status"), map[string]schema.Problem{}
	for _, problem := range status.Problems {
		problems[problem.Code] = problem
	}
	require.Equal(f.t, len(problems) == 0, status.Healthy)
	return problems
}

func TestStatusSeesEveryAcknowledgedWrite(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		// Replicas and leaders move during the first seconds.
		for count := int64(1); count <= 100; count++ {
			f.saveFile(fmt.Sprint(count), "12345")
			status := fetchJSON[schema.Status](f, "GET /v1/status")
			require.Empty(t, status.Problems)
			require.Equal(t, []int64{count, 5 * count, 5, 10}, []int64{
				status.FileCount, status.LogicalBytes, status.DistinctBytes, status.PhysicalBytes,
			})
			time.Sleep(30 * time.Millisecond)
		}
		require.NoError(t, f.Nodes[2].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "1"}))
		require.EqualValues(t, 99, fetchJSON[schema.Status](f, "GET /v1/status").FileCount)
		require.Contains(t, f.requireCode(http.StatusOK, "GET /v1/fsck?verify=true"), `"link_count":99`)
	})
}

func TestRemovalOfADrainedNodeKeepsTheTolerance(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveFile("a", "a")
		route := "/v1/nodes/" + f.Nodes[3].ID().String()
		f.requireCode(http.StatusNoContent, "PUT "+route+"/drain")
		time.Sleep(time.Minute)
		f.requireCode(http.StatusNoContent, "DELETE "+route)
		require.Equal(t, 1, fetchJSON[schema.Status](f, "GET /v1/status").ToleratedHostFailures)
	}, func(config *node.Config) { config.OnFatal = func(error) {} }) // the removed node stops itself
}

func TestChangesAreLoggedWithTheirToken(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.requireCode(http.StatusOK, "GET /v1/tokens")
		require.Empty(t, f.log.String())
		revoked := f.CreateToken(auth.Read)
		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=builds/&max_age=1d")
		f.requireCode(http.StatusNoContent, "DELETE /v1/tokens/"+revoked.ID)
		require.Regexp(t, "token="+f.RootToken.ID+` .* route="PUT /v1/retention" target=builds/\n.* target=`+revoked.ID,
			f.log.String())
		for _, prefix := range []string{
			"DELETE /v1/tokens/", "DELETE /v1/tokens/" + revoked.ID + ".", "GET /v1/tokens/",
		} {
			require.NotContains(t, f.requireCode(http.StatusNotFound, prefix+revoked.Secret), revoked.Secret,
				"the gateway logs this error")
		}
		require.NotContains(t, f.log.String(), revoked.Secret)
	})
}

func TestStatusGuidesAForcedRecovery(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		lost := f.Nodes[2].ID().String()
		f.StopNode(2)
		problems := f.fetchProblems()
		require.Contains(t, problems["node_unreachable"].Message, "host-2")
		require.NotContains(t, problems, "shards_waiting")

		f.StopNode(1)
		require.NoError(t, f.StartNode(1))
		time.Sleep(time.Minute)
		problems = f.fetchProblems()
		require.Contains(t, problems, "control_unavailable")
		stalled, _ := f.Nodes[0].Router.Map().Lookup(shard.Namespace, "")
		require.Contains(t, problems["reclamation_stalled"].Message, "namespace shard "+stalled.ID.String())
		require.Contains(t, problems["shards_waiting"].Message, "host-2")
		require.Contains(t, problems["shards_waiting"].Action, "`dedupvol recover declare-lost "+lost+"`")

		f.requireCode(http.StatusOK, `POST /v1/recovery {"lost_nodes": ["`+lost+`"]}`)
		f.WaitUntilReady()
		f.saveFile("a", "a")
		require.Contains(t, f.fetchProblems(), "reclamation_suspended")
		f.requireCode(http.StatusNoContent, "POST /v1/reclamation/resume")
		time.Sleep(10 * time.Second)
		require.Empty(t, f.fetchProblems())
	})
}

func TestOnlyEndpointsNeedNoAdminGrant(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		drain := "/v1/nodes/" + f.Nodes[2].ID().String() + "/drain"
		f.requireCode(http.StatusNoContent, "PUT "+drain)
		require.Len(t, fetchJSON[schema.EndpointList](f, "GET /v1/endpoints").Endpoints, 2)
		require.Equal(t, "draining", fetchJSON[schema.NodeList](f, "GET /v1/nodes").Nodes[2].Role)
		f.requireCode(http.StatusNoContent, "DELETE "+drain)

		f.bearer = new(f.CreateToken(auth.AllGrants &^ auth.Admin)).FormatBearer()
		for _, line := range []string{
			"GET /v1/status", "GET /v1/fsck", "GET /v1/nodes", "PUT " + drain, "DELETE /v1/nodes/1",
			"POST /v1/recovery", "POST /v1/reclamation/resume",
			"GET /v1/tokens", "POST /v1/tokens", "DELETE /v1/tokens/1", "PUT /v1/retention",
			"GET /v1/retention/preview", "GET /v1/debug/pprof/heap",
		} {
			f.requireCode(http.StatusForbidden, line)
		}
		f.bearer = new(f.CreateToken(auth.Read, "a/")).FormatBearer()
		require.Len(t, fetchJSON[schema.EndpointList](f, "GET /v1/endpoints").Endpoints, 3)
		f.bearer += "x"
		f.requireCode(http.StatusUnauthorized, "GET /v1/endpoints")
	})
}

func TestTokenRoutes(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		created := fetchJSON[schema.Token](f,
			`POST /v1/tokens {"name": "ci", "grants": ["Read", "write"], "prefixes": ["ci/"], "expires_in": "30d"}`)
		token, err := auth.Authenticate(t.Context(), f.Nodes[1].Mirror, created.ID, created.Secret)
		require.NoError(t, err)
		require.Equal(t, auth.Read|auth.Write, token.Grants)
		require.Equal(t, []core.Path{"ci/"}, token.Prefixes)
		require.Equal(t, 30*24*time.Hour, token.Expires.Time().Sub(created.Created))
		listing := f.requireCode(http.StatusOK, "GET /v1/tokens")
		require.Contains(t, listing, created.ID)
		require.NotContains(t, listing, created.Secret)
		f.requireCode(http.StatusNoContent, "DELETE /v1/tokens/"+created.ID)
		require.NotContains(t, f.requireCode(http.StatusOK, "GET /v1/tokens"), created.ID)
	})
}

func TestRetentionPreviewMatchesTheRule(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		for _, path := range []string{"ci/old", "ci/keep/old", "other"} {
			f.saveFile(path, "123")
		}
		time.Sleep(time.Minute)
		f.saveFile("ci/new", "123")
		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=ci/keep/&max_age=30d")
		preview := fetchJSON[schema.RulePreview](f, "GET /v1/retention/preview?prefix=ci/&max_age=1m")
		require.Equal(t, schema.RulePreview{FileCount: 1, LogicalBytes: 3, Examples: []string{"ci/old"}}, preview)
		require.Equal(t, []schema.Rule{{Prefix: "ci/keep/", MaxAge: "30d"}},
			fetchJSON[schema.RuleList](f, "GET /v1/retention").Rules)
		f.requireCode(http.StatusNoContent, "PUT /v1/retention?prefix=ci/&max_age=1m")
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 3, fetchJSON[schema.Status](f, "GET /v1/status").FileCount)
		f.requireCode(http.StatusNoContent, "DELETE /v1/retention?prefix=ci/")
		f.requireCode(http.StatusNotFound, "DELETE /v1/retention?prefix=ci/")
	})
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, f *fixture) {
		for _, test := range [][2]string{
			{`POST /v1/tokens {"name": "a", "grants": ["read"], "prefix": ["a/"]}`, "unknown field"},
			{`POST /v1/tokens {"name": "a", "grants": ["read"], "prefixes": [""]}`, "prefix is empty"},
			{`POST /v1/tokens {"name": "a", "grants": ["admin"], "prefixes": ["a/"]}`, "cannot limit"},
			{`POST /v1/tokens {"name": "a", "grants": ["read"], "expires_in": "30"}`, "expires_in"},
			{`POST /v1/tokens {"name": "a", "grants": ["execute"]}`, "execute"},
			{`POST /v1/tokens {"name": "a"}`, "grants is empty"},
			{`POST /v1/tokens {"name": "a\nb", "grants": ["read"]}`, "control characters"},
			{`POST /v1/tokens {"name": "` + strings.Repeat("a", 1<<20), "too large"},
			{`POST /v1/recovery {}`, "lost_nodes is empty"},
			{"PUT /v1/retention?max_age=1h", "prefix is missing"},
			{"PUT /v1/retention?prefix=a&max_age=0", "max_age"},
			{"PUT /v1/retention?prefix=a&max_age=-1h", "max_age"},
			{"PUT /v1/retention?prefix=a&max_age=999y", "max_age"},
			{"PUT /v1/retention?prefix=%ff&max_age=1h", "UTF-8"},
			{"PUT /v1/retention?prefix=a&max_age=1h&untagged", "not true or false"},
			{"PUT /v1/retention?prefix=a&max_age=1h&keep_last=", "keep_last"},
			{"PUT /v1/retention?prefix=a&max_age=1h&keep-last=10", "keep-last"},
			{"PUT /v1/retention?prefix=a&max_age=1h&keep_last=10;since_read=true", "semicolon"},
			{"PUT /v1/protections?prefix=a&immutable", "not true or false"},
			{"DELETE /v1/trash?prefix=a&exact", "not true or false"},
			{"DELETE /v1/trash?prefix=a&Exact=true", "Exact"},
			{"POST /v1/trash/restore?path=a&if-absent=true", "if-absent"},
			{"PUT /v1/nodes/host-1/drain", "hexadecimal"},
			{"GET /v1/fsck?verify=maybe", "verify"},
		} {
			require.Contains(t, f.requireCode(http.StatusBadRequest, test[0]), test[1])
		}
		require.Len(t, f.Nodes[0].Mirror.ListTokens(), 1)
		require.Empty(t, f.Nodes[0].Mirror.ListPolicies())
	})
}
