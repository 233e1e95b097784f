package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

func startMock(t testing.TB, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func respondWith(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func TestPausedEndpointIsHedgedThenAvoided(t *testing.T) {
	t.Parallel()
	for _, size := range []int{10, 2 << 20} {
		paused := startMock(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
		c := newTestClient(t, "", paused, startMock(t, respondWith(201, "{}")))
		_, err := c.Put(t.Context(), "a", bytes.NewReader(generateBytes(size)), nil)
		require.NoError(t, err)
		for range 4 {
			require.NotEqual(t, paused, c.selectEndpoint(nil).url)
		}
	}
}

func TestUnrepeatableRequestAvoidsPausedEndpoint(t *testing.T) {
	t.Parallel()
	paused := startMock(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	running := startMock(t, respondWith(200, "{}"))
	for rotation := range uint64(2) {
		c := newTestClient(t, "", paused, running)
		c.rotation.Store(rotation)
		c.retryTimeout = 8 * minHedgeDelay
		require.NoError(t, c.CallJSON(t.Context(), http.MethodPost, "/v1/recovery", nil, nil))
	}
}

func TestClaimWaitOutlastsRetryTimeout(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int64
	linked := make(chan struct{})
	c := newTestClient(t, "", startMock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/-/ready" {
			select {
			case <-linked:
			case <-t.Context().Done():
			}
		} else if probeCount.Add(1) == 10 { // Probes are at least minHedgeDelay apart.
			close(linked)
		}
		respondWith(200, "{}")(w, r)
	}))
	c.retryTimeout = 8 * minHedgeDelay
	_, err := c.Link(t.Context(), "a", "hash", nil)
	require.NoError(t, err)
}

func TestErrorTellsWhetherOutcomeIsKnown(t *testing.T) {
	t.Parallel()
	for code, isUnknown := range map[string]bool{"unavailable": false, "outcome_unknown": true} {
		var requestCount atomic.Int64
		c := newTestClient(t, "", startMock(t, func(w http.ResponseWriter, r *http.Request) {
			if requestCount.Add(1)%2 == 1 {
				respondWith(503, `{"code":"`+code+`"}`)(w, r)
			} else {
				respondWith(403, `{"code":"forbidden"}`)(w, r)
			}
		}))
		err := c.Delete(t.Context(), "a", nil)
		require.ErrorIs(t, err, ErrForbidden)
		require.Equal(t, isUnknown, errors.Is(err, ErrOutcomeUnknown))
		err = c.CallJSON(t.Context(), http.MethodPost, "/v1/tokens", nil, nil)
		require.Equal(t, !isUnknown, errors.Is(err, ErrForbidden), "only a refused POST is repeated")
	}
}

func TestRetryAfterIsHonoredAndDoubles(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	c := newTestClient(t, "", startMock(t, func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 2 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	c.retryTimeout = time.Minute
	start := time.Now()
	require.NoError(t, c.Delete(t.Context(), "a", nil))
	require.GreaterOrEqual(t, time.Since(start), 3*time.Second)
}

func TestReadResumesOnlyTheSameVerifiedContent(t *testing.T) {
	t.Parallel()
	data := generateBytes(100_000)
	corrupt := append(bytes.Clone(data[:len(data)-1]), ^data[len(data)-1])
	setHeaders := func(w http.ResponseWriter, declared []byte) {
		w.Header().Set(wire.ChecksumHeader, fmt.Sprintf("%x", sha256.Sum256(declared)))
		w.Header().Set("Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(declared)))
	}
	connectClient := func(isPaused bool, declared, served []byte) *Client {
		var requestCount atomic.Int64
		return newTestClient(t, "", startMock(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/-/ready":
				w.WriteHeader(http.StatusServiceUnavailable)
			case requestCount.Add(1) == 1:
				setHeaders(w, data)
				w.Header().Set("Content-Length", fmt.Sprint(len(data)))
				if _, _ = w.Write(data[:50_000]); isPaused {
					<-t.Context().Done()
				}
			default:
				setHeaders(w, declared)
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(served))
			}
		}))
	}
	requireContent(t, connectClient(false, data, data), "a", nil, data)
	requireContent(t, connectClient(true, data, data), "a", nil, data)
	received, err := readFile(t, connectClient(false, data, corrupt), "a", nil)
	require.ErrorIs(t, err, ErrHashMismatch)
	require.Less(t, len(received), len(data))
	_, err = readFile(t, connectClient(false, corrupt, corrupt), "a", nil)
	require.ErrorContains(t, err, "412 Precondition Failed")
}

func TestDiscoveryPrefersZone(t *testing.T) {
	near, far := startMock(t, respondWith(200, `"near"`)), startMock(t, respondWith(200, `"far"`))
	c := newTestClient(t, "", startMock(t,
		respondWith(200, fmt.Sprintf(`{"endpoints":[{"url":%q,"zone":"a"},{"url":%q,"zone":"b"}]}`, far, near))))
	require.NoError(t, c.DiscoverEndpoints(t.Context(), "b"))
	for range 4 {
		require.Equal(t, near, c.selectEndpoint(nil).url)
	}
	c.selectEndpoint(nil).startQuarantine()
	require.Equal(t, far, c.selectEndpoint(nil).url)
}

func TestDiscoveryFollowsJoinsAndRemovals(t *testing.T) {
	startListing := func(url string) string {
		return startMock(t, respondWith(200, fmt.Sprintf(`{"endpoints":[{"url":%q,"zone":"a"}]}`, url)))
	}
	joined := startMock(t, respondWith(204, ""))
	removed := startListing(joined)
	c := newTestClient(t, "", startListing(removed))
	require.NoError(t, c.DiscoverEndpoints(t.Context(), "a"))
	require.Equal(t, removed, c.selectEndpoint(nil).url)
	c.nextDiscovery.Load().due = time.Now()
	require.Eventually(t, func() bool { return c.selectEndpoint(nil).url == joined },
		discoveryInterval/2, time.Millisecond)
	require.Equal(t, 1, c.countEndpoints())
}

func TestNodeWithWrongClockIsSkipped(t *testing.T) {
	skewed := startMock(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
		respondWith(400, `{"code":"key_expired"}`)(w, r)
	})
	c := newTestClient(t, "", skewed, startMock(t, respondWith(204, "")))
	require.NoError(t, c.Delete(t.Context(), "a", nil))
	require.Zero(t, c.clockOffset.Load())
}
