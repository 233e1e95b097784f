package maintenance

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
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
	// A node that is out of contact for fenceDelayEpochs either counts lateListingEpochs, or pauses for minPauseEpochs.
	lateListingEpochs, minPauseEpochs = 6, 2
	// maxRepeatDelay bounds the pause between two audits that find missing blobs. It is otherwise as long as one.
	maxRepeatDelay = 30 * time.Second
)

// auditInventory compares the local blobs with the index's list for this node, in both directions,
// after every start and then at intervals. An old disk differs in both.
func (s *Service) auditInventory(ctx context.Context) {
	audit := func(isScrub bool) {
		if isScrub || !s.config.Blobs.HasKeySums() {
			s.retryAuditStep(ctx, s.config.Blobs.RecomputeKeySums)
			s.auditedRowCount.Add(s.config.Blobs.GetUsage().BlobCount)
		}
		s.auditMissingBlobs(ctx, isScrub)
		// The removal has its own pass, because it waits for the watermark and must not delay the report.
		if s.mayHaveUnlistedBlobs.Swap(false) {
			s.retryAuditStep(ctx, s.removeUnlistedBlobs)
		}
	}
	schedule := s.ScheduleAudits(ctx) // notices a forced recovery during the first audit
	audit(false)
	for isScrub := range schedule {
		audit(isScrub)
	}
}

// CountAuditedRows returns the number of rows that the comparisons of this node's blobs with the index have read.
func (s *Service) CountAuditedRows() int64 { return s.auditedRowCount.Load() }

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
			s.auditMissingBlobs(ctx, false)
			s.retryAuditStep(ctx, func(ctx context.Context) error { return s.resolveAdoptedBlobs(ctx, diskReturned) })
		case <-diskReturned:
			diskReturned = s.config.Blobs.WatchDiskReturns()
			fenceTimer.Reset(fenceDelay)
			core.Notify(s.foundMissingBlobs)
		case <-ctx.Done():
		}
	}
}

// reportLateListings probes the entries that may have listed a pending blob long after its seal, and requests the repair
// of those that lack one. The other host of that save may have been restored, and its fence misses an epoch far ahead.
func (s *Service) reportLateListings(ctx context.Context, listed []blob.Info) error {
	lastLateEpoch := max(s.getEpochBefore(lateListingEpochs), core.Epoch(s.resumedEpoch.Load()))
	isTimely := func(info blob.Info) bool { return !info.Pending || info.Epoch > lastLateEpoch }
	late := listFingerprints(slices.DeleteFunc(slices.Clone(listed), isTimely))
	if len(late) == 0 {
		return nil
	}
	var contents []core.Content
	var incomplete []core.Fingerprint
	for position, entry := range s.index.LookupAll(ctx, late) {
		if entry == nil {
			incomplete = append(incomplete, late[position])
		} else {
			contents = append(contents, entry.ToContent(late[position]))
		}
	}
	probeCtx, cancel := context.WithTimeout(ctx, repair.ProbeTimeout)
	defer cancel()
	for _, results := range s.config.Content.ProbeAll(probeCtx, contents, math.MaxInt) {
		for _, probed := range results {
			if len(probed.SelectLocations(core.Present)) < len(probed.Presence) {
				incomplete = append(incomplete, probed.Fingerprint)
			}
		}
	}
	return s.index.RequestRepairs(ctx, incomplete)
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
			s.auditMissingBlobs(ctx, false)
			delay = min(max(retryInterval, time.Since(start)), maxRepeatDelay)
		}
	}
}

func (s *Service) auditMissingBlobs(ctx context.Context, isScrub bool) {
	s.retryAuditStep(ctx, func(ctx context.Context) error { return s.reportMissingBlobs(ctx, isScrub) })
}

// reportMissingBlobs requests the repair of the listed blobs that have no row in the catalog. Those that have
// a row and no bytes become corrupt, which watchBlobs reports.
func (s *Service) reportMissingBlobs(ctx context.Context, isScrub bool) error {
	if _, err := s.config.Blobs.Audit(ctx, false); err != nil {
		return err
	}
	hasFindings := false
	err := s.compareInventory(ctx, isScrub, func(absent []blob.Key, unlisted []blob.Info) error {
		if len(unlisted) > 0 {
			s.mayHaveUnlistedBlobs.Store(true)
		}
		missing := s.selectMissingBlobs(absent)
		if len(missing) > 0 {
			hasFindings = true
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
	})
	if err != nil {
		return err
	}
	s.mayLackBlobs.Store(hasFindings)
	if hasFindings {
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
	var lastErr error // A last copy that cannot be replaced must not hold up the later blobs.
	compareErr := s.compareInventory(ctx, false, func(_ []blob.Key, unlisted []blob.Info) error {
		for candidates := range slices.Chunk(unlisted, batchSize) {
			if !core.Sleep(ctx, auditPause) {
				return ctx.Err()
			}
			if err := s.resolveBlobs(ctx, candidates, s.lookUpCurrentEntries); errors.Is(err, errSuspended) {
				return err
			} else if err != nil {
				lastErr = err
			}
		}
		return nil
	})
	return errors.Join(compareErr, lastErr)
}

// compareInventory is index.Inventory.Compare without the pending blobs, which watchBlobs resolves.
func (s *Service) compareInventory(ctx context.Context, isScrub bool, visit func([]blob.Key, []blob.Info) error) error {
	start, inventory := time.Now(), index.Inventory{
		Router: s.config.Router, Node: s.self, Catalog: s.config.Blobs, IsScrub: isScrub, Pause: auditPause,
	}
	err := inventory.Compare(ctx, func(absent []blob.Key, unlisted []blob.Info) error {
		return visit(absent, slices.DeleteFunc(unlisted, func(info blob.Info) bool { return info.Pending }))
	})
	if s.auditedRowCount.Add(inventory.RowCount); err == nil {
		s.config.Logger.Info("compared the blobs with the index",
			"row_count", inventory.RowCount, "is_scrub", isScrub, "duration", time.Since(start))
	}
	return err
}
