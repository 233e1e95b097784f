package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newStatCommand() *cli.Command {
	return &cli.Command{
		Name: "stat", Usage: "show a file's size, hash and metadata", ArgsUsage: "PATH",
		Flags: []cli.Flag{newJSONFlag()}, Action: withClient(runStat),
	}
}

func runStat(ctx context.Context, command *cli.Command, remote *client.Client) error {
	file, err := remote.Stat(ctx, command.Args().First())
	if errors.Is(err, client.ErrNotFound) {
		return runInsideTree(ctx, command, remote, runStatPart, err)
	}
	if err != nil {
		return err
	}
	storage, err := fetchStorage(ctx, remote, file)
	if err != nil { // The link is known without the index, so scripts that test for a path keep working.
		fmt.Fprintln(command.Root().ErrWriter, "the scheme and hosts are unknown:", quoteUnprintable(err.Error()))
	}
	if command.Bool("json") {
		return json.NewEncoder(command.Root().Writer).Encode(struct {
			client.File
			*schema.Storage
		}{file, storage})
	}
	table := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "path\t%s\nsize\t%d (%s)\nsha256\t%s\nmodified\t%s\ncontent type\t%s\n",
		quoteUnprintable(file.Path),
		file.Size, formatSize(file.Size), file.SHA256, file.Modified.Format(time.RFC3339),
		quoteUnprintable(file.ContentType))
	if file.Tree != nil {
		fmt.Fprintf(table, "tree\t%d files, %d entries\n", file.Tree.FileCount, file.Tree.EntryCount)
	}
	for _, name := range slices.Sorted(maps.Keys(file.Metadata)) {
		fmt.Fprintf(table, "metadata\t%s=%s\n", name, quoteUnprintable(file.Metadata[name]))
	}
	if storage != nil {
		fmt.Fprintf(table, "scheme\t%s\n", storage.Scheme)
		if storage.StoredSize > 0 {
			fmt.Fprintf(table, "stored size\t%d (%s)\n", storage.StoredSize, formatSize(storage.StoredSize))
		}
		fmt.Fprintf(table, "hosts\t%s\n", quoteUnprintable(strings.Join(storage.Hosts, ", ")))
	}
	return table.Flush()
}

// fetchStorage returns nil for an empty file, which has no blobs, for a tree, and for a token without the admin grant.
func fetchStorage(ctx context.Context, remote *client.Client, file client.File) (storage *schema.Storage, _ error) {
	if file.Size == 0 || file.Tree != nil {
		return nil, nil
	}
	err := remote.CallJSON(ctx, http.MethodGet, "/v1/storage/"+file.SHA256, nil, &storage)
	if errors.Is(err, client.ErrForbidden) {
		return nil, nil
	}
	return storage, err
}
