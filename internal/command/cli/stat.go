package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newStatCommand() *cli.Command {
	return &cli.Command{
		Name: "stat", Usage: "show a file's size, hash and metadata", ArgsUsage: "PATH",
		Flags: []cli.Flag{newJSONFlag()}, Before: requireArguments, Action: withClient(runStat),
	}
}

func runStat(ctx context.Context, command *cli.Command, remote *client.Client) error {
	file, err := remote.Stat(ctx, command.Args().First())
	if err != nil {
		return err
	}
	if command.Bool("json") {
		return json.NewEncoder(command.Root().Writer).Encode(file)
	}
	table := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "path\t%s\nsize\t%d (%s)\nsha256\t%s\nmodified\t%s\ncontent type\t%s\n", quoteUnprintable(file.Path),
		file.Size, formatSize(file.Size), file.SHA256, file.Modified.Format(time.RFC3339), quoteUnprintable(file.ContentType))
	for _, name := range slices.Sorted(maps.Keys(file.Metadata)) {
		fmt.Fprintf(table, "metadata\t%s=%s\n", name, quoteUnprintable(file.Metadata[name]))
	}
	return table.Flush()
}
