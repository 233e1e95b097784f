package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func newFindCommand() *cli.Command {
	return &cli.Command{
		Name: "find", Usage: "list the paths, trees and images that hold a content",
		Description: "It searches the token's prefixes. --json prints one object per line.",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "sha256", Required: true, Usage: "the content's SHA-256, as `HEX` or sha256:HEX"},
			newJSONFlag(),
		},
		Action: withClient(runFind),
	}
}

func runFind(ctx context.Context, command *cli.Command, remote *client.Client) error {
	query := url.Values{"sha256": {strings.TrimPrefix(strings.ToLower(command.String("sha256")), "sha256:")}}
	var matches []schema.Match
	getNext := func(page *schema.MatchList) string { return page.Next }
	for page, err := range paging.WalkPages(ctx, remote, "/v1/find", query, getNext) {
		if err != nil {
			return err
		}
		matches = append(matches, page.Matches...)
	}
	return printRecords(command, "", schema.SortMatches(matches), printMatch)
}

func printMatch(w io.Writer, match schema.Match) {
	name := quoteUnprintable(match.Path)
	if match.Repository != "" {
		name = match.Repository + "@" + match.Digest
	}
	if match.Member != "" {
		name += "\t" + quoteUnprintable(match.Member)
	}
	for _, tag := range match.Tags {
		name += " " + match.Repository + ":" + tag
	}
	fmt.Fprintf(w, "%s\t%s\t%s\n", match.Modified.Format(time.RFC3339), match.Kind, name)
}
