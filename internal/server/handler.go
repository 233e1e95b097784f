//go:build linux

package server

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/api/s3"
	"github.com/wutong-build/dedupvol/internal/api/statuspage"
	"github.com/wutong-build/dedupvol/internal/node"
)

// newHandler mounts the front ends, and adds their background work to tasks until ctx ends.
func newHandler(ctx context.Context, tasks *errgroup.Group, local *node.Node, logger *slog.Logger) http.Handler {
	administration := admin.NewHandler(admin.Config{
		Operations: local, Control: local.Control, Mirror: local.Mirror, Router: local.Router, Fsck: local.Fsck, Volume: local.Volume,
	})
	registry := oci.NewHandler(oci.Config{Volume: local.Volume, Tokens: local.Mirror, Logger: logger})
	tasks.Go(func() error {
		registry.RunSweeper(ctx)
		return nil
	})
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(newCollector(local, administration), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return gateway.New(gateway.Config{
		Native:     native.NewHandler(local.Volume, local.Mirror),
		OCI:        registry,
		S3:         s3.NewHandler(s3.Config{Volume: local.Volume, Tokens: local.Mirror, Logger: logger}),
		Admin:      administration,
		StatusPage: statuspage.NewHandler(local.Volume, local.Mirror),
		Traffic:    &local.Control.Traffic,
		CheckReady: local.CheckReady,
		Registry:   metrics,
		Logger:     logger,
	})
}
