package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// pipeListener accepts one in-memory connection.
type pipeListener struct{ conn net.Conn }

func (l *pipeListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// newSimulatedClient returns a client for use in a synctest bubble, whose first request goes to handlers[0].
// A nil handler refuses connections.
func newSimulatedClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	return newSimulatedClientWithToken(t, "", handlers...)
}

func newSimulatedClientWithToken(t *testing.T, token string, handlers ...http.HandlerFunc) *Client {
	const addressPrefix = "node.invalid:"
	var urls []string
	for index := range handlers {
		urls = append(urls, "http://"+addressPrefix+strconv.Itoa(index))
	}
	c := newTestClient(t, token, urls...)
	c.transport.Proxy = nil
	c.transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		index, _ := strconv.Atoi(strings.TrimPrefix(address, addressPrefix))
		if handlers[index] == nil {
			return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
		}
		clientEnd, serverEnd := net.Pipe()
		_ = http.Serve(&pipeListener{serverEnd}, handlers[index]) // returns once the connection has a goroutine
		return &bulkConn{Conn: clientEnd}, nil
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // probes and handlers end
	return c
}

func respondNever(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// respondAfter answers a probe after probeDelay. It counts other requests, and answers them after delay.
func respondAfter(probeDelay, delay time.Duration, requestCount *atomic.Int64) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/-/ready" {
			time.Sleep(probeDelay)
			return
		}
		requestCount.Add(1)
		time.Sleep(delay)
	}
}

// measureDeletes returns the simulated time of count concurrent requests.
func measureDeletes(t *testing.T, c *Client, count int) time.Duration {
	start := time.Now()
	var requests sync.WaitGroup
	for range count {
		requests.Go(func() { assert.NoError(t, c.Delete(t.Context(), "a", nil)) })
	}
	requests.Wait()
	return time.Since(start)
}

func TestAllRequestsToAPausedEndpointAreHedgedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keys sync.Map
		c := newSimulatedClient(t, func(w http.ResponseWriter, r *http.Request) {
			keys.Store(r.Header.Get(wire.KeyHeader), nil)
			respondNever(w, r)
		}, func(_ http.ResponseWriter, r *http.Request) { keys.Delete(r.Header.Get(wire.KeyHeader)) })
		require.Equal(t, minSuspicionDelay+stallProbeTimeout, measureDeletes(t, c, 100))
		for key := range keys.Range {
			require.Fail(t, "no hedge has the idempotency key", key)
		}
	})
}

func TestHedgesDoNotAmplifyAnOverload(t *testing.T) {
	const count, seconds = 100, 3
	for name, test := range map[string]struct {
		probeDelay    time.Duration
		isBusy        bool
		maxHedgeCount int64
	}{
		"no sign of load": {maxHedgeCount: 1},
		"busy nodes":      {isBusy: true},
		"late probes":     {probeDelay: 200 * time.Millisecond},
		"expired probes":  {probeDelay: 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount, totalCount atomic.Int64
			overloaded := func(w http.ResponseWriter, r *http.Request) {
				totalCount.Add(1)
				if test.isBusy {
					w.Header().Set(wire.BusyHeader, "true")
				}
				respondAfter(test.probeDelay, seconds*time.Second, &requestCount)(w, r)
			}
			measureDeletes(t, newSimulatedClient(t, overloaded, overloaded, overloaded), count)
			require.LessOrEqual(t, requestCount.Load(), count+test.maxHedgeCount, name)
			require.LessOrEqual(t, totalCount.Load()-requestCount.Load(), int64(3), "%s: probes", name)
		})
	}
}

func TestOneSuccessfulHedgeFreesTheOthersFromTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutOffFromPeers := respondAfter(0, 30*time.Second, new(atomic.Int64))
		c := newSimulatedClient(t, cutOffFromPeers, respondWith(204, ""))
		require.LessOrEqual(t, measureDeletes(t, c, 100), 2*minHedgeDelay)
	})
}

func TestSlowEndpointGetsOneRequestPerQuarantinePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		c := newSimulatedClient(t, func(w http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			w.Header().Set(wire.SlowHeader, "true")
		}, respondWith(204, ""))
		measureDeletes(t, c, 1)
		measureDeletes(t, c, 100)
		require.EqualValues(t, 1, requestCount.Load())
		time.Sleep(quarantinePeriod + time.Second)
		require.True(t, c.seeds[0].admitRequest())
	})
}

func TestEndpointOfAnotherClusterIsSkipped(t *testing.T) {
	foreign, slow := respondWith(401, ""), respondAfter(0, 3*tokenRefusalTimeout, new(atomic.Int64))
	for _, handlers := range [][]http.HandlerFunc{
		{foreign, foreign, respondWith(204, "")}, {foreign, slow}, {slow, foreign},
	} {
		synctest.Test(t, func(t *testing.T) {
			require.NoError(t, newSimulatedClient(t, handlers...).Delete(t.Context(), "a", nil))
		})
	}
}

func TestWrongTokenFailsLongBeforeTheRetryTimeout(t *testing.T) {
	refusing := respondWith(401, "")
	for name, test := range map[string]struct {
		second      http.HandlerFunc
		maxDuration time.Duration
	}{
		"running": {refusing, 0}, "stopped": {nil, 2 * tokenRefusalTimeout},
		"paused": {respondNever, 2 * tokenRefusalTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := newSimulatedClient(t, refusing, test.second).Delete(t.Context(), "a", nil)
			require.True(t, isUnauthenticated(err), "%s: %v", name, err)
			require.LessOrEqual(t, time.Since(start), test.maxDuration, name)
		})
	}
}
