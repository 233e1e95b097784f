package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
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
