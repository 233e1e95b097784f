package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	rebalanceInterval = 30 * time.Second
	// usageTolerance is how far a node's used fraction may exceed the cluster's.
	usageTolerance = 0.1
)

// rebalanceBlobs moves blobs away while this node is much fuller than the cluster, or lacks the space
// to drain a disk.
func (s *Service) rebalanceBlobs(ctx context.Context) {
	for core.Sleep(ctx, rebalanceInterval) {
		for _, id := range s.config.Blobs.ListDrainingDisks() {
			s.logFailure(ctx, "evacuate a draining disk", s.evacuateDisk(ctx, id))
		}
		members, _ := s.config.Members.ListMembers()
		usage := s.config.Blobs.GetUsage()
		// Fingerprints are uniform, so a random start selects a random sample.
		after := blob.Key{Fingerprint: core.Fingerprint{core.NewID[core.BlobID]()[0]}}
		for excessBytes := computeExcessBytes(usage, members); excessBytes > 0 && ctx.Err() == nil; {
			infos, err := s.config.Blobs.Scan(after, batchSize)
			if s.logFailure(ctx, "rebalance blobs", err); len(infos) == 0 {
				break
			}
			count := 0
			for ; count < len(infos) && excessBytes > 0; count++ {
				excessBytes, after = excessBytes-infos[count].StoredSize, infos[count].Key
			}
			s.config.Repairer.RepairAll(ctx, listFingerprints(infos[:count]), s.self)
		}
	}
}

// computeExcessBytes returns the bytes by which a node with usage exceeds the tolerance.
func computeExcessBytes(usage blob.Usage, members []core.Member) int64 {
	var capacityBytes, freeBytes int64
	for _, member := range members {
		if member.AcceptsReplicas() {
			capacityBytes, freeBytes = capacityBytes+member.CapacityBytes, freeBytes+member.FreeBytes
		}
	}
	minFreeFraction := float64(freeBytes)/float64(max(capacityBytes, 1)) - usageTolerance
	return int64(minFreeFraction*float64(usage.CapacityBytes)) - usage.FreeBytes - usage.GarbageBytes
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
