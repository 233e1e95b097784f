package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRoutingMetricsAndLog(t *testing.T) {
	newFrontEnd := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); r.URL.RawQuery != "" {
				api.WriteError(w, core.ErrUnavailable)
				return
			}
			_, _ = io.WriteString(w, name+" "+r.URL.Path)
		}
	}
	var log bytes.Buffer
	handler := New(Config{
		Native: newFrontEnd("native"), Admin: newFrontEnd("admin"), OCI: newFrontEnd("oci"),
		StatusPage: newFrontEnd("ui"), S3: newFrontEnd("s3"),
		CheckReady: func(context.Context) error { return core.ErrUnavailable },
		Registry:   prometheus.NewRegistry(), Logger: slog.New(slog.NewTextHandler(&log, nil)),
	})
	sendRequest := func(target string) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, strings.NewReader("12345")))
		return response
	}
	for path, expected := range map[string]string{
		"/v1/files": "native", "/v1/files/a//../b": "native", "/v1/batch": "native", "/v1/filesystem": "admin",
		"/v2/": "oci", "/-/ui/app.js": "ui", "/": "s3", "/v10/key": "s3", "/bucket/../v1/status": "s3",
	} {
		require.Equal(t, expected+" "+path, sendRequest(path).Body.String())
	}
	require.Equal(t, http.StatusOK, sendRequest("/-/healthy").Code)
	require.Equal(t, http.StatusServiceUnavailable, sendRequest("/-/ready").Code)
	require.Equal(t, http.StatusNotFound, sendRequest("/-/unknown").Code)
	require.Empty(t, log.String())

	navigation, redirect := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
	navigation.Header.Set("Accept", "text/html,*/*;q=0.8")
	handler.ServeHTTP(redirect, navigation)
	require.Equal(t, "/-/ui", redirect.Header().Get("Location"))

	failure := sendRequest("/bucket/key?signature=secret")
	require.Equal(t, "1", failure.Header().Get("Retry-After"))
	require.Contains(t, log.String(), "request_id="+failure.Header().Get(api.RequestIDHeader)+" ")
	sendRequest("/v1/tokens/secret?fail")
	require.Contains(t, log.String(), "path=/v1/tokens ")
	require.NotContains(t, log.String(), "secret")
	metrics := sendRequest("/-/metrics").Body.String()
	require.Contains(t, metrics, `dedupvol_http_requests_total{front_end="s3",operation="get",status="503"} 1`)
	require.Contains(t, metrics, `dedupvol_http_received_bytes_total{front_end="native",operation="get"} 15`)
}
