package node

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/background/health"
	"github.com/wutong-build/dedupvol/internal/core"
)

func (n *Node) startHealthMonitor() {
	n.Health = health.NewMonitor(health.Config{
		Endpoint:    n.Endpoint,
		Members:     n.Mirror,
		SyncDisk:    n.syncDatabase,
		CountWrites: func() int64 { return n.Shards.CountLogWrites() + n.Blobs.GetUsage().BlobCount },
		SetSlow:     n.Control.SetSlow,
		Logger:      n.config.Logger,

		MeasureSchedulingDelay: n.config.MeasureSchedulingDelay,
		SampleProcessor:        n.config.SampleProcessor,
	})
	n.startLoop(n.Health.Run)
	n.startLoop(n.Endpoint.MeasureSites)
}

// syncDatabase durably appends an empty record to the write-ahead log.
func (n *Node) syncDatabase() error {
	if !n.group.Enter() {
		return core.ErrStopped
	}
	defer n.group.Leave()
	return n.db.LogData(nil, pebble.Sync)
}
