package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newOKToStopCommand() *cli.Command {
	return &cli.Command{
		Name: "ok-to-stop", Usage: "exit 0 only if all shards and content stay available without the hosts",
		ArgsUsage: "[HOST...]", Description: "HOST is a host name, or the ID or peer address of one node.",
		Flags: []cli.Flag{newZoneFlag(), newSiteFlag(), newJSONFlag()},
		Action: func(ctx context.Context, command *cli.Command) error {
			ids, err := resolveNodes(ctx, command)
			if err != nil {
				return err
			}
			var check schema.StopCheck
			target := "/v1/nodes/ok-to-stop?" + url.Values{"node": ids}.Encode()
			err = printResponse(ctx, command, http.MethodGet, target, nil, &check, printStopCheck)
			if err == nil && !check.IsOK {
				return errors.New("not OK to stop: name fewer hosts, or retry once repair and encoding have caught up")
			}
			return err
		},
	}
}

func printStopCheck(w io.Writer, check *schema.StopCheck) {
	if check.IsOK {
		fmt.Fprintln(w, "OK to stop: all shards and content stay available.")
	}
	if count := len(check.UnavailableShards); count > 0 {
		fmt.Fprintf(w, "Shards\t%s would have no quorum\n", english.Plural(count, "shard", ""))
	}
	for _, fingerprint := range check.UnreadableContent {
		fmt.Fprintf(w, "Content\tSHA-256 %s may be unreadable\n", fingerprint)
	}
	for _, impaired := range check.ImpairedHosts {
		fmt.Fprintf(w, "Impaired\t%s is %s\n", quoteUnprintable(impaired.Host), impaired.State)
	}
}
