package cli

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newCopyCommand() *cli.Command {
	return &cli.Command{
		Name: "cp", Usage: "copy a file or a directory tree inside the volume, moving no bytes", ArgsUsage: "SOURCE TARGET",
		Description: `A TARGET that ends in "/" gets the name of SOURCE appended.`,
		Flags:       newTransferFlags("copy everything under SOURCE/ to TARGET/", defaultParallelism),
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
		files := counters.expectFiles(listTree(ctx, remote, source))
		return runTransfers(ctx, command, transferWorker{remote: remote, progress: counters}, files, func(_ context.Context, worker *transferWorker, file client.File) error {
			copyPath := target + strings.TrimPrefix(file.Path, source)
			if strings.HasPrefix(copyPath, source) {
				return fmt.Errorf("the copy %q would be inside the source %q", copyPath, source)
			}
			worker.batch.Copy(file.Path, copyPath)
			return nil
		})
	})
}
