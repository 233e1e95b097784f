package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradeStatusFindsAnUpgradedNode(t *testing.T) {
	upgraded := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"active_version": 4, "target_version": 5, "can_roll_back": true, "steps": ["wait"],
			"nodes": [{"id": "1", "host": "store-1", "state": "old"}]}`)
	}))
	t.Cleanup(upgraded.Close)
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/nodes" {
			fmt.Fprintf(w, `{"nodes": [{"url": %q, "liveness": "alive"}]}`, upgraded.URL)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(w, `{"code": "not_found", "message": "no route"}`)
	}))
	t.Cleanup(old.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", old.URL)
	t.Setenv(tokenVariable, "test")
	require.Equal(t, `ID  HOST     ZONE  BINARY  STATE
1   store-1  -     -       old

Cluster version  4 (5 is not finalized, and a rollback is possible)
To do            wait
`, requireSuccess(t, "upgrade status"))
}
