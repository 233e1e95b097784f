package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func TestRemovalOfHostsCanBeRepeated(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		removed := ""
		if r.URL.Query().Get("removed") == "true" {
			removed = `{"id": "1", "host": "store-1"}, {"id": "3", "host": "store-2"}`
		}
		_, _ = io.WriteString(w, `{"nodes": [{"id": "2", "host": "store-2"}], "removed": [`+removed+`]}`)
	}))
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
	require.Equal(t, "Node 1 is removed\nNode 2 is removed\n", requireSuccess(t, "node remove store-1 store-2"))
	requireFailure(t, "node remove store-3", `"store-3"`)
	requireFailure(t, "node drain store-1", `"store-1"`)
}

func TestZoneSelectsItsNodes(t *testing.T) {
	var changes []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/nodes" {
			_, _ = io.WriteString(w, `{"nodes": [{"id": "1", "zone": "a"}, {"id": "2", "host": "store-2"}, {"id": "3", "zone": "a"}]}`)
			return
		}
		if strings.HasPrefix(r.URL.Path, "/v1/") && r.URL.Path != schema.ClusterRoute {
			changes = append(changes, r.Method+" "+r.URL.RequestURI())
		}
		_, _ = io.WriteString(w, `{"ok_to_stop": true, "nodes": ["1", "3"], "until": "2030-01-02T03:04:05Z"}`)
	}))
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
	requireFailure(t, "node drain", "without --zone")
	requireFailure(t, "node drain --zone a --zone x", `zone "x"`)
	requireFailure(t, "node drain --zone=", "zone")
	requireFailure(t, "node maintenance --zone a", "either --for")
	requireFailure(t, "node maintenance --zone a --for 1h --cancel", "either --for")
	require.Empty(t, changes)

	requireSuccess(t, "node drain --zone a")
	requireSuccess(t, "node ok-to-stop --zone a store-2")
	require.Equal(t, "The maintenance of 2 nodes ends at 2030-01-02T03:04:05Z.\n", requireSuccess(t, "node maintenance --zone a --for 1h"))
	requireSuccess(t, "node maintenance --cancel store-2")
	require.Equal(t, []string{
		"PUT /v1/nodes/1/drain", "PUT /v1/nodes/3/drain", "GET /v1/nodes/ok-to-stop?node=2&node=1&node=3",
		"PUT /v1/maintenance?duration=1h&node=1&node=3", "DELETE /v1/maintenance?node=2",
	}, changes)
}
