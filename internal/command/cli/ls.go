package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newListCommand() *cli.Command {
	return &cli.Command{
		Name: "ls", Usage: "list the paths that start with a prefix", ArgsUsage: "[PREFIX]",
		Description: `End PREFIX with "/" to list a directory. --json prints one object per line.`,
		Flags:       []cli.Flag{newRecursiveFlag("list every file instead of grouping by \"/\""), newJSONFlag()},
		Action:      withClient(runList),
	}
}

func runList(ctx context.Context, command *cli.Command, remote *client.Client) error {
	options := client.ListOptions{Prefix: command.Args().First(), Delimiter: "/"}
	if command.Bool("recursive") {
		options.Delimiter = ""
	}
	return streamRecords(command, remote.List(ctx, options), formatEntry)
}

func formatEntry(entry client.Entry) string {
	if entry.IsPrefix {
		return fmt.Sprintf("%-20s %13s  %s", "-", "-", quoteUnprintable(entry.Path))
	}
	return fmt.Sprintf("%s %13d  %s", entry.Modified.Format(time.RFC3339), entry.Size, quoteUnprintable(entry.Path))
}
