package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
)

func newCopyCommand() *cli.Command {
	return &cli.Command{
		Name: "cp", Usage: "copy a file or a directory tree inside the volume, moving no bytes",
		ArgsUsage:   "SOURCE TARGET",
		Description: `A TARGET that ends in "/" gets the name of SOURCE appended.`,
		Flags:       append(newTransferFlags("copy everything under SOURCE/ to TARGET/"), newAllPathsFlag()),
		Action:      withSourcePath(runCopy, runCopyPart),
	}
}

func runCopy(ctx context.Context, command *cli.Command, remote *client.Client) error {
	source, target := command.Args().Get(0), command.Args().Get(1)
	if err := refuseTreeSource(ctx, command, remote); err != nil {
		return err
	}
	return reportProgress(command, "copied", func(counters *progress) error {
		if !command.Bool("recursive") {
			result, err := remote.Copy(ctx, source, resolveTargetPath(target, path.Base(source)), nil)
			counters.addSave(result, 0)
			return err
		}
		source, target := formatDirectoryPrefix(source), formatDirectoryPrefix(target)
		if err := checkPrefixName(ctx, remote, target); err != nil {
			return err
		}
		if err := checkCopyTarget(ctx, remote, source, target); err != nil {
			return err
		}
		if err := checkCopyConflicts(ctx, command, remote, source, target); err != nil {
			return err
		}
		return transfer{remote, counters}.copyRecursively(ctx, command, source, target)
	})
}

// copyRecursively copies the files under the prefix source to the prefix target.
func (t transfer) copyRecursively(ctx context.Context, command *cli.Command, source, target string) error {
	mayHaveMarkers, err := t.mayHaveMarkers(ctx, target)
	if err != nil {
		return err
	}
	var impliedDirectories []string
	files := func(yield func(client.File, error) bool) {
		previous := ""
		for file, err := range listPrefix(ctx, t.remote, source) {
			// A marker sorts first, so a directory that first appears as a parent has none.
			for end := len(source) + 1; mayHaveMarkers && isSavedRecursively(&file) && end < len(file.Path); end++ {
				if directory := file.Path[:end]; file.Path[end-1] == '/' && !strings.HasPrefix(previous, directory) {
					impliedDirectories = append(impliedDirectories, target+directory[len(source):])
				}
			}
			if previous = file.Path; !yield(file, err) {
				return
			}
		}
	}
	getSize := func(file client.File) int64 { return file.Size }
	addCopy := func(batch *client.Batch, path string) { batch.Copy(path, target+strings.TrimPrefix(path, source)) }
	if err := t.writeListed(ctx, command, expectBytes(t.progress, files, getSize), addCopy, nil); err != nil {
		return err
	}
	// As in put -r, the marker of an earlier tree must not restore outdated attributes.
	var markerUpdates client.Batch
	for _, directory := range impliedDirectories {
		markerUpdates.PutBytes(directory, nil, &client.WriteOptions{IfMatch: core.EmptyFingerprint.String()})
	}
	return t.applyBatch(ctx, &markerUpdates, client.ErrPrecondition, client.ErrImmutable)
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
	switch err := checkPrefix(ctx, remote, affected); {
	case err == nil:
		return fmt.Errorf("the copy of %q would be inside the source %q", affected, source)
	case !errors.Is(err, client.ErrNotFound):
		return err
	}
	return nil
}
