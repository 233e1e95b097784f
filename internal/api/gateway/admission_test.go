package gateway

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// newTransferHandler admits a request for the token in its path. It then reads the body of a PUT, or
// answers a GET without end, and reports the start and the error of that transfer.
func newTransferHandler(events chan<- error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := access.Admit(r.Context(), &auth.Token{ID: r.URL.Path})
		if err != nil {
			api.WriteError(w, err)
		}
		if err != nil || r.Method == http.MethodHead {
			return
		}
		events <- nil
		if r.Method == http.MethodPut {
			_, err = io.Copy(io.Discard, api.WrapBody(w, r))
		}
		for block := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(block)
		}
		events <- err
	}
}

func TestPreemptionAbortsStalledTransfersOfBothProtocols(t *testing.T) {
	for _, protocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
		for _, method := range []string{http.MethodGet, http.MethodPut} {
			t.Run(method+" "+protocol, func(t *testing.T) {
				t.Parallel()
				events := make(chan error, 4)
				server := httptest.NewUnstartedServer(New(Config{
					S3: newTransferHandler(events), Limits: Limits{MaxRequests: 2},
					Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
				}))
				server.EnableHTTP2 = protocol == "HTTP/2.0"
				server.StartTLS()
				defer server.Close()
				defer server.CloseClientConnections()
				for range 2 {
					request, err := http.NewRequestWithContext(t.Context(), method, server.URL+"/stalled", nil)
					require.NoError(t, err)
					if method == http.MethodPut {
						request.Body, _ = io.Pipe()
						defer request.Body.Close()
					}
					go func() { _, _ = server.Client().Do(request) }()
					require.NoError(t, <-events)
				}
				response, err := server.Client().Head(server.URL + "/other")
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, protocol, response.Proto)
				require.Equal(t, http.StatusOK, response.StatusCode)
				require.ErrorIs(t, <-events, errPreempted)
			})
		}
	}
}

func TestReadinessReportsABusyNode(t *testing.T) {
	admitted := make(chan error)
	handler := New(Config{
		S3: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			admitted <- access.Admit(r.Context(), &auth.Token{})
			<-t.Context().Done()
		}),
		CheckReady: func(context.Context) error { return nil },
		Registry:   prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	})
	sendRequest := func(path string) http.Header {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		return response.Header()
	}
	for range busyRequestCount {
		require.NotContains(t, sendRequest("/-/ready"), wire.BusyHeader)
		go sendRequest("/bucket/key")
		require.NoError(t, <-admitted)
	}
	require.Contains(t, sendRequest("/-/ready"), wire.BusyHeader)
}
