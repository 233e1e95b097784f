package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const rebalanceInterval = 30 * time.Second

// rebalanceBlobs moves blobs away while this node is much fuller than the cluster, or lacks the space
// to drain a disk.
func (s *Service) rebalanceBlobs(ctx context.Context) {
	for core.Sleep(ctx, rebalanceInterval) {
		for _, id := range s.config.Blobs.ListDrainingDisks() {
			s.logFailure(ctx, "evacuate a draining disk", s.evacuateDisk(ctx, id))
			s.config.Blobs.AllowDrainToData(id) // No other host has taken the remaining blobs.
		}
		usage, topology := s.config.Blobs.GetUsage(), s.config.Repairer.GetTopology()
		excessBytes := topology.ComputeExcessBytes(usage.CapacityBytes, usage.FreeBytes+usage.GarbageBytes)
		// Fingerprints are uniform, so a random start selects a random sample.
		after := blob.Key{Fingerprint: core.Fingerprint{core.NewID[core.BlobID]()[0]}}
		for excessBytes > 0 && ctx.Err() == nil {
			infos, err := s.config.Blobs.Scan(after, batchSize)
			if s.logFailure(ctx, "rebalance blobs", err); len(infos) == 0 {
				break
			}
			count := 0
			for ; count < len(infos) && excessBytes > 0; count++ {
				excessBytes, after = excessBytes-infos[count].StoredSize, infos[count].Key
			}
			s.config.Repairer.RebalanceAll(ctx, listFingerprints(infos[:count]), s.self)
		}
	}
}

// evacuateDisk moves the blobs of draining disk id to other hosts, except those for which this node has space.
func (s *Service) evacuateDisk(ctx context.Context, id disk.ID) error {
	blobs := s.config.Blobs
	listBlobs := func(after blob.Key, limit int) ([]blob.Info, error) { return blobs.ScanDisk(id, after, limit) }
	return VisitBlobs(listBlobs, func(infos []blob.Info) error {
		unmovable := slices.DeleteFunc(infos, func(info blob.Info) bool { return !blobs.LacksMoveTarget(info.Key) })
		s.config.Repairer.RepairAll(ctx, listFingerprints(unmovable), s.self)
		return ctx.Err()
	})
}
