package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/client/localtree"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// runGetPart is get for a tree or a part of one.
func runGetPart(ctx context.Context, command *cli.Command, remote *client.Client, part treePart) error {
	excluded, err := parseExclusions(command)
	if err != nil {
		return err
	}
	return useTreePart(ctx, command, remote, part, func(opened openedPart) error {
		member, err := opened.Lookup(ctx, opened.path)
		switch local := command.Args().Get(1); {
		case err != nil:
			return err
		case member.Type != client.TypeDirectory:
			return getMember(ctx, command, opened, member)
		case !command.Bool("recursive"):
			return newUseRecursiveError(command.Args().First())
		case local == "-":
			return writeTar(ctx, command, opened, excluded)
		default:
			return reportProgress(command, "read", func(counters *progress) error {
				return extractPart(ctx, opened, local, excluded.matchEntry, counters)
			})
		}
	})
}

func getMember(ctx context.Context, command *cli.Command, opened openedPart, member client.TreeMember) error {
	if member.Type == client.TypeSymlink {
		return fmt.Errorf("%q is a symbolic link to %q", opened.formatMemberPath(member.Path), member.Target)
	}
	reader, err := opened.OpenFile(ctx, member)
	if err != nil {
		return err
	}
	defer reader.Close()
	local := command.Args().Get(1)
	if local == "-" {
		return copyContent(command.Root().Writer, reader, &progress{})
	}
	return reportProgress(command, "read", func(counters *progress) error {
		counters.expectedBytes.Add(member.Size)
		return writeLocalFile(local, path.Base(member.Path), reader, localAttributes{hasMode: true, mode: member.Mode}, counters)
	})
}

// listIncluded omits the members that isExcluded names by their path within the part, and all below them.
func (p openedPart) listIncluded(
	ctx context.Context, isExcluded func(path string, isDirectory bool) bool,
) ([]client.TreeMember, error) {
	members, err := p.ListPart(ctx, p.path)
	excludedPrefix := "/" // No path has it.
	return slices.DeleteFunc(members, func(member client.TreeMember) bool {
		if strings.HasPrefix(member.Path, excludedPrefix) {
			return true
		}
		if member.Path == p.path || !isExcluded(tree.GetRelativePath(member.Path, p.path), member.Type == client.TypeDirectory) {
			return false
		}
		excludedPrefix = member.Path + "/"
		return true
	}), err
}

func writeTar(ctx context.Context, command *cli.Command, opened openedPart, excluded exclusions) error {
	if isTerminal(command.Root().Writer) {
		return errors.New("standard output is a terminal; redirect the tar stream")
	}
	members, err := opened.listIncluded(ctx, excluded.matchEntry)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(command.Root().Writer, len(copyBuffer{}))
	return errors.Join(opened.WriteTar(ctx, output, members), output.Flush())
}

func extractPart(
	ctx context.Context, opened openedPart, directory string, isExcluded func(string, bool) bool, counters *progress,
) error {
	members, err := opened.listIncluded(ctx, isExcluded)
	if err != nil {
		return err
	}
	for index := range members {
		counters.expectedBytes.Add(members[index].Size)
	}
	return localtree.Extract(ctx, opened.Tree, members, directory, &localtree.ExtractOptions{
		Cache: opened.cache, OnFile: counters.addFile,
	})
}
