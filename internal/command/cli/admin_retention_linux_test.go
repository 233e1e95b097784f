package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeepLastIsDecimal(t *testing.T) {
	var count atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			count.Store(r.URL.Query().Get("keep_last"))
		}
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
	requireSuccess(t, "retention set --keep-last 010 builds/ 1d")
	require.Equal(t, "10", count.Load())
}
