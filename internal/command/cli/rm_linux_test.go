package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

func TestDryRunOfARemovalIsNoRead(t *testing.T) {
	var keepsLastRead atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/files/a" {
			keepsLastRead.Store(r.Header.Get(wire.KeepLastReadHeader))
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
	_, _ = runLine(t, "rm --dry-run a")
	require.Equal(t, "true", keepsLastRead.Load())
}
