package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

type keepLastReadKey struct{}

// KeepLastRead returns a context under which RecordRead does nothing.
func KeepLastRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepLastReadKey{}, true)
}

// RecordRead extends the life of file, if its retention rule counts reads. Stat and Get call it for a user's
// path. It returns core.ErrNotFound if the file was deleted first, and core.ErrUnavailable if the record has failed.
//
// The record is written before the read is answered, so neither a fault of this node nor a race with retention loses it.
func (v *Volume) RecordRead(ctx context.Context, file core.File) error {
	if !v.needsReadRecord(ctx, &file) {
		return nil
	}
	return v.sendReads(ctx, []core.Path{file.Path})[0]
}

// needsReadRecord reports whether the rule of file counts reads, and its last use is older than their resolution.
func (v *Volume) needsReadRecord(ctx context.Context, file *core.File) bool {
	rule := v.config.ListPolicies().FindRetention(file.Path)
	return rule != nil && rule.IsSinceRead && ctx.Value(keepLastReadKey{}) == nil &&
		v.EstimateMaxAge(file.GetLastUse()) >= rule.GetReadResolution()
}

// EstimateMaxAge returns at least the time since storedTime, which is from a link that the caller has just read. It uses
// the clocks of the namespace's voters, because the local one may be wrong. A future storedTime counts as past.
func (v *Volume) EstimateMaxAge(storedTime core.Timestamp) time.Duration {
	_, latest := v.config.Router.EstimateTime()
	return latest.Time().Sub(storedTime.Time()).Abs()
}

// sendReads returns core.ErrNotFound for each absent path, and core.ErrUnavailable after any other failure.
func (v *Volume) sendReads(ctx context.Context, paths []core.Path) []error {
	errs := v.namespace.RecordReads(ctx, paths)
	for index, err := range errs {
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			errs[index] = fmt.Errorf("%w: record the read of %q for retention: %s",
				core.ErrUnavailable, paths[index].GetDisplayName(), err.Error())
		}
	}
	return errs
}
