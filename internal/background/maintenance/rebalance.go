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
	// freeReserve visits an eighth of the default reserve at a time: this share of the data directory, up to a limit.
	reserveStepDivisor, maxReserveStepBytes = 64, 256 << 20
)

// rebalanceBlobs moves blobs away while this node is much fuller than the cluster, or lacks the space
// to drain a disk or for its metadata.
func (s *Service) rebalanceBlobs(ctx context.Context) {
	var reserveCursor blob.Key
	for core.Sleep(ctx, rebalanceInterval) {
		for _, id := range s.config.Blobs.ListDrainingDisks() {
			s.logFailure(ctx, "evacuate a draining disk", s.evacuateDisk(ctx, id))
			s.config.Blobs.AllowDrainToData(id) // No other host has taken the remaining blobs.
		}
		if s.config.Blobs.DescribeSpace().IsReserveLow {
			s.logFailure(ctx, "free the reserve", s.freeReserve(ctx, &reserveCursor))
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
			infos = takeBlobs(infos, &excessBytes)
			after = infos[len(infos)-1].Key
			s.config.Repairer.RebalanceAll(ctx, listFingerprints(infos), s.self)
		}
	}
}

// freeReserve moves some of the data directory's blobs after cursor to any hosts with space. Saves continue while the
// other voters have space, so the metadata of this node may keep growing.
func (s *Service) freeReserve(ctx context.Context, cursor *blob.Key) error {
	capacityBytes, _ := s.config.Blobs.GetDataSpace()
	for remainingBytes := min(capacityBytes/reserveStepDivisor, maxReserveStepBytes); remainingBytes > 0; {
		infos, err := s.config.Blobs.ScanDisk(0, *cursor, batchSize)
		if len(infos) == 0 || ctx.Err() != nil {
			*cursor = blob.Key{}
			return err
		}
		infos = takeBlobs(infos, &remainingBytes)
		*cursor = infos[len(infos)-1].Key
		s.config.Repairer.RepairAll(ctx, listFingerprints(infos), s.self)
	}
	return nil
}

// takeBlobs returns the shortest prefix of infos that covers remainingBytes, and subtracts its size from that.
func takeBlobs(infos []blob.Info, remainingBytes *int64) []blob.Info {
	count := 0
	for ; count < len(infos) && *remainingBytes > 0; count++ {
		*remainingBytes -= infos[count].StoredSize
	}
	return infos[:count]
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
