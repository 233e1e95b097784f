//go:build linux

package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/node"
)

// maxHTTP2FrameSize is the protocol's default. A connection keeps a buffer of its largest frame, even
// while it is idle.
const maxHTTP2FrameSize = 16 << 10

// newHTTPServer returns the server of the client port. Its background work runs in tasks until ctx ends.
func newHTTPServer(
	ctx context.Context, tasks *errgroup.Group, config *Config, local *node.Node, tlsConfig *tls.Config,
) *http.Server {
	logger := config.Node.Logger
	handler := gateway.SendHeartbeats(newHandler(ctx, tasks, config, local), local.CheckReady)
	connections := newConnectionTable(ctx, config.MaxConnections)
	newConnContext := func(ctx context.Context, conn net.Conn) context.Context {
		return connections.addConnection(attachCallerProbe(ctx, conn), conn)
	}
	return &http.Server{
		Handler:           connections.trackRequests(limitStalls(batchResponses(handler), api.BodyStallTimeout)),
		TLSConfig:         tlsConfig,
		ConnState:         connections.recordState,
		ConnContext:       newConnContext,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			WriteByteTimeout:              api.BodyStallTimeout,
			MaxReadFrameSize:              maxHTTP2FrameSize,
			MaxReceiveBufferPerConnection: gateway.HTTP2WindowSize,
			MaxReceiveBufferPerStream:     gateway.HTTP2WindowSize,
		},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}
