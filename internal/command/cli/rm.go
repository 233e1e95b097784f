package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

// errEmptyPath keeps an unset shell variable from selecting the whole volume.
var errEmptyPath = errors.New("PATH is empty")

func newRemoveCommand() *cli.Command {
	return &cli.Command{
		Name: "rm", Usage: "delete a file or a directory tree", ArgsUsage: "PATH",
		Flags: append(newTransferFlags("also delete everything under PATH/"),
			&cli.BoolFlag{Name: "dry-run", Usage: "print the paths that would be deleted, and delete nothing"}),
		Action: withSourcePath(runRemove, refusePartRemoval),
	}
}

func runRemove(ctx context.Context, command *cli.Command, remote *client.Client) error {
	path := command.Args().First()
	if command.Bool("recursive") {
		if err := checkPrefixRemoval(ctx, remote, formatDirectoryPrefix(path)); err != nil {
			return err
		}
	}
	if command.Bool("dry-run") {
		return previewRemoval(client.KeepLastRead(ctx), command, remote)
	}
	return reportProgress(command, "deleted", func(counters *progress) error {
		fileErr := removeFile(ctx, command, remote, path)
		if fileErr == nil && !strings.HasSuffix(path, "/") {
			counters.fileCount.Add(1)
		}
		if !continuesWithPrefix(command, fileErr) {
			return fileErr
		}
		files := listPrefix(ctx, remote, formatDirectoryPrefix(path))
		err := transfer{remote, counters}.writeListed(ctx, command, files, (*client.Batch).Delete, client.ErrNotFound)
		if fileErr == nil && errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
}

func refusePartRemoval(_ context.Context, command *cli.Command, _ *client.Client, part treePart) error {
	return fmt.Errorf("%q is inside the tree %q, which can only be deleted or replaced whole", command.Args().First(), part.treePath)
}

// removeFile sends no delete for the name of a mere prefix. A full cluster may be unable to record its failure.
func removeFile(ctx context.Context, command *cli.Command, remote *client.Client, path string) error {
	if command.Bool("recursive") {
		if _, err := remote.Stat(client.KeepLastRead(ctx), path); errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return remote.Delete(ctx, path, nil)
}

// continuesWithPrefix reports whether PATH/ is removed too, after the file PATH gave fileErr. A token with the
// prefix "a/" may remove the tree "a", but not a file of that name.
func continuesWithPrefix(command *cli.Command, fileErr error) bool {
	isPrefixOnly := errors.Is(fileErr, client.ErrNotFound) || errors.Is(fileErr, client.ErrForbidden)
	return command.Bool("recursive") && (fileErr == nil || isPrefixOnly)
}

func previewRemoval(ctx context.Context, command *cli.Command, remote *client.Client) error {
	var totals progress
	path, output := command.Args().First(), bufio.NewWriter(command.Root().Writer)
	printFile := func(file client.File) {
		fmt.Fprintln(output, quoteUnprintable(file.Path))
		totals.addSave(client.SaveResult{File: file}, 0)
	}
	file, err := remote.Stat(ctx, path)
	if err == nil {
		err = checkFileRemoval(ctx, remote, path)
	}
	if err == nil {
		printFile(file)
	}
	if hasFile := err == nil; continuesWithPrefix(command, err) {
		for file, err = range listPrefix(ctx, remote, formatDirectoryPrefix(path)) {
			if err == nil && (!hasFile || file.Path != path) {
				printFile(file)
			}
		}
		if hasFile && errors.Is(err, client.ErrNotFound) {
			err = nil
		}
	}
	if err = errors.Join(err, output.Flush()); err == nil && !command.Bool("quiet") {
		size := formatSize(totals.byteCount.Load())
		_, err = fmt.Fprintf(command.Root().ErrWriter, "would delete %s, %s\n", totals.formatFileCount(), size)
	}
	return err
}
