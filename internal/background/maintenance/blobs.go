package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	retryInterval = 2 * time.Second
	// watermarkTimeout keeps an unavailable shard from holding up the blobs that can be confirmed.
	watermarkTimeout = 5 * time.Second
)

var (
	errUnresolved = fmt.Errorf("%w: the index did not answer for some blobs", core.ErrUnavailable)
	errNotDue     = fmt.Errorf("%w: an unlisted blob is too recent to be fenced", core.ErrUnavailable)
	errSuspended  = fmt.Errorf("%w: reclamation is suspended", core.ErrUnavailable)
)

// VisitBlobs passes the blobs that list returns to visit, in batches, until visit fails.
func VisitBlobs(list func(after blob.Key, limit int) ([]blob.Info, error), visit func([]blob.Info) error) error {
	for after := (blob.Key{}); ; {
		infos, err := list(after, batchSize)
		if err != nil || len(infos) == 0 {
			return err
		}
		after = infos[len(infos)-1].Key
		if err := visit(infos); err != nil {
			return err
		}
	}
}

// ListBlobItems returns infos as items for index.BlobResolver.
func ListBlobItems(infos []blob.Info) []fence.Item {
	items := make([]fence.Item, len(infos))
	for position, info := range infos {
		items[position] = fence.Item{Key: index.EncodeKey(info.Key.Fingerprint), ID: info.Key.ID, Epoch: info.Epoch}
	}
	return items
}

// entryLookup is index.Client.LookupAll for the contents of some blobs.
type entryLookup func(context.Context, []blob.Info) []*index.Entry

func (s *Service) lookUpCurrentEntries(ctx context.Context, infos []blob.Info) []*index.Entry {
	return s.index.LookupAll(ctx, listFingerprints(infos))
}

// lookUpStaleEntries asks the leaders only about the blobs that no index replica of this node lists. An entry of any age
// may confirm a blob, since the command that unlists it also queues its deletion. A stale miss is checked again before a
// removal.
func (s *Service) lookUpStaleEntries(ctx context.Context, infos []blob.Info) []*index.Entry {
	entries := make([]*index.Entry, len(infos))
	var remaining []int
	for position, local := range s.index.LookupLocally(ctx, listFingerprints(infos)) {
		if slices.Contains(local.Entry.ListLocations(), core.Location{Node: s.self, Blob: infos[position].Key.ID}) {
			entries[position] = &local.Entry
		} else {
			remaining = append(remaining, position)
		}
	}
	fingerprints := batching.Map(remaining, func(position int) core.Fingerprint { return infos[position].Key.Fingerprint })
	for resultIndex, entry := range s.index.LookupAllStale(ctx, fingerprints) {
		entries[remaining[resultIndex]] = entry
	}
	return entries
}

// resolveBlobs confirms the blobs that an entry lists, and removes those that none can come to list.
func (s *Service) resolveBlobs(ctx context.Context, infos []blob.Info, lookUp entryLookup) error {
	inspected, misplaced := s.inspectBlobs(ctx, infos, lookUp)
	var confirmed []blob.Key
	listed := fence.Select(infos, inspected, fence.Present)
	if err := errors.Join(s.reportOfflineBlobs(ctx, listed), s.reportLateListings(ctx, listed)); err != nil {
		return err
	}
	for _, info := range listed {
		// A leader with another view of the zones may drop the repair, so a misplaced blob comes up again.
		switch {
		case !info.Pending:
		case slices.Contains(misplaced, info.Key.Fingerprint):
			s.placement.pendingFindingCount.Add(1)
			s.placement.hasPendingFindings.Store(true)
		default:
			confirmed = append(confirmed, info.Key)
		}
	}
	// A blob that was listed after its inspection stays pending, so that its placement is checked.
	unlisted, err := s.selectBelowWatermark(ctx, fence.Select(infos, inspected, fence.Absent))
	resolved := index.BlobResolver.Resolve(ctx, s.config.Router, ListBlobItems(unlisted))
	if slices.Contains(inspected, fence.Unknown) || slices.Contains(resolved, fence.Unknown) {
		err = errUnresolved
	}
	removed, replaceErr := s.replaceLastCopies(ctx, fence.Select(unlisted, resolved, fence.Absent))
	// This check follows the calls, because a forced recovery may have begun during them.
	if len(removed) > 0 && s.config.IsReclaimSuspended() {
		removed, err = nil, errSuspended
	}
	return errors.Join(err, replaceErr, s.config.Blobs.Confirm(confirmed), s.config.Blobs.Delete(removed))
}

