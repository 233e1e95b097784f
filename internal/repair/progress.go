package repair

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Progress counts the repairs that one node directs.
type Progress struct {
	// QueuedCount is the number of entries in the current passes that are not yet repaired.
	QueuedCount atomic.Int64
	// The other fields are totals since the node started.
	CopiedBytes atomic.Int64
	// SourcelessCount counts the attempts that found every replica missing or corrupt, and
	// FailureCount those that failed for another reason.
	SourcelessCount atomic.Int64
	FailureCount    atomic.Int64
}

func (p *Progress) countFailure(err error) {
	if errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrCorrupt) {
		p.SourcelessCount.Add(1)
	} else {
		p.FailureCount.Add(1)
	}
}

func countUnfinished(isDone []bool) (count int64) {
	for _, isRepaired := range isDone {
		if !isRepaired {
			count++
		}
	}
	return count
}

// waitForRetry sleeps between two passes, and counts the unfinished repairs as queued meanwhile.
func (r *Repairer) waitForRetry(ctx context.Context, isDone []bool) {
	failedCount := countUnfinished(isDone)
	r.Progress.QueuedCount.Add(failedCount)
	defer r.Progress.QueuedCount.Add(-failedCount)
	core.Sleep(ctx, retryInterval)
}
