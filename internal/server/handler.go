//go:build linux

package server

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/api/reapi"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/api/s3"
	"github.com/wutong-build/dedupvol/internal/api/statuspage"
	"github.com/wutong-build/dedupvol/internal/api/taskcache"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// sweepEpochCount is the number of epochs between two sweeps of the front ends' hidden files.
const sweepEpochCount = 6

// isSweepingLeader elects one node of the cluster to sweep.
func isSweepingLeader(status multiraft.Status) bool {
	return status.IsLeader && status.Descriptor.Kind == shard.Namespace &&
		status.Descriptor.Contains(shard.Key(core.HiddenPrefix))
}

// newHandler mounts the front ends, and adds their background work to tasks until ctx ends.
func newHandler(ctx context.Context, tasks *errgroup.Group, config *Config, local *node.Node) http.Handler {
	logger := config.Node.Logger
	administration := admin.NewHandler(admin.Config{
		Operations: local, Control: local.Control, Mirror: local.Mirror, Router: local.Router,
		Fsck: local.Fsck, Evictor: local.Evictor, Volume: local.Volume, Trees: local.Trees, Logger: logger,
	})
	images := oci.NewHandler(oci.Config{
		Volume: local.Volume, Tokens: local.Mirror, Policies: local.Mirror, Logger: logger,
	})
	s3Config := s3.Config{Volume: local.Volume, Tokens: local.Mirror, Logger: logger}
	s3Config.ReadClusterTime = local.Mirror.ReadClock
	tasks.Go(func() error {
		for core.Sleep(ctx, sweepEpochCount*local.Endpoint.Epochs().Interval()) {
			if !slices.ContainsFunc(local.Shards.ListStatuses(), isSweepingLeader) {
				continue
			}
			if err := errors.Join(registry.Sweep(ctx, local.Volume), s3.SweepUploads(ctx, s3Config)); err != nil && ctx.Err() == nil {
				logger.Warn("sweep of interrupted requests failed", "error", err)
			}
		}
		return nil
	})
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(newCollector(local, administration), collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	counters.Register(metrics)
	limits := gateway.Limits{
		MaxRequests: config.MaxRequests, MaxConnections: config.MaxConnections, IsCongested: local.Router.SampleCongestion,
	}
	gate := access.NewGate(local.Volume, local.Mirror).WithTrees(local.Trees)
	return gateway.New(gateway.Config{
		Native:      native.NewHandler(gate),
		Nx:          taskcache.NewNxHandler(gate),
		Turbo:       taskcache.NewTurboHandler(gate),
		OCI:         images,
		REAPI:       reapi.NewHandler(gate),
		S3:          s3.NewHandler(s3Config),
		Admin:       administration,
		StatusPage:  statuspage.NewHandler(gate),
		Traffic:     &local.Control.Traffic,
		Load:        &local.Control.Requests,
		CheckReady:  local.CheckReady,
		IsSlow:      local.Health.IsSlow,
		Limits:      limits,
		Registry:    metrics,
		Logger:      logger,
		SlowRequest: config.SlowRequest,
		AccessLog:   config.accessLog,
		Members:     local.Mirror,
	})
}