// selectBelowWatermark returns those of the unlisted blobs that no link can bring to the index anymore.
// A pending blob that is not due yet comes up again. For any other it returns an error.
func (s *Service) selectBelowWatermark(ctx context.Context, unlisted []blob.Info) (selected []blob.Info, err error) {
	dueEpoch := s.config.Watermark.GetDueEpoch()
	var lastEpoch core.Epoch
	for _, info := range unlisted {
		// Every hedged or failed save leaves pending blobs. Any other unlisted blob is rare.
		mayRaiseEarly := !info.Pending || s.config.Watermark.IsCheapToRaise()
		if info.Epoch < dueEpoch || mayRaiseEarly && info.Epoch < s.getResolveEpoch() {
			selected, lastEpoch = append(selected, info), max(lastEpoch, info.Epoch)
		} else if !info.Pending {
			err = errNotDue
		}
	}
	if len(selected) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	if err := s.config.Watermark.WaitUntilAbove(ctx, lastEpoch); err != nil {
		return slices.DeleteFunc(selected, func(info blob.Info) bool { return !s.config.Watermark.IsAbove(info.Epoch) }), err
	}
	return selected, err
}

// watchBlobs resolves the pending blobs and reports the corrupt ones, once in each epoch.
func (s *Service) watchBlobs(ctx context.Context) {
	var resolvedEpoch core.Epoch
	var reportedCount, garbageBytes int64
	for lastTick := time.Now(); core.Sleep(ctx, core.ComputeTickDelay(min(s.epochs.Interval(), time.Second))); {
		if time.Since(lastTick) > minPauseEpochs*s.epochs.Interval() {
			s.resumedEpoch.Store(uint64(s.epochs.Now()))
		}
		lastTick = time.Now()
		usage, dueEpoch := s.config.Blobs.GetUsage(), s.getResolveEpoch()
		isNewEpoch := dueEpoch != resolvedEpoch
		if usage.CorruptCount > 0 && (isNewEpoch || usage.CorruptCount > reportedCount) {
			s.logFailure(ctx, "report corrupt blobs",
				VisitBlobs(s.config.Blobs.ListCorrupt, func(infos []blob.Info) error {
					return s.index.RequestRepairs(ctx, listFingerprints(infos))
				}))
		}
		if usage.PendingCount == 0 {
			s.resolution.setFailing(false)
			s.placement.hasPendingFindings.Store(false)
		} else if isNewEpoch {
			err := s.resolvePendingBlobs(ctx, dueEpoch)
			s.resolution.setFailing(err != nil)
			// The collector keeps the target, and the next pass finds the result. Only a lasting lag is a failure.
			if !isOnlyLagging(err) || s.resolution.hasExceeded(cleanupTimeout) {
				s.logFailure(ctx, "resolve pending blobs", err)
			}
			if s.placement.pendingFindingCount.Swap(0) == 0 && err == nil {
				s.placement.hasPendingFindings.Store(false)
			}
		}
		s.erasure.setFailing(usage.GarbageBytes >= max(garbageBytes, 1))
		resolvedEpoch, reportedCount, garbageBytes = dueEpoch, usage.CorruptCount, usage.GarbageBytes
	}
}

// isOnlyLagging reports whether all errors that errors.Join has combined in err are watermark.ErrLagging.
func isOnlyLagging(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return !slices.ContainsFunc(joined.Unwrap(), func(part error) bool { return !isOnlyLagging(part) })
	}
	return errors.Is(err, watermark.ErrLagging)
}

// resolvePendingBlobs continues past an unavailable shard, so that it does not hold up the others.
func (s *Service) resolvePendingBlobs(ctx context.Context, dueEpoch core.Epoch) error {
	// An adopted blob that was misplaced stays pending, and no epoch makes it due. Here it can only be confirmed.
	includesAdopted := s.placement.hasPendingFindings.Load()
	isDeferred := func(info blob.Info) bool {
		if info.Epoch == blob.UnknownEpoch {
			return !includesAdopted
		}
		return info.Epoch >= dueEpoch
	}
	var lastErr error
	listErr := VisitBlobs(s.config.Blobs.ListPending, func(infos []blob.Info) error {
		due, lookUp := slices.DeleteFunc(infos, isDeferred), s.lookUpStaleEntries
		// A blob from before the start may be of an old disk, and its deletion may have preceded the rollback.
		if slices.ContainsFunc(due, func(info blob.Info) bool { return uint64(info.Epoch) <= s.resumedEpoch.Load() }) {
			lookUp = s.lookUpCurrentEntries
		}
		if err := s.resolveBlobs(ctx, due, lookUp); err != nil {
			lastErr = err
		}
		return ctx.Err()
	})
	return errors.Join(listErr, lastErr)
}

func listFingerprints(infos []blob.Info) []core.Fingerprint {
	fingerprints := make([]core.Fingerprint, len(infos))
	for position, info := range infos {
		fingerprints[position] = info.Key.Fingerprint
	}
	return fingerprints
}
