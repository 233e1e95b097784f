//go:build linux

package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// quietPeriod is the time that a client has for the next request on a connection that it considers open.
	quietPeriod       = time.Second
	drainPollInterval = 20 * time.Millisecond
	// The sockets of both ends can hold maxBufferedBytes of a response that the server has finished. A client that is
	// still reading those, at bufferedBytesPerSecond or faster, cannot see a close before it sends its next request.
	maxBufferedBytes       = 10 << 20
	bufferedBytesPerSecond = 1 << 20
)

// connectionDrainer lets the clients of a stopping node close their connections. http.Server.Shutdown alone closes a
// connection as soon as it is idle, when its next request may already be on the way.
type connectionDrainer struct {
	// stopping is closed when the stop begins.
	stopping <-chan struct{}

	mu sync.Mutex
	// quietTimes has the time from which each open connection counts as unused, or zero during a request.
	quietTimes map[net.Conn]time.Time
}

// refuseReuse makes each response of a stopping node the last of its connection. HTTP/2 turns the header into GOAWAY.
func (d *connectionDrainer) refuseReuse(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if core.IsClosed(d.stopping) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	}
}

// recordState is an http.Server.ConnState hook.
func (d *connectionDrainer) recordState(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch state {
	case http.StateNew, http.StateIdle:
		bufferedBytes := min(unwrapConn(conn).(*batchingConn).recentBytes.Swap(0), maxBufferedBytes)
		d.quietTimes[conn] = time.Now().Add(quietPeriod + time.Duration(bufferedBytes)*time.Second/bufferedBytesPerSecond)
	case http.StateActive:
		d.quietTimes[conn] = time.Time{}
	case http.StateClosed, http.StateHijacked:
		delete(d.quietTimes, conn)
	}
}

// waitUntilQuiet returns once every connection is closed or unused, or when ctx ends.
func (d *connectionDrainer) waitUntilQuiet(ctx context.Context) {
	for !d.isQuiet() && ctx.Err() == nil {
		core.Sleep(ctx, drainPollInterval)
	}
}

func (d *connectionDrainer) isQuiet() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, quietTime := range d.quietTimes {
		if quietTime.IsZero() || time.Now().Before(quietTime) {
			return false
		}
	}
	return true
}
