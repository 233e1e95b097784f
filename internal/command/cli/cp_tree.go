package cli

import (
	"context"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// runCopyPart is cp for a tree, for a directory in one, which becomes a tree, or for a file in one.
func runCopyPart(ctx context.Context, command *cli.Command, remote *client.Client, part treePart) error {
	source, target := strings.TrimSuffix(command.Args().First(), "/"), command.Args().Get(1)
	if command.Bool("recursive") { // As for a prefix, TARGET/x is then the copy of SOURCE/x.
		target = strings.TrimSuffix(target, "/")
	}
	target = resolveTargetPath(target, path.Base(source))
	return reportProgress(command, "copied", func(counters *progress) error {
		if part.member == "" {
			if err := checkTreeName(ctx, remote, target); err != nil {
				return err
			}
			result, err := remote.Copy(ctx, part.treePath, target, nil)
			counters.addSave(result, 0)
			return err
		}
		return useTreePart(ctx, command, remote, part, func(opened openedPart) error {
			members, err := opened.ListPart(ctx, opened.path)
			switch {
			case err != nil:
				return err
			case members[0].Type == client.TypeDirectory:
				return transfer{remote, counters}.copyMembers(ctx, opened, members, target)
			case members[0].Type == client.TypeSymlink:
				return fmt.Errorf("%q is a symbolic link to %q", source, members[0].Target)
			}
			reader, err := opened.OpenFile(ctx, members[0])
			if err != nil {
				return err
			}
			defer reader.Close()
			options := addFileType(client.WriteOptions{}, members[0].Mode)
			options.ContentType = chooseContentType(options, target, source)
			return transfer{remote, counters}.putStream(ctx, reader, target, options)
		})
	})
}

// copyMembers saves a directory of a tree as the tree at target. It reads a file only if the cluster asks for it.
func (t transfer) copyMembers(ctx context.Context, opened openedPart, members []client.TreeMember, target string) error {
	if err := checkTreeName(ctx, t.remote, target); err != nil {
		return err
	}
	times, err := opened.ReadTimes(ctx)
	if err != nil {
		return err
	}
	source, byFingerprint := client.TreeSource{}, map[client.Fingerprint]client.TreeMember{}
	for _, member := range members {
		byFingerprint[member.Fingerprint] = member
		member.Path = tree.GetRelativePath(member.Path, opened.path)
		if source.Entries = append(source.Entries, member.Entry); times != nil {
			source.Times = append(source.Times, times[member.Index])
		}
	}
	source.Open = func(ctx context.Context, entry *client.TreeEntry) (io.ReadCloser, error) {
		return opened.OpenFile(ctx, byFingerprint[entry.Fingerprint])
	}
	result, err := t.remote.SaveTree(ctx, target, &source, &client.TreeSaveOptions{Base: opened.Path})
	t.progress.addSave(result.SaveResult, 0)
	return err
}
