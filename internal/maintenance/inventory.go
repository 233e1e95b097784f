package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/blob"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/index"
)

const lateCommitDelay = 3 * time.Minute

// auditInventory compares the local blobs with the index's list for this node, in both directions,
// after every start and then at intervals. An old disk differs in both.
func (s *Service) auditInventory(ctx context.Context) {
	for isDue := true; isDue; isDue = s.waitForAudit(ctx) {
		s.retryComparison(ctx, s.reportMissingBlobs)
		s.retryComparison(ctx, s.removeUnlistedBlobs)
	}
}

// auditLateCommits finds the blobs that an old disk lacks although they were sealed before this
// start, and that a delayed command listed only after the first audit.
func (s *Service) auditLateCommits(ctx context.Context) {
	if core.Sleep(ctx, lateCommitDelay) {
		s.retryComparison(ctx, s.reportMissingBlobs)
	}
}

func (s *Service) retryComparison(ctx context.Context, compare func(context.Context) error) {
	for err := compare(ctx); err != nil && core.Sleep(ctx, retryInterval); err = compare(ctx) {
		s.config.Logger.Debug("inventory audit failed", "error", err)
	}
}

func (s *Service) reportMissingBlobs(ctx context.Context) error {
	for records, err := range s.index.ListNodeBlobs(ctx, s.self) {
		if err != nil {
			return err
		}
		var missing []core.Fingerprint
		for _, record := range records {
			if key := (blob.Key{Fingerprint: index.DecodeKey(record.Key), ID: record.ID}); s.config.Blobs.CheckPresence(key) != nil {
				missing = append(missing, key.Fingerprint)
			}
		}
		if len(missing) > 0 {
			s.config.Logger.Warn("listed blobs are missing from the disk", "blob_count", len(missing))
		}
		if err := s.index.RequestRepairs(ctx, missing); err != nil {
			return err
		}
		core.Sleep(ctx, auditPause)
	}
	return nil
}

func (s *Service) removeUnlistedBlobs(ctx context.Context) error {
	return VisitBlobs(s.config.Blobs.Scan, func(infos []blob.Info) error {
		core.Sleep(ctx, auditPause)
		return s.resolveBlobs(ctx, slices.DeleteFunc(infos, func(info blob.Info) bool { return info.Pending }))
	})
}
