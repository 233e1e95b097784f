package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// singleHost puts every node on one host.
type singleHost struct{ core.Membership }

func (singleHost) GetMember(core.NodeID) (core.Member, bool) {
	return core.Member{Host: "store-1"}, true
}

// serveTracedSave records what a save of new content does. The query "slow" delays a peer, and "fail" refuses the save.
func serveTracedSave(w http.ResponseWriter, r *http.Request) {
	trace := tracing.GetTrace(r.Context())
	trace.SetToken("DVTOKEN", "ci")
	_, _ = io.Copy(io.Discard, r.Body)
	for _, step := range [...]string{"lookup", "seal", "link", "commit"} {
		queuedAt := time.Now()
		_, shared := tracing.StartTrace(r.Context(), 2)
		span := shared.StartSpan(tracing.Key{Method: "peer.Call", Node: 1})
		if step == "seal" && r.URL.RawQuery == "slow" {
			time.Sleep(4 * time.Second)
		} else {
			span.EndCall(nil)
		}
		batch := shared.CaptureBatch(step)
		trace.AddBatch(&batch, queuedAt)
	}
	if r.URL.RawQuery == "fail" {
		api.WriteError(w, core.ErrOverloaded)
	}
}

func newLoggingGateway(log io.Writer, accessLog *AccessLog) http.Handler {
	return New(Config{
		S3: http.HandlerFunc(serveTracedSave), Registry: prometheus.NewRegistry(), Members: singleHost{},
		Logger: slog.New(slog.NewTextHandler(log, nil)), AccessLog: accessLog,
	})
}

// sendSave returns the request ID of the response.
func sendSave(handler http.Handler, target, requestID string) string {
	request, response := httptest.NewRequest(http.MethodPut, target, strings.NewReader("12345")), httptest.NewRecorder()
	request.Header.Set(api.RequestIDHeader, requestID)
	handler.ServeHTTP(response, request)
	return response.Header().Get(api.RequestIDHeader)
}

func TestOnlyValidRequestIDsAreKept(t *testing.T) {
	handler := newLoggingGateway(io.Discard, nil)
	require.Equal(t, "job-7/2", sendSave(handler, "/a/b", "job-7/2"))
	for _, invalid := range []string{"", "a b", "é", strings.Repeat("x", maxRequestIDLength+1)} {
		require.Regexp(t, "^[0-9a-f]{16}$", sendSave(handler, "/a/b", invalid))
	}
}

func TestRefusalsAreLimitedAndHideNoSlowRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		handler := newLoggingGateway(&log, nil)
		sendSave(handler, "/a/fast", "")
		require.Empty(t, log.String())
		for range logLineBurst + 50 {
			sendSave(handler, "/a/b?fail", "")
		}
		require.Equal(t, logLineBurst, strings.Count(log.String(), "\n"))
		log.Reset()
		sendSave(handler, "/a/b?slow", "job-7")
		require.Regexp(t, `"slow request" request_id=job-7 .*token=DVTOKEN .*seal store-1 peer.Call 4s unanswered`,
			log.String())
		sendSave(handler, "/a/b?fail", "")
		require.Contains(t, log.String(), "suppressed_count=50")
	})
}

func TestAccessLogSurvivesRotationAndFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "access.log")
		accessLog, err := OpenAccessLog(path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		go accessLog.Run(t.Context())
		handler := newLoggingGateway(io.Discard, accessLog)
		saveAndFlush := func(target string) {
			sendSave(handler, target, "")
			time.Sleep(2 * flushInterval)
		}
		readEntry := func(path string) (entry logEntry) {
			line, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NotContains(t, string(line), "secret")
			require.NoError(t, json.Unmarshal(line, &entry))
			return entry
		}
		saveAndFlush("/a/line%0Abreak?X-Amz-Signature=secret")
		require.NoError(t, os.Rename(path, path+".1"))
		require.NoError(t, os.Mkdir(path, 0o700))
		saveAndFlush("/a/dropped")
		require.Equal(t, 1, accessLog.addDroppedLines(0))
		require.NoError(t, os.Remove(path))
		saveAndFlush("/a/b?slow")
		require.Equal(t, "/a/line\nbreak", readEntry(path+".1").Path)
		entry := readEntry(path)
		require.EqualValues(t, 5, entry.ReceivedBytes)
		require.Contains(t, entry.Steps, timing{Step: "seal", Microseconds: 4e6})
	})
}

// BenchmarkRequestLog measures all that the gateway and the trace add to a save.
func BenchmarkRequestLog(b *testing.B) {
	accessLog, err := OpenAccessLog(os.DevNull, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go accessLog.Run(ctx)
	for name, log := range map[string]*AccessLog{"default": nil, "access-log": accessLog} {
		b.Run(name, func(b *testing.B) {
			handler, response := newLoggingGateway(io.Discard, log), httptest.NewRecorder()
			request := httptest.NewRequest(http.MethodPut, "/builds/1234/lib/module.o", http.NoBody)
			for b.Loop() {
				handler.ServeHTTP(response, request)
			}
		})
	}
}
