package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// serveBehindProxy is a ready node with heartbeats, of whose requests a proxy loses the first lostCount.
func serveBehindProxy(lostCount int64, handler http.HandlerFunc) http.HandlerFunc {
	var requestCount atomic.Int64
	node := gateway.SendHeartbeats(answerProbes(0, handler), func(context.Context) error { return nil })
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/-/ready" && requestCount.Add(1) <= lostCount {
			discardRequest(w, r)
		} else {
			node(w, r)
		}
	}
}

var unboundedRequests = map[string]func(context.Context, *Client) error{
	"fsck":     func(ctx context.Context, c *Client) error { return c.CallJSON(ctx, "GET", "/v1/fsck", nil, nil) },
	"recovery": func(ctx context.Context, c *Client) error { return c.CallJSON(ctx, "POST", "/v1/recovery", 1, nil) },
	"link": func(ctx context.Context, c *Client) error {
		_, err := c.Link(ctx, "a", "hash", nil)
		return err
	},
	"blob": func(ctx context.Context, c *Client) error { return c.PutBlob(ctx, "app", "digest", nil) },
}

func TestLostScanRequestTimesOut(t *testing.T) {
	for name, send := range unboundedRequests {
		runSimulated(t, name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			require.ErrorIs(t, send(ctx, newSimulatedClient(t, serveBehindProxy(1000, nil))), ErrNoProgress)
		})
	}
}

func TestLostRequestTimesOutBehindAnHTTPProxy(t *testing.T) {
	for name, send := range unboundedRequests {
		runSimulated(t, name, func(t *testing.T) {
			node := serveBehindProxy(1000, nil)
			c := newSimulatedClient(t, func(w http.ResponseWriter, r *http.Request) {
				r.Header.Del("Connection")
				node(w, r)
			})
			c.retryTimeout = 4 * time.Second
			ctx, cancel := context.WithTimeout(t.Context(), 70*c.retryTimeout)
			defer cancel()
			start := time.Now()
			require.ErrorIs(t, send(ctx, c), ErrNoProgress)
			require.Greater(t, time.Since(start), 60*c.retryTimeout)
		})
	}
}

// nginx can forward "Connection". It then adds its headers to the interim response, which it takes for the final one.
func TestProxyThatRewritesHeartbeatsGetsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := serveBehindProxy(0, func(w http.ResponseWriter, r *http.Request) {
			if r.Header[wire.HeartbeatHeader] != nil {
				w.WriteHeader(http.StatusBadRequest)
			}
		})
		c := newSimulatedClient(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Server", "nginx")
			node(w, r)
		})
		require.NoError(t, unboundedRequests["recovery"](t.Context(), c))
	})
}

func TestLostScanRequestIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		c := newSimulatedClient(t, serveBehindProxy(1, respondWith(200, "{}")))
		require.NoError(t, unboundedRequests["fsck"](ctx, c))
	})
}

func TestRequestWithHeartbeatsOutlastsRetryTimeoutAndRunsOnce(t *testing.T) {
	for name, send := range unboundedRequests {
		runSimulated(t, name, func(t *testing.T) {
			var requestCount atomic.Int64
			c := newSimulatedClient(t, serveBehindProxy(0, func(w http.ResponseWriter, r *http.Request) {
				requestCount.Add(1)
				_, _ = io.Copy(io.Discard, r.Body)
				time.Sleep(5 * time.Minute)
				respondWith(201, "{}")(w, r)
			}))
			require.NoError(t, send(t.Context(), c))
			require.EqualValues(t, 1, requestCount.Load())
		})
	}
}

func TestUploadGetsHeartbeatsBeforeAndAfterItsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := generateBytes(2 << 20)
		var uploadCount atomic.Int64
		c := newSimulatedClient(t, serveBehindProxy(0, func(w http.ResponseWriter, r *http.Request) {
			if r.Header[wire.DeployHeader] != nil {
				respondWith(404, `{"code":"content_missing"}`)(w, r)
				return
			}
			uploadCount.Add(1)
			time.Sleep(2 * time.Minute)
			body, _ := io.ReadAll(r.Body)
			time.Sleep(2 * time.Minute)
			respondWith(201, `{"sha256":"`+formatSHA256(body)+`"}`)(w, r)
		}))
		result, err := c.Put(t.Context(), "a", bytes.NewReader(data), nil)
		require.NoError(t, err)
		require.Equal(t, formatSHA256(data), result.SHA256)
		require.EqualValues(t, 1, uploadCount.Load())
	})
}
