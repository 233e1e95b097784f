package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Verify hashes every content of a backup, and reports each file and image that could not be restored.
func Verify(ctx context.Context, summary *Summary, options Options) error {
	v := verifier{job: newJob(options)}
	v.checks, _ = lru.New[content, func() error](recentContentCount) // fails only for a size below 1
	err := v.visitSegments(ctx, summary, func(ctx context.Context, records []record) error {
		return v.runParallel(ctx, len(records), func(ctx context.Context, index int) error {
			return v.verifyRecord(ctx, records[index])
		})
	})
	if err == nil && v.failureCount > 0 {
		return fmt.Errorf("backup %s has %d damaged items", summary.ID, v.failureCount)
	}
	return err
}

type verifier struct {
	*job
	// checks holds the function that hashes a content once.
	checks *lru.Cache[content, func() error]
}

func (v *verifier) verifyRecord(ctx context.Context, r record) error {
	defer v.reportProgress(r)
	for _, item := range r.listContents() {
		check := sync.OnceValue(func() error { return copyVerified(ctx, v.Store, item, io.Discard) })
		if earlier, exists, _ := v.checks.PeekOrAdd(item, check); exists {
			check = earlier
		}
		if err := check(); errors.Is(err, errDamaged) {
			v.reportFailure(r.getName(), err)
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
