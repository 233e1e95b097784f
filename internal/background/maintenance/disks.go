package maintenance

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	repairRequestTimeout = 5 * time.Second
	// diskReportEpochs separates the reports of one disk. A move may finish on it just after the first.
	diskReportEpochs = 60
)

// watchOfflineDisks requests the repair of each blob on a disk that goes offline. It seldom repeats that, because
// the requests are durable, and a disk can have a million blobs.
func (s *Service) watchOfflineDisks(ctx context.Context) {
	blobs := s.config.Blobs
	var reports sync.WaitGroup
	defer reports.Wait()
	var running sync.Map // has the disk.ID of each report in progress
	nextReports := map[disk.ID]time.Time{}
	diskReturned, wasSuspended := blobs.WatchDiskReturns(), false
	for core.Sleep(ctx, core.ComputeTickDelay(time.Second)) {
		// A disk may have returned and failed again since the last tick. A forced recovery may lose requests.
		if isSuspended := s.config.IsReclaimSuspended(); core.IsClosed(diskReturned) || isSuspended != wasSuspended {
			diskReturned, wasSuspended = blobs.WatchDiskReturns(), isSuspended
			clear(nextReports)
		}
		for _, id := range blobs.ListOfflineDisks() {
			// A report is never interrupted, or one that an unavailable shard slows would never reach its end.
			if _, isRunning := running.Load(id); !isRunning && time.Now().After(nextReports[id]) {
				nextReports[id] = time.Now().Add(diskReportEpochs * s.epochs.Interval())
				running.Store(id, nil)
				reports.Go(func() {
					defer running.Delete(id)
					s.retryAuditStep(ctx, func(ctx context.Context) error { return s.reportOfflineDisk(ctx, id) })
				})
			}
		}
	}
}

// reportOfflineDisk first passes over all blobs, so that an unavailable shard does not hold up the others,
// and then repeats only the batches that have failed.
func (s *Service) reportOfflineDisk(ctx context.Context, id disk.ID) error {
	var failedBatches [][]core.Fingerprint
	listBlobs := func(after blob.Key, limit int) ([]blob.Info, error) {
		return s.config.Blobs.ScanDisk(id, after, limit)
	}
	requestRepairs := func(batch []core.Fingerprint) bool {
		ctx, cancel := context.WithTimeout(ctx, repairRequestTimeout)
		defer cancel()
		return s.index.RequestRepairs(ctx, batch) == nil
	}
	err := VisitBlobs(listBlobs, func(infos []blob.Info) error {
		if batch := listFingerprints(infos); !requestRepairs(batch) {
			failedBatches = append(failedBatches, batch)
		}
		return ctx.Err()
	})
	for len(failedBatches) > 0 && core.Sleep(ctx, retryInterval) {
		failedBatches = slices.DeleteFunc(failedBatches, requestRepairs)
	}
	return err
}

// reportOfflineBlobs covers the blobs that an entry has come to list only after reportOfflineDisk.
func (s *Service) reportOfflineBlobs(ctx context.Context, listed []blob.Info) error {
	offline := s.config.Blobs.ListOfflineDisks()
	isCovered := func(info blob.Info) bool { return !info.Pending || !slices.Contains(offline, info.Disk) }
	if late := slices.DeleteFunc(slices.Clone(listed), isCovered); len(late) > 0 {
		return s.index.RequestRepairs(ctx, listFingerprints(late))
	}
	return nil
}
