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
	// DegradedShardCount is the number of led shards with content that lists a dead or removed node.
	DegradedShardCount atomic.Int64
	// The other fields are totals since the node started.
	CopiedBytes atomic.Int64
	// SourcelessCount counts the attempts that found every replica missing or corrupt, and
	// FailureCount those that failed for another reason.
	SourcelessCount atomic.Int64
	FailureCount    atomic.Int64
}

// trackShard returns the function with which one task sets its share of DegradedShardCount.
func (p *Progress) trackShard() (setDegraded func(bool)) {
	var wasDegraded bool
	return func(isDegraded bool) {
		if isDegraded && !wasDegraded {
			p.DegradedShardCount.Add(1)
		} else if wasDegraded && !isDegraded {
			p.DegradedShardCount.Add(-1)
		}
		wasDegraded = isDegraded
	}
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
