package repair

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/streak"
)

// reportThreshold keeps a single attempt that lost a race with a delete or a failover out of the status.
var reportThreshold = streak.Threshold{MinCount: 3, MinDuration: 20 * time.Second, MaxGap: time.Minute}

// Progress counts the repairs that one node directs.
type Progress struct {
	// QueuedCount is the number of entries in the current passes that are not yet repaired.
	QueuedCount atomic.Int64
	// DeferredCount is the number of entries whose repair waits for the return of a dead node.
	DeferredCount atomic.Int64
	// DegradedShardCount is the number of led shards with content that lists a dead or removed node.
	DegradedShardCount atomic.Int64
	// The other fields are totals since the node started.
	CopiedBytes atomic.Int64
	// SourcelessCount counts the attempts that found every replica missing or corrupt, and
	// FailureCount those that failed for another reason.
	SourcelessCount atomic.Int64
	FailureCount    atomic.Int64

	sourcelessStreak, failureStreak streak.Streak
	// requested has the core.Fingerprint of each requested repair that QueuedCount includes.
	requested sync.Map
	// lost maps the core.Fingerprint of each requested repair whose last attempt found no source to its *requestWorker.
	lost sync.Map
}

func (p *Progress) addRequest(fingerprint core.Fingerprint) {
	p.QueuedCount.Add(1)
	p.requested.Store(fingerprint, nil)
}

func (p *Progress) removeRequest(fingerprint core.Fingerprint) {
	p.requested.Delete(fingerprint)
	p.QueuedCount.Add(-1)
}

// countUnrequested sets queued to the number of candidates in batches that no request counts, and reports which those are.
func (p *Progress) countUnrequested(batches []batch, queued *contribution) (isCounted []bool) {
	count := 0
	for _, current := range batches {
		for _, content := range current.candidates {
			_, isRequested := p.requested.Load(content.fingerprint)
			if isCounted = append(isCounted, !isRequested); !isRequested {
				count++
			}
		}
	}
	queued.setValue(count)
	return isCounted
}

// HasLostContent reports whether queued repairs keep finding too many blobs missing or corrupt.
func (r *Repairer) HasLostContent() bool {
	return r.Progress.sourcelessStreak.IsPersistent(reportThreshold) && r.Progress.QueuedCount.Load() > 0
}

// YieldLostContents yields the contents of the shards that this node leads whose requested repair has found no source.
func (r *Repairer) YieldLostContents(yield func(core.Fingerprint) bool) {
	r.Progress.lost.Range(func(fingerprint, _ any) bool { return yield(fingerprint.(core.Fingerprint)) })
}

func isSourceless(err error) bool {
	return errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrCorrupt)
}

// HasFailingRepairs reports whether queued repairs or conversions keep failing for another reason.
func (r *Repairer) HasFailingRepairs() bool {
	// While saves arrive, some conversion is always queued.
	hasFailedConversion := r.conversionFailures.isUnresolved() && r.GetHealth().QueuedCount > 0
	return r.Progress.failureStreak.IsPersistent(reportThreshold) &&
		(r.Progress.QueuedCount.Load() > 0 || hasFailedConversion)
}

func (p *Progress) countFailure(err error) {
	if isSourceless(err) {
		p.SourcelessCount.Add(1)
		p.sourcelessStreak.RecordFailure(reportThreshold)
	} else {
		p.FailureCount.Add(1)
		p.failureStreak.RecordFailure(reportThreshold)
	}
}

// contribution is one task's part of a total in Progress. The task sets it to zero when it ends.
type contribution struct {
	total *atomic.Int64
	value atomic.Int64
}

func (c *contribution) setValue(value int) { c.total.Add(int64(value) - c.value.Swap(int64(value))) }

func (c *contribution) decrementValue() {
	c.value.Add(-1)
	c.total.Add(-1)
}
