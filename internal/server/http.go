//go:build linux

package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
)

const (
	// maxHTTP2FrameSize is the protocol's default. A connection keeps a buffer of its largest frame, even
	// while it is idle.
	maxHTTP2FrameSize   = 16 << 10
	maxHTTP2StreamCount = 250
	// http2ConnectionWindowSize lets an upload continue while all others of its connection wait with full windows, for memory
	// or for its claim. Admission or the streamTable accounts for the window of each stream.
	http2ConnectionWindowSize = maxHTTP2StreamCount * api.HTTP2WindowSize
)

// clientServer is the server of the client port.
type clientServer struct {
	*http.Server
	listener net.Listener
	drainer  *connectionDrainer
	// served is closed when acceptConnections has returned.
	served chan struct{}
}

// newClientServer returns a server that begins its stop when ctx ends.
func newClientServer(
	ctx context.Context, config *Config, listener net.Listener, tlsConfig *tls.Config, handler http.Handler,
) *clientServer {
	connections := newConnectionTable(ctx, config.MaxConnections)
	drainer := &connectionDrainer{stopping: ctx.Done(), quietTimes: map[net.Conn]time.Time{}}
	newConnContext := func(ctx context.Context, conn net.Conn) context.Context {
		return connections.addConnection(attachCallerProbe(ctx, conn), conn)
	}
	recordState := func(conn net.Conn, state http.ConnState) {
		updateLinger(conn, state) // It blocks, so that the other two count a lingering connection.
		connections.recordState(conn, state)
		drainer.recordState(conn, state)
	}
	handler = limitStalls(batchResponses(newStreamTable(maxOverdueBytes).trackStreams(handler)), api.BodyStallTimeout)
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(tlsConfig == nil) // for gRPC
	return &clientServer{listener: listener, drainer: drainer, served: make(chan struct{}), Server: &http.Server{
		Handler:           connections.trackRequests(drainer.refuseReuse(lingerAfterBodies(handler))),
		TLSConfig:         tlsConfig,
		Protocols:         &protocols,
		ConnState:         recordState,
		ConnContext:       newConnContext,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			WriteByteTimeout:              api.BodyStallTimeout,
			MaxConcurrentStreams:          maxHTTP2StreamCount,
			MaxReadFrameSize:              maxHTTP2FrameSize,
			MaxReceiveBufferPerConnection: http2ConnectionWindowSize,
			MaxReceiveBufferPerStream:     api.HTTP2WindowSize,
		},
		ErrorLog: slog.NewLogLogger(config.Node.Logger.Handler(), slog.LevelWarn),
	}}
}

// acceptConnections runs until finishRequests.
func (s *clientServer) acceptConnections() error {
	defer close(s.served)
	return serveClients(s.Server, s.listener)
}

// finishRequests refuses new connections, and serves the open ones until they are unused or ctx ends.
func (s *clientServer) finishRequests(ctx context.Context) error {
	_ = s.listener.Close() // It fails only if acceptConnections has failed.
	<-s.served
	s.drainer.waitUntilQuiet(ctx)
	return s.Shutdown(ctx)
}
