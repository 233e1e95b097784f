//go:build linux

package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/node"
)

// This file remains until Run calls newHTTPServer.

func newHandler(ctx context.Context, tasks *errgroup.Group, local *node.Node, logger *slog.Logger) http.Handler {
	return newRootHandler(ctx, tasks, local, 0, logger)
}

func limitConnections(ctx context.Context, limit int) func(net.Conn, http.ConnState) {
	slots := make(chan struct{}, limit)
	return func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
			}
		case http.StateClosed, http.StateHijacked:
			select {
			case <-slots:
			default:
			}
		}
	}
}
