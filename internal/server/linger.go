//go:build linux

package server

import (
	"io"
	"net"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
)

// net/http closes a connection whose request body was not read. The kernel then answers further bytes with a reset,
// and a client that reads only after it has sent everything never sees the response. So such a connection is closed in
// two steps (RFC 9112, section 9.6). It counts against the limit meanwhile, and can be evicted.

const (
	lingerStallTimeout = 10 * time.Second
	maxLingerDuration  = 10 * time.Minute
)

// lingerAfterBodies marks the connection of an HTTP/1 request with a body, until updateLinger finds it reusable.
func lingerAfterBodies(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		used, isTracked := access.GetConnection(r.Context()).(*connection)
		if !isTracked {
			handler.ServeHTTP(w, r)
			return
		}
		socket := unwrapConn(used.conn).(*batchingConn)
		socket.shouldLinger.Store(false)
		handler.ServeHTTP(w, r)
		socket.shouldLinger.Store(r.ProtoMajor == 1 && r.ContentLength != 0)
	}
}

// Close ends only the sending side of a marked connection.
func (c *batchingConn) Close() error {
	if c.shouldLinger.Load() {
		return c.CloseWrite()
	}
	return c.TCPConn.Close()
}

// updateLinger is an http.Server.ConnState hook. net/http reports StateClosed on the connection's own goroutine.
func updateLinger(conn net.Conn, state http.ConnState) {
	socket := unwrapConn(conn).(*batchingConn)
	// An active connection is marked until its handler starts, because net/http refuses a malformed header without one.
	if socket.shouldLinger.Swap(state == http.StateActive) && state == http.StateClosed {
		_, _ = io.Copy(io.Discard, lingerReader{socket, time.Now().Add(maxLingerDuration)})
		_ = socket.Close() // It fails only after an eviction.
	}
}

type lingerReader struct {
	conn     net.Conn
	deadline time.Time
}

func (r lingerReader) Read(buffer []byte) (int, error) {
	// Setting a deadline fails only on a closed connection.
	_ = r.conn.SetReadDeadline(time.Now().Add(min(lingerStallTimeout, time.Until(r.deadline))))
	return r.conn.Read(buffer)
}
