package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// memberRecord is what ls and stat print for a member of a tree.
type memberRecord struct {
	// Path ends in a slash for a directory.
	Path string `json:"path"`
	Type string `json:"type"`
	Mode string `json:"mode,omitempty"`
	Size int64  `json:"size"`
	// Modified is the time of the tree's save, unless the tree has times.
	Modified time.Time `json:"modified"`
	SHA256   string    `json:"sha256,omitempty"`
	Target   string    `json:"target,omitempty"`
	TreePath string    `json:"tree_path"`
}

// describeMember takes the result of ReadTimes.
func (p openedPart) describeMember(member *client.TreeMember, times []time.Time) memberRecord {
	record := memberRecord{
		Path: p.formatMemberPath(member.Path), Type: member.Type.String(), Mode: fmt.Sprintf("%04o", uint32(member.Mode)),
		Size: member.Size, Modified: p.Modified, Target: member.Target, TreePath: p.Path,
	}
	if times != nil {
		record.Modified = times[member.Index]
	}
	switch member.Type {
	case client.TypeFile:
		record.SHA256 = member.Fingerprint.String()
	case client.TypeDirectory:
		record.Path += "/"
	case client.TypeSymlink:
		record.Mode, record.Size = "", int64(len(member.Target))
	}
	return record
}

func formatMember(record memberRecord) string {
	line := formatEntry(client.Entry{
		File:     client.File{Path: record.Path, Size: record.Size, Modified: record.Modified},
		IsPrefix: strings.HasSuffix(record.Path, "/"),
	})
	if record.Target != "" {
		line += " -> " + quoteUnprintable(record.Target)
	}
	return line
}

// getPrefixDirectory returns the directory that has all members whose paths begin with prefix.
func getPrefixDirectory(prefix string) string {
	directory, _ := path.Split(prefix)
	return strings.TrimSuffix(directory, "/")
}

// listMembers yields the members whose paths begin with prefix: all of them, or only those in its directory.
func (p openedPart) listMembers(ctx context.Context, prefix string, isRecursive bool) iter.Seq2[client.TreeMember, error] {
	return func(yield func(client.TreeMember, error) bool) {
		if isRecursive && (prefix == "" || strings.HasSuffix(prefix, "/")) { // One call loads all nodes in parallel.
			if _, err := p.ListPart(ctx, getPrefixDirectory(prefix)); err != nil && !errors.Is(err, client.ErrNotFound) {
				yield(client.TreeMember{}, err)
				return
			}
		}
		for child, err := range p.ListDirectory(ctx, getPrefixDirectory(prefix)) {
			members := []client.TreeMember{child}
			if err == nil && !strings.HasPrefix(child.Path, prefix) {
				continue
			}
			if err == nil && isRecursive && child.Type == client.TypeDirectory {
				members, err = p.ListPart(ctx, child.Path)
			}
			if err != nil {
				yield(child, err)
				return
			}
			for _, member := range members {
				if !yield(member, nil) {
					return
				}
			}
		}
	}
}

// runListPart is ls for a prefix within a tree.
func runListPart(ctx context.Context, command *cli.Command, remote *client.Client, part treePart) error {
	return useTreePart(ctx, command, remote, part, func(opened openedPart) error {
		times, err := opened.ReadTimes(ctx)
		if err != nil {
			return err
		}
		return streamRecords(command, func(yield func(memberRecord, error) bool) {
			for member, err := range opened.listMembers(ctx, part.member, command.Bool("recursive")) {
				if !yield(opened.describeMember(&member, times), err) {
					return
				}
			}
		}, formatMember)
	})
}

// runStatPart is stat for a member of a tree.
func runStatPart(ctx context.Context, command *cli.Command, remote *client.Client, part treePart) error {
	return useTreePart(ctx, command, remote, part, func(opened openedPart) error {
		member, err := opened.Lookup(ctx, opened.path)
		if err != nil {
			return err
		}
		times, err := opened.ReadTimes(ctx)
		if err != nil {
			return err
		}
		record := opened.describeMember(&member, times)
		return printValue(command, record, func(w io.Writer) {
			for _, field := range [][2]string{
				{"path", record.Path},
				{"tree", record.TreePath},
				{"type", record.Type},
				{"mode", record.Mode},
				{"size", fmt.Sprintf("%d (%s)", record.Size, formatSize(record.Size))},
				{"sha256", record.SHA256},
				{"target", record.Target},
				{"modified", record.Modified.Format(time.RFC3339)},
			} {
				if field[1] != "" {
					fmt.Fprintf(w, "%s\t%s\n", field[0], quoteUnprintable(field[1]))
				}
			}
		})
	})
}

// measurePart replaces the counts of report with those of the members under a prefix within a tree.
func measurePart(
	ctx context.Context, command *cli.Command, remote *client.Client, part treePart, report *schema.UsageReport,
) error {
	return useTreePart(ctx, command, remote, part, func(opened openedPart) error {
		directory := getPrefixDirectory(part.member)
		for member, err := range opened.listMembers(ctx, part.member, true) {
			if err != nil {
				return err
			}
			usages := []*schema.Usage{&report.Usage}
			switch isNested := strings.Contains(tree.GetRelativePath(member.Path, directory), "/"); {
			case command.Bool("summarize"):
			case isNested:
				usages = append(usages, &report.Children[len(report.Children)-1])
			case member.Type == client.TypeDirectory:
				report.Children = append(report.Children, schema.Usage{Prefix: opened.formatMemberPath(member.Path) + "/"})
			}
			for _, usage := range usages {
				if usage.LogicalBytes += member.Size + int64(len(member.Target)); member.Type == client.TypeFile {
					usage.FileCount++
				}
			}
		}
		return nil
	})
}
