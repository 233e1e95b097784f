package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newListCommand() *cli.Command {
	return &cli.Command{
		Name: "ls", Usage: "list the paths that start with a prefix", ArgsUsage: "[PREFIX]",
		Description: `End PREFIX with "/" to list a directory or a tree. --json prints one object per line.`,
		Flags:       []cli.Flag{newRecursiveFlag("list every file instead of grouping by \"/\""), newJSONFlag()},
		Action:      withClient(runList),
	}
}

func runList(ctx context.Context, command *cli.Command, remote *client.Client) error {
	options := client.ListOptions{Prefix: command.Args().First(), Delimiter: "/"}
	if command.Bool("recursive") {
		options.Delimiter = ""
	}
	isEmpty, namesTree := true, false
	err := streamRecords(command, func(yield func(client.Entry, error) bool) {
		remote.List(ctx, options)(func(entry client.Entry, err error) bool {
			isEmpty, namesTree = false, namesTree || entry.Tree != nil && entry.Path == options.Prefix
			return yield(entry, err)
		})
	}, formatEntry)
	switch {
	case err == nil && isEmpty:
		return runInsideTree(ctx, command, remote, runListPart, nil)
	case err == nil && namesTree && command.Bool("recursive"):
		return runListPart(ctx, command, remote, treePart{treePath: options.Prefix})
	}
	return err
}

func formatEntry(entry client.Entry) string {
	if entry.IsPrefix {
		return fmt.Sprintf("%-20s %13s  %s", "-", "-", quoteUnprintable(entry.Path))
	}
	line := fmt.Sprintf("%s %13d  %s", entry.Modified.Format(time.RFC3339), entry.Size, quoteUnprintable(entry.Path))
	if entry.Tree != nil {
		line += "  (tree of " + english.Plural(int(entry.Tree.FileCount), "file", "") + ")"
	}
	return line
}
