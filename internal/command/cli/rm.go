package cli

import (
	"context"
	"errors"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newRemoveCommand() *cli.Command {
	return &cli.Command{
		Name: "rm", Usage: "delete a file or a directory tree", ArgsUsage: "PATH",
		Flags:  newTransferFlags("also delete everything under PATH/", defaultParallelism),
		Before: requireArguments, Action: withSourcePath(runRemove),
	}
}

func runRemove(ctx context.Context, command *cli.Command, remote *client.Client) error {
	path := command.Args().First()
	if path == "" {
		return errors.New("PATH is empty") // An unset shell variable must not delete the volume.
	}
	return reportProgress(command, "deleted", func(counters *progress) error {
		fileErr := remote.Delete(ctx, path, nil)
		if fileErr == nil {
			counters.fileCount.Add(1)
		}
		// A token with the prefix "a/" may remove the tree "a", but not a file of that name.
		isTreeOnly := errors.Is(fileErr, client.ErrNotFound) || errors.Is(fileErr, client.ErrForbidden)
		if !command.Bool("recursive") || fileErr != nil && !isTreeOnly {
			return fileErr
		}
		worker := transferWorker{remote: remote, progress: counters, ignoresAbsence: true}
		err := runTransfers(ctx, command, worker, listTree(ctx, remote, formatDirectoryPrefix(path)), func(_ context.Context, worker *transferWorker, file client.File) error {
			worker.batch.Delete(file.Path)
			return nil
		})
		if fileErr == nil && errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
}
