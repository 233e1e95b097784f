package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newCopyCommand() *cli.Command {
	return &cli.Command{
		Name: "cp", Usage: "copy a file or a directory tree inside the volume, moving no bytes",
		ArgsUsage:   "SOURCE TARGET",
		Description: `A TARGET that ends in "/" gets the name of SOURCE appended.`,
		Flags:       newTransferFlags("copy everything under SOURCE/ to TARGET/"),
		Action:      withSourcePath(runCopy),
	}
}

func runCopy(ctx context.Context, command *cli.Command, remote *client.Client) error {
	source, target := command.Args().Get(0), command.Args().Get(1)
	return reportProgress(command, "copied", func(counters *progress) error {
		if !command.Bool("recursive") {
			result, err := remote.Copy(ctx, source, resolveTargetPath(target, path.Base(source)), nil)
			counters.addSave(result, 0)
			return err
		}
		source, target := formatDirectoryPrefix(source), formatDirectoryPrefix(target)
		if err := checkCopyTarget(ctx, remote, source, target); err != nil {
			return err
		}
		if err := checkCopyConflicts(ctx, command, remote, source, target); err != nil {
			return err
		}
		files := expectBytes(counters, listTree(ctx, remote, source), func(file client.File) int64 { return file.Size })
		addCopy := func(batch *client.Batch, path string) { batch.Copy(path, target+strings.TrimPrefix(path, source)) }
		return transfer{remote, counters}.writeListed(ctx, command, files, addCopy, nil)
	})
}

// checkCopyTarget refuses prefixes for which a copy would be inside the source, where it could replace a file that
// is still to be copied.
func checkCopyTarget(ctx context.Context, remote *client.Client, source, target string) error {
	// The files under affected would be copied to below source.
	affected := source
	if rest, isTargetAbove := strings.CutPrefix(source, target); isTargetAbove {
		affected += rest
	} else if !strings.HasPrefix(target, source) {
		return nil
	}
	switch err := checkTree(ctx, remote, affected); {
	case err == nil:
		return fmt.Errorf("the copy of %q would be inside the source %q", affected, source)
	case !errors.Is(err, client.ErrNotFound):
		return err
	}
	return nil
}
