package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// readBatchInterval is how long a read waits for others to share its log write.
	readBatchInterval = time.Second
	readBatchSize     = 1024
	maxQueuedReads    = 32 << 10
	// minDeferredLifetime is the remaining lifetime that a file needs to outlast readBatchInterval and a failover.
	minDeferredLifetime = 5 * time.Second
	recordReadTimeout   = 2 * time.Second
	flushRetryDelay     = 50 * time.Millisecond
)

type keepLastReadKey struct{}

// KeepLastRead returns a context under which RecordRead does nothing.
func KeepLastRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepLastReadKey{}, true)
}

// RecordRead extends the life of file, if its retention rule counts reads. Stat and Get call it for a user's
// path. It returns core.ErrNotFound if the file was deleted first, and core.ErrUnavailable if the record has failed.
//
// Most reads need no record, and most records are written later, in batches. A file in the second half of its
// life is recorded before the read is answered. Neither a crash of this node nor a race with retention can
// therefore delete a file soon after a client has seen it.
func (v *Volume) RecordRead(ctx context.Context, file core.File) error {
	if v.deferRead(ctx, &file) {
		return nil
	}
	return v.sendReads(ctx, []core.Path{file.Path})[0]
}

// deferRead returns false if the read of file must be recorded before it is answered.
func (v *Volume) deferRead(ctx context.Context, file *core.File) bool {
	rule := v.config.ListPolicies().FindRetention(file.Path)
	if rule == nil || !rule.IsSinceRead || ctx.Value(keepLastReadKey{}) != nil {
		return true
	}
	age := v.EstimateMaxAge(file.GetLastUse())
	if age < rule.GetReadResolution() {
		return true
	}
	return age < min(rule.MaxAge/2, rule.MaxAge-minDeferredLifetime) && v.queueRead(file.Path)
}

// EstimateMaxAge returns at least the time since storedTime, which is from a link that the caller has just read. It uses
// the clocks of the namespace's voters, because the local one may be wrong. A future storedTime counts as past.
func (v *Volume) EstimateMaxAge(storedTime core.Timestamp) time.Duration {
	_, latest := v.config.Router.EstimateTime()
	return latest.Time().Sub(storedTime.Time()).Abs()
}

// queueRead returns false if the queue is full.
func (v *Volume) queueRead(path core.Path) bool {
	select {
	case v.queuedReads <- path:
		return true
	default:
		return false
	}
}

// sendReads returns core.ErrNotFound for each absent path. After any other failure it queues the path again, and
// returns core.ErrUnavailable.
func (v *Volume) sendReads(ctx context.Context, paths []core.Path) []error {
	ctx, cancel := context.WithTimeout(ctx, recordReadTimeout)
	defer cancel()
	errs := v.namespace.RecordReads(ctx, paths)
	for index, err := range errs {
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			v.queueRead(paths[index])
			errs[index] = fmt.Errorf("%w: record the read of %q for retention: %s",
				core.ErrUnavailable, paths[index].GetDisplayName(), err.Error())
		}
	}
	return errs
}

// SendQueuedReads writes the records that RecordRead has deferred, until ctx ends.
func (v *Volume) SendQueuedReads(ctx context.Context) {
	for {
		var paths []core.Path
		var flushResult chan bool
		select {
		case first := <-v.queuedReads:
			paths = append(paths, first)
			select {
			case <-time.After(readBatchInterval):
			case flushResult = <-v.readFlushes:
			case <-ctx.Done():
				return
			}
		case flushResult = <-v.readFlushes:
		case <-ctx.Done():
			return
		}
		for range len(v.queuedReads) {
			paths = append(paths, <-v.queuedReads)
		}
		slices.Sort(paths)
		for batch := range slices.Chunk(slices.Compact(paths), readBatchSize) {
			v.sendReads(ctx, batch) // a deleted file needs no record
		}
		if flushResult != nil {
			flushResult <- len(v.queuedReads) == 0
		}
	}
}

// FlushReads returns once SendQueuedReads has written all deferred records, or after minDeferredLifetime.
func (v *Volume) FlushReads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, minDeferredLifetime)
	defer cancel()
	for result := make(chan bool, 1); ; {
		select {
		case v.readFlushes <- result:
		case <-ctx.Done():
			return
		}
		select {
		case isEmpty := <-result:
			if isEmpty || !core.Sleep(ctx, flushRetryDelay) {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
