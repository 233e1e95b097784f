package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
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
		Before:      requireArguments, Action: withClient(runList),
	}
}

func runList(ctx context.Context, command *cli.Command, remote *client.Client) error {
	options := client.ListOptions{Prefix: command.Args().First(), Delimiter: "/"}
	if command.Bool("recursive") {
		options.Delimiter = ""
	}
	output, isJSON := bufio.NewWriter(command.Root().Writer), command.Bool("json")
	for entry, err := range remote.List(ctx, options) {
		switch {
		case err != nil:
		case isJSON:
			err = json.NewEncoder(output).Encode(entry)
		case entry.IsPrefix:
			_, err = fmt.Fprintf(output, "%-20s %13s  %s\n", "-", "-", quoteUnprintable(entry.Path))
		default:
			_, err = fmt.Fprintf(output, "%s %13d  %s\n", entry.Modified.Format(time.RFC3339), entry.Size, quoteUnprintable(entry.Path))
		}
		if err != nil {
			return errors.Join(err, output.Flush())
		}
	}
	return output.Flush()
}
