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

func (v *verifier) verifyRecord(ctx context.Context, r record) (err error) {
	defer v.reportProgress(r)
	if r.Tree != nil {
		err = v.runForTree(ctx, func() error { return v.verifyTree(ctx, r.Tree) })
	}
	for _, item := range r.listContents() {
		if err == nil {
			err = v.verifyContent(ctx, item)
		}
	}
	if errors.Is(err, errDamaged) {
		v.reportFailure(r.getName(), err)
		return nil
	}
	return err
}

// verifyContent shares its result with other records, so ctx must be that of the whole run.
func (v *verifier) verifyContent(ctx context.Context, item content) error {
	check := sync.OnceValue(func() error { return copyVerified(ctx, v.Store, item, io.Discard) })
	if earlier, exists, _ := v.checks.PeekOrAdd(item, check); exists {
		check = earlier
	}
	return check()
}
