package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

const (
	defaultParallelism = 16
	maxParallelism     = 1024
)

func newRecursiveFlag(usage string) cli.Flag {
	return &cli.BoolFlag{Name: "recursive", Aliases: []string{"r"}, Usage: usage}
}

// isDirectoryCommand reports whether -r or --tree is set.
func isDirectoryCommand(command *cli.Command) bool {
	return command.Bool("recursive") || command.Bool("tree")
}

func newTransferFlags(recursiveUsage string) []cli.Flag {
	return []cli.Flag{newRecursiveFlag(recursiveUsage), newQuietFlag(), newParallelFlag(defaultParallelism)}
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

// listPrefix yields the files under prefix, or client.ErrNotFound if there are none.
func listPrefix(ctx context.Context, remote *client.Client, prefix string) iter.Seq2[client.File, error] {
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

// checkPrefix returns client.ErrNotFound unless there is a file under prefix.
func checkPrefix(ctx context.Context, remote *client.Client, prefix string) (err error) {
	for _, err = range listPrefix(ctx, remote, prefix) {
		break
	}
	return err
}

// withSourcePath is withClient for an action whose first argument must be a file unless -r is set. partAction runs instead
// if that argument names a tree or a part of one.
func withSourcePath(action func(context.Context, *cli.Command, *client.Client) error, partAction partAction) cli.ActionFunc {
	return withClient(func(ctx context.Context, command *cli.Command, remote *client.Client) error {
		path, err := command.Args().First(), action(ctx, command, remote)
		if errors.Is(err, client.ErrIsTree) {
			return partAction(ctx, command, remote, treePart{treePath: path})
		}
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if checkPrefix(ctx, remote, formatDirectoryPrefix(path)) != nil {
			return runInsideTree(ctx, command, remote, partAction, err)
		}
		if !command.Bool("recursive") {
			return newUseRecursiveError(path)
		}
		return err
	})
}

// transfer holds what the steps of one command share.
type transfer struct {
	remote   *client.Client
	progress *progress
}

// runTransfers calls process for up to --parallel items at once, and stops at the first error.
func runTransfers[Item any](
	ctx context.Context, command *cli.Command, items iter.Seq2[Item, error], process func(context.Context, Item) error,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(command.Int("parallel"))
	for item, err := range items {
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return cmp.Or(workers.Wait(), err)
		}
		workers.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return process(ctx, item)
		})
	}
	return workers.Wait()
}

// writeListed applies the write that addWrite chooses for each of files, in batches. It ignores the error ignored.
func (t transfer) writeListed(
	ctx context.Context, command *cli.Command, files iter.Seq2[client.File, error],
	addWrite func(batch *client.Batch, path string), ignored error,
) error {
	groups := paging.GroupBySize(files, func(client.File) int64 { return 0 })
	return runTransfers(ctx, command, groups, func(ctx context.Context, files []client.File) error {
		var batch client.Batch
		for _, file := range files {
			addWrite(&batch, file.Path)
		}
		results, _ := t.remote.ApplyBatch(ctx, &batch)
		for index := range results {
			results[index].Path = files[index].Path // The result of a delete has none.
		}
		return t.countResults(results, ignored)
	})
}

// applyBatch returns the first error that matches none of ignored.
func (t transfer) applyBatch(ctx context.Context, batch *client.Batch, ignored ...error) error {
	results, _ := t.remote.ApplyBatch(ctx, batch)
	return t.countResults(results, ignored...)
}

func (t transfer) countResults(results []client.BatchResult, ignored ...error) error {
	for _, result := range results {
		if result.Err == nil {
			t.progress.addSave(result.SaveResult, 0)
		} else if !slices.ContainsFunc(ignored, func(target error) bool { return errors.Is(result.Err, target) }) {
			return result.Err
		}
	}
	return nil
}
