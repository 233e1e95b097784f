package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsHaveTheRequestIDThatWasSent(t *testing.T) {
	var receivedID atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		receivedID.Store(r.Header.Get("X-Request-Id"))
		w.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")

	requireFailure(t, "--request-id job-7 stat a", "(request ID job-7)")
	require.Equal(t, "job-7", receivedID.Load())
	_, err := runLine(t, "status")
	require.Len(t, receivedID.Load(), 16)
	require.ErrorContains(t, err, "(request ID "+receivedID.Load().(string)+")")
	requireFailure(t, "--request-id é status", "visible ASCII")
}
