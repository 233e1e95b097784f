package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newMaintenanceCommand() *cli.Command {
	return &cli.Command{
		Name: "maintenance", Usage: "announce that nodes will be down, so that only endangered content is copied elsewhere",
		ArgsUsage: "[NODE...]", Description: nodeArgumentHelp,
		Flags: []cli.Flag{
			newNonEmptyFlag("for", "`DURATION` from now, such as 90m, of at most 24h"), newZoneFlag(), newSiteFlag(),
			&cli.BoolFlag{Name: "cancel", Usage: "end the maintenance now"}, newJSONFlag(),
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			if command.IsSet("for") == command.Bool("cancel") {
				return errors.New("expected either --for DURATION or --cancel")
			}
			ids, err := resolveNodes(ctx, command)
			if err != nil {
				return err
			}
			method, query := http.MethodDelete, url.Values{"node": ids}
			if command.IsSet("for") {
				method, query["duration"] = http.MethodPut, []string{command.String("for")}
			}
			target := "/v1/maintenance?" + query.Encode()
			return printResponse(ctx, command, method, target, nil, new(schema.Maintenance), printMaintenance)
		},
	}
}

func printMaintenance(w io.Writer, maintenance *schema.Maintenance) {
	nodes := english.Plural(len(maintenance.Nodes), "node", "")
	if maintenance.Until.IsZero() {
		fmt.Fprintf(w, "The maintenance of %s has ended.\n", nodes)
	} else {
		fmt.Fprintf(w, "The maintenance of %s ends at %s.\n", nodes, maintenance.Until.Format(time.RFC3339))
	}
}
