package volume

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// sharedUseAge is how long readers join a record in progress that only orders the files for eviction.
const sharedUseAge = 100 * time.Millisecond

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
	return rule != nil && ctx.Value(keepLastReadKey{}) == nil && rule.NeedsReadRecord(file)
}

// readRecord is a command that records a read. err is set before done is closed.
type readRecord struct {
	sentAt time.Time
	done   chan struct{}
	err    error
}

// readRecordTable has the newest record in progress of each path. It is safe for concurrent use.
type readRecordTable struct {
	mu      sync.Mutex
	records map[core.Path]*readRecord
}

// joinRecord returns the record of path if that is younger than maxAge, or else a new one, which the caller must finish.
func (t *readRecordTable) joinRecord(path core.Path, maxAge time.Duration) (_ *readRecord, isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if record := t.records[path]; record != nil && time.Since(record.sentAt) < maxAge {
		return record, false
	}
	if t.records == nil {
		t.records = map[core.Path]*readRecord{}
	}
	t.records[path] = &readRecord{sentAt: time.Now(), done: make(chan struct{})}
	return t.records[path], true
}

func (t *readRecordTable) finishRecord(path core.Path, record *readRecord, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.records[path] == record {
		delete(t.records, path)
	}
	record.err = err
	close(record.done)
}

// sendReads returns core.ErrNotFound for each absent path, and core.ErrUnavailable after any other failure. The readers
// of a path share a record that was sent within the resolution of its rule, by which every file lives longer.
func (v *Volume) sendReads(ctx context.Context, paths []core.Path) []error {
	policies := v.config.ListPolicies()
	records, isOwn := make([]*readRecord, len(paths)), make([]bool, len(paths))
	var ownPaths []core.Path
	var ownRecords []*readRecord
	for index, path := range paths {
		resolution := sharedUseAge
		if rule := policies.FindRetention(path); rule != nil && rule.IsSinceRead {
			resolution = rule.GetReadResolution()
		}
		if records[index], isOwn[index] = v.readRecords.joinRecord(path, resolution); isOwn[index] {
			ownPaths, ownRecords = append(ownPaths, path), append(ownRecords, records[index])
		}
	}
	if len(ownPaths) > 0 { // Other readers wait for these records, even if this one disconnects.
		recordCtx, cancel := v.config.Content.Group.BindContext(context.WithoutCancel(ctx))
		defer cancel()
		for index, err := range v.namespace.RecordReads(recordCtx, ownPaths) {
			v.readRecords.finishRecord(ownPaths[index], ownRecords[index], err)
		}
	}
	errs := make([]error, len(paths))
	for index, record := range records {
		<-record.done
		err := record.err
		if !isOwn[index] && errors.Is(err, core.ErrNotFound) { // The path may have been saved again since.
			err = v.namespace.RecordReads(ctx, paths[index:index+1])[0]
		}
		if errs[index] = err; err != nil && !errors.Is(err, core.ErrNotFound) {
			errs[index] = fmt.Errorf("%w: record the read of %q for retention: %s",
				core.ErrUnavailable, paths[index].GetDisplayName(), err.Error())
		}
	}
	return errs
}
