package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// cleanupTimeout is for how long a cleanup fails before the status reports it.
	cleanupTimeout = time.Minute
	// erasureTimeout is the same for garbage that does not shrink, which a mass delete can cause too.
	erasureTimeout = 10 * time.Minute
)

// failureTimer measures for how long something has failed without a success. It is safe for concurrent use.
type failureTimer struct{ since atomic.Pointer[time.Time] }

func (t *failureTimer) setFailing(isFailing bool) {
	if isFailing {
		t.since.CompareAndSwap(nil, new(time.Now()))
	} else {
		t.since.Store(nil)
	}
}

func (t *failureTimer) hasExceeded(timeout time.Duration) bool {
	since := t.since.Load()
	return since != nil && time.Since(*since) > timeout
}

// HasFailingCleanup reports whether this node has stray files, or keeps failing to resolve its pending
// blobs, to erase deleted ones, or to delete blobs on a node that is alive.
func (s *Service) HasFailingCleanup() bool {
	return s.hasStrayFiles.Load() ||
		s.resolution.hasExceeded(cleanupTimeout) && !s.config.IsReclaimSuspended() ||
		s.erasure.hasExceeded(erasureTimeout) ||
		s.failingNodes.hasFailureOlderThan(cleanupTimeout)
}

// auditStrayFiles looks for files that the blob store did not write, and therefore never removes. It
// repeats the search sooner while there are any.
func (s *Service) auditStrayFiles(ctx context.Context) {
	for range s.ScheduleAudits(ctx) {
		for isDue := true; isDue; {
			start := time.Now()
			report, err := s.config.Blobs.Audit(ctx, false)
			s.logFailure(ctx, "audit the blob files", err)
			s.hasStrayFiles.Store(err == nil && report.OrphanedFiles > 0)
			isDue = s.hasStrayFiles.Load() && core.Sleep(ctx, max(cleanupTimeout, measurementSpacing*time.Since(start)))
		}
	}
}
