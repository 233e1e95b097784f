package maintenance

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// fenceDelayEpochs lets the cluster pass the epochs of the blobs that this node sealed before its
	// start, even if its clock was ahead then. See journal/late-commits.md.
	fenceDelayEpochs = 18
	// inventoryPageSize is the number of blobs in one comparison with the index.
	inventoryPageSize = 16 << 10
	// maxUrgentComparisons run at a time while the node may lack blobs, and otherwise one.
	maxUrgentComparisons = 4
	// maxRepeatDelay bounds the pause between two audits that find missing blobs. It is otherwise as long as one.
	maxRepeatDelay = 30 * time.Second
)

// auditInventory compares the local blobs with the index's list for this node, in both directions,
// after every start and then at intervals. An old disk differs in both.
func (s *Service) auditInventory(ctx context.Context) {
	for isDue := true; isDue; {
		version := s.config.GetSuspensionVersion()
		s.retryAuditStep(ctx, s.reportMissingBlobs)
		// The removal has its own pass, because it waits for the watermark and must not delay the report.
		if s.mayHaveUnlistedBlobs.Swap(false) {
			s.retryAuditStep(ctx, s.removeUnlistedBlobs)
		}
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
	for delay := retryInterval; ; {
		select {
		case <-s.foundMissingBlobs:
		case <-ctx.Done():
			return
		}
		if core.Sleep(ctx, delay) {
			start := time.Now()
			s.retryAuditStep(ctx, s.reportMissingBlobs)
			delay = min(max(retryInterval, time.Since(start)), maxRepeatDelay)
		}
	}
}

// reportMissingBlobs requests the repair of the listed blobs that have no row in the catalog. Those that have
// a row and no bytes become corrupt, which watchBlobs reports.
func (s *Service) reportMissingBlobs(ctx context.Context) error {
	if _, err := s.config.Blobs.Audit(ctx, false); err != nil {
		return err
	}
	var hasFindings atomic.Bool
	reportAbsent := func(absent []blob.Key) error {
		missing := s.selectMissingBlobs(absent)
		if len(missing) > 0 {
			hasFindings.Store(true)
			s.mayLackBlobs.Store(true)
			s.config.Logger.Warn("listed blobs are missing from the disk", "blob_count", len(missing))
		}
		for batch := range slices.Chunk(missing, batchSize) {
			if err := s.index.RequestRepairs(ctx, batch); err != nil {
				return err
			}
			core.Sleep(ctx, auditPause)
		}
		return nil
	}
	err := s.compareInventory(ctx, reportAbsent, func([]blob.Info) error {
		s.mayHaveUnlistedBlobs.Store(true)
		return nil
	})
	if err != nil {
		return err
	}
	s.mayLackBlobs.Store(hasFindings.Load())
	if hasFindings.Load() {
		core.Notify(s.foundMissingBlobs)
	}
	return nil
}

// selectMissingBlobs omits the blobs that were sealed after the scan of the catalog, and those of an offline disk,
// which watchOfflineDisks reports.
func (s *Service) selectMissingBlobs(absent []blob.Key) (missing []core.Fingerprint) {
	for _, key := range absent {
		if err := s.config.Blobs.CheckPresence(key); err != nil && !errors.Is(err, disk.ErrOffline) {
			missing = append(missing, key.Fingerprint)
		}
	}
	return missing
}

// removeUnlistedBlobs leaves the decision to resolveBlobs. A difference in the sums only selects the candidates.
func (s *Service) removeUnlistedBlobs(ctx context.Context) error {
	ignoreAbsent := func([]blob.Key) error { return nil }
	return s.compareInventory(ctx, ignoreAbsent, func(candidates []blob.Info) error {
		core.Sleep(ctx, auditPause)
		return s.resolveBlobs(ctx, candidates)
	})
}

// compareInventory passes over the catalog once. It calls visitAbsent for the listed blobs that the pass has not
// seen, and visitUnlisted for the confirmed ones that were not listed. Both may be called concurrently.
func (s *Service) compareInventory(
	ctx context.Context, visitAbsent func([]blob.Key) error, visitUnlisted func([]blob.Info) error,
) error {
	comparisons, ctx := errgroup.WithContext(ctx)
	comparisons.SetLimit(1)
	if s.MayLackBlobs() {
		comparisons.SetLimit(maxUrgentComparisons)
	}
	comparePage := func(page *index.BlobPage) error {
		unlisted, err := s.index.CompareBlobs(ctx, s.self, page, auditPause, visitAbsent)
		confirmed := slices.DeleteFunc(unlisted, func(info blob.Info) bool { return info.Pending })
		for batch := range slices.Chunk(confirmed, batchSize) {
			if err := visitUnlisted(batch); err != nil {
				return err
			}
		}
		return err
	}
	for after := (blob.Key{}); ; {
		infos, err := s.config.Blobs.Scan(after, inventoryPageSize)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(comparisons.Wait(), err)
		}
		page := &index.BlobPage{After: after, Blobs: infos, IsLast: len(infos) < inventoryPageSize}
		comparisons.Go(func() error { return comparePage(page) })
		if page.IsLast {
			return comparisons.Wait()
		}
		after = infos[len(infos)-1].Key
	}
}
