package fsck

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentPages bounds the pages of one scan that are being checked.
const maxConcurrentPages = 32

// checkPages runs check on each of pages concurrently, each with an audit of its own, whose report it adds to that of a.
// The audit a must not be used meanwhile, except under its lock.
func checkPages[Page any](
	ctx context.Context, a *audit, pages iter.Seq2[Page, error], check func(*audit, context.Context, Page) error,
) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentPages)
	for page, err := range pages {
		if ctx.Err() != nil { // A check has failed, or the caller has canceled.
			err = ctx.Err()
		}
		checks.Go(func() error {
			if err != nil {
				return err
			}
			partial := &audit{Checker: a.Checker, root: a, report: newReport(), requestsRepairs: a.requestsRepairs}
			if err := check(partial, ctx, page); err != nil {
				return err
			}
			return a.runLocked(ctx, func() error {
				a.report.addReport(partial.report)
				return nil
			})
		})
		if err != nil {
			break
		}
	}
	return checks.Wait()
}

func (a *audit) runLocked(ctx context.Context, run func() error) error {
	if err := a.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.lock.Release(1)
	return run()
}

// refreshNodes is checkNodes for the audit of one page. It finds the nodes that have joined or returned.
func (a *audit) refreshNodes(ctx context.Context) error {
	return a.root.runLocked(ctx, func() error {
		err := a.root.checkNodes(ctx)
		a.isReachable = a.root.isReachable
		return err
	})
}
