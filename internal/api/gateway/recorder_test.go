package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
)

// connectionWriter writes a response body to Conn, with its deadlines.
type connectionWriter struct {
	http.ResponseWriter
	net.Conn
}

func (w connectionWriter) Write(data []byte) (int, error) { return w.Conn.Write(data) }

func TestSlowReaderIsServedUntilItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount, pageSize, readInterval = 10, 1 << 20, 3 * time.Minute
		var log strings.Builder
		handler := New(Config{
			Registry: prometheus.NewRegistry(), Logger: slog.New(slog.NewTextHandler(&log, nil)),
			Native: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				for range pageCount {
					_, _ = w.Write(make([]byte, pageSize))
				}
				api.WriteJSON(w, http.StatusOK, "never read")
			}),
		})
		sender, receiver := net.Pipe()
		go func() {
			for range pageCount {
				time.Sleep(readInterval)
				_, _ = io.CopyN(io.Discard, receiver, pageSize)
			}
		}()
		start := time.Now()
		handler.ServeHTTP(connectionWriter{httptest.NewRecorder(), sender},
			httptest.NewRequest(http.MethodGet, "/v1/files", nil))
		require.WithinDuration(t, start.Add(pageCount*readInterval+api.BodyStallTimeout), time.Now(), time.Second)
		require.Contains(t, log.String(), "i/o timeout")
	})
}

func TestFailureCountsAsClientClosedOnlyIfClientDisconnectedFirst(t *testing.T) {
	for expected, isDisconnectedFirst := range map[string]bool{`status="499"`: true, `status="503"`: false} {
		ctx, disconnect := context.WithCancel(t.Context())
		handler := New(Config{
			Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
			S3: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if isDisconnectedFirst {
					disconnect()
				}
				w.WriteHeader(http.StatusServiceUnavailable)
				disconnect()
			}),
		})
		handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, "/b/k", nil))
		metrics := httptest.NewRecorder()
		handler.ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/-/metrics", nil))
		require.Contains(t, metrics.Body.String(), expected)
	}
}
