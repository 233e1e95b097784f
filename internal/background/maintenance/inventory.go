package maintenance

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// fenceDelayEpochs lets the cluster pass the epochs of the blobs that this node sealed before its
// start, even if its clock was ahead then. See journal/late-commits.md.
const fenceDelayEpochs = 18

// auditInventory compares the local blobs with the index's list for this node, in both directions,
// after every start and then at intervals. An old disk differs in both.
func (s *Service) auditInventory(ctx context.Context) {
	for isDue := true; isDue; {
		version := s.config.GetSuspensionVersion()
		s.retryAuditStep(ctx, s.reportMissingBlobs)
		s.retryAuditStep(ctx, s.removeUnlistedBlobs)
		isDue = s.waitForAuditAfter(ctx, version)
	}
}

// auditLateCommits finds the blobs that an old disk lacks although they were sealed before this
// start, and that a delayed command listed only after the first audit. It fences such commands
// first, so each has either applied before this audit or never applies.
// It repeats whenever one of the node's disks returns, because that may be old too.
func (s *Service) auditLateCommits(ctx context.Context) {
	fenceDelay := fenceDelayEpochs * s.epochs.Interval()
	fenceTimer := time.NewTimer(fenceDelay)
	defer fenceTimer.Stop()
	for diskReturned := s.config.Blobs.WatchDiskReturns(); ctx.Err() == nil; {
		select {
		case <-fenceTimer.C:
			s.retryAuditStep(ctx, s.fenceLateCommits)
			s.retryAuditStep(ctx, s.reportMissingBlobs)
			s.retryAuditStep(ctx, func(ctx context.Context) error { return s.resolveAdoptedBlobs(ctx, diskReturned) })
		case <-diskReturned:
			diskReturned = s.config.Blobs.WatchDiskReturns()
			fenceTimer.Reset(fenceDelay)
			core.Notify(s.foundMissingBlobs)
		case <-ctx.Done():
		}
	}
}

// fenceLateCommits chooses the epoch before a random delay. Of the nodes that have started together, the
// first then raises the floors for the others.
func (s *Service) fenceLateCommits(ctx context.Context) error {
	epoch := s.getEpochBefore(pendingEpochCount + 1)
	shardCount := s.config.Router.Map().EstimateCount(shard.Index)
	core.Sleep(ctx, time.Duration(shardCount)*rand.N(auditPause))
	return s.index.FenceShards(ctx, s.config.Watermark, epoch, auditPause)
}

func (s *Service) retryAuditStep(ctx context.Context, step func(context.Context) error) {
	for err := step(ctx); err != nil && core.Sleep(ctx, retryInterval); err = step(ctx) {
		s.config.Logger.Debug("inventory audit failed", "error", err)
	}
}

// MayLackBlobs reports whether an entry may list a blob that this node lacks. That holds from a restart
// until the first audit, because an old disk looks like any other, and then until its findings are repaired.
func (s *Service) MayLackBlobs() bool { return s.mayLackBlobs.Load() }

// watchMissingBlobs repeats an audit for as long as it finds missing blobs.
func (s *Service) watchMissingBlobs(ctx context.Context) {
	for {
		select {
		case <-s.foundMissingBlobs:
		case <-ctx.Done():
			return
		}
		if core.Sleep(ctx, retryInterval) {
			s.retryAuditStep(ctx, s.reportMissingBlobs)
		}
	}
}

func (s *Service) reportMissingBlobs(ctx context.Context) error {
	if err := s.config.Blobs.WaitForAdoption(ctx); err != nil {
		return err
	}
	hasFindings := false
	for records, err := range s.index.ListNodeBlobs(ctx, s.self) {
		if err != nil {
			return err
		}
		var missing []core.Fingerprint
		for _, record := range records {
			key := blob.Key{Fingerprint: index.DecodeKey(record.Key), ID: record.ID}
			// watchOfflineDisks reports the blobs of an offline disk.
			if err := s.config.Blobs.CheckPresence(key); err != nil && !errors.Is(err, disk.ErrOffline) {
				missing = append(missing, key.Fingerprint)
			}
		}
		if len(missing) > 0 {
			hasFindings = true
			s.mayLackBlobs.Store(true)
			s.config.Logger.Warn("listed blobs are missing from the disk", "blob_count", len(missing))
		}
		if err := s.index.RequestRepairs(ctx, missing); err != nil {
			return err
		}
		core.Sleep(ctx, auditPause)
	}
	s.mayLackBlobs.Store(hasFindings)
	if hasFindings {
		core.Notify(s.foundMissingBlobs)
	}
	return nil
}

func (s *Service) removeUnlistedBlobs(ctx context.Context) error {
	return VisitBlobs(s.config.Blobs.Scan, func(infos []blob.Info) error {
		core.Sleep(ctx, auditPause)
		return s.resolveBlobs(ctx, slices.DeleteFunc(infos, func(info blob.Info) bool { return info.Pending }))
	})
}
