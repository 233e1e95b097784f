//go:build linux

package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/node"
)

// newHTTPServer returns the server of the client port. Its background work runs in tasks until ctx ends.
func newHTTPServer(
	ctx context.Context, tasks *errgroup.Group, config *Config, local *node.Node, tlsConfig *tls.Config,
) *http.Server {
	logger := config.Node.Logger
	return &http.Server{
		Handler:           limitStalls(newHandler(ctx, tasks, local, logger), api.BodyStallTimeout),
		TLSConfig:         tlsConfig,
		ConnState:         limitConnections(ctx, config.MaxConnections),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{WriteByteTimeout: api.BodyStallTimeout},
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}
