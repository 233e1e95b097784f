package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/urfave/cli/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
)

const (
	defaultParallelism = 16
	maxParallelism     = 1024
)

func newRecursiveFlag(usage string) cli.Flag {
	return &cli.BoolFlag{Name: "recursive", Aliases: []string{"r"}, Usage: usage}
}

func newTransferFlags(recursiveUsage string, parallelism int) []cli.Flag {
	return []cli.Flag{newRecursiveFlag(recursiveUsage), newQuietFlag(), newParallelFlag(parallelism)}
}

func newQuietFlag() cli.Flag {
	return &cli.BoolFlag{Name: "quiet", Aliases: []string{"q"}, Usage: "print no progress and no summary"}
}

func newParallelFlag(parallelism int) cli.Flag {
	return &cli.IntFlag{
		Name: "parallel", Aliases: []string{"j"}, Value: parallelism, Usage: "send up to `N` requests at once",
		Validator: func(count int) error {
			if count < 1 || count > maxParallelism {
				return fmt.Errorf("%d is not between 1 and %d", count, maxParallelism)
			}
			return nil
		},
	}
}

// formatDirectoryPrefix returns the prefix of the paths under directory, so that "a" excludes "ab".
func formatDirectoryPrefix(directory string) string {
	if directory == "" || strings.HasSuffix(directory, "/") {
		return directory
	}
	return directory + "/"
}

// resolveTargetPath appends name to a target that ends in a slash.
func resolveTargetPath(target, name string) string {
	if strings.HasSuffix(target, "/") {
		return target + name
	}
	return target
}

// listTree yields the files under prefix, or client.ErrNotFound if there are none.
func listTree(ctx context.Context, remote *client.Client, prefix string) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		isEmpty := true
		for entry, err := range remote.List(ctx, client.ListOptions{Prefix: prefix}) {
			if isEmpty = false; !yield(entry.File, err) {
				return
			}
		}
		if isEmpty {
			yield(client.File{}, fmt.Errorf("%w: no files under %q", client.ErrNotFound, prefix))
		}
	}
}

// checkTree returns client.ErrNotFound unless there is a file under prefix.
func checkTree(ctx context.Context, remote *client.Client, prefix string) (err error) {
	for _, err = range listTree(ctx, remote, prefix) {
		break
	}
	return err
}

// withSourcePath is withClient for an action whose first argument must be a file unless -r is set.
func withSourcePath(action func(context.Context, *cli.Command, *client.Client) error) cli.ActionFunc {
	return withClient(func(ctx context.Context, command *cli.Command, remote *client.Client) error {
		path, err := command.Args().First(), action(ctx, command, remote)
		if errors.Is(err, client.ErrNotFound) && !command.Bool("recursive") && checkTree(ctx, remote, formatDirectoryPrefix(path)) == nil {
			return fmt.Errorf("%q is a directory; use -r", path)
		}
		return err
	})
}

// transferWorker is one of the goroutines of a recursive command. It owns a batch of small writes.
type transferWorker struct {
	remote   *client.Client
	progress *progress
	batch    client.Batch
	// ignoresAbsence accepts client.ErrNotFound as the result of a batched write.
	ignoresAbsence bool
}

// runTransfers calls transfer for each item on --parallel workers, and stops at the first error.
func runTransfers[Item any](ctx context.Context, command *cli.Command, prototype transferWorker, items iter.Seq2[Item, error], transfer func(context.Context, *transferWorker, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan Item, 1000) // One page, so that listing overlaps the transfers.
	for range command.Int("parallel") {
		worker := prototype
		group.Go(func() error {
			for item := range queue {
				err := context.Cause(ctx)
				if err == nil {
					err = transfer(ctx, &worker, item)
				}
				if err == nil && worker.batch.IsFull() {
					err = worker.flushBatch(ctx)
				}
				if err != nil {
					return err
				}
			}
			return worker.flushBatch(ctx)
		})
	}
	group.Go(func() error {
		defer close(queue)
		for item, err := range items {
			if err != nil {
				return err
			}
			select {
			case queue <- item:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	})
	return group.Wait()
}

func (w *transferWorker) flushBatch(ctx context.Context) error {
	results, _ := w.remote.ApplyBatch(ctx, &w.batch)
	w.batch = client.Batch{}
	for _, result := range results {
		if result.Err == nil {
			w.progress.addSave(result.SaveResult, 0)
		} else if !w.ignoresAbsence || !errors.Is(result.Err, client.ErrNotFound) {
			return result.Err
		}
	}
	return nil
}
