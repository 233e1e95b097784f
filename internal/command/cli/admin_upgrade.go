package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newUpgradeCommand() *cli.Command {
	return &cli.Command{
		Name: "upgrade", Usage: "follow and finalize a host-by-host upgrade",
		Commands: []*cli.Command{
			{
				Name: "status", Usage: "show what each node runs, and what is left to do", Flags: []cli.Flag{newJSONFlag()},
				Action: newUpgradeAction(http.MethodGet, schema.UpgradeRoute, printUpgrade),
			},
			{
				Name: "finalize", Usage: "activate the new version, after which there is no rollback",
				Description: "Every node that is not dead must run the new binary. An interrupted run can be repeated.",
				Flags:       []cli.Flag{newJSONFlag()},
				Action:      newUpgradeAction(http.MethodPost, schema.FinalizationRoute, printUpgradeSummary),
			},
		},
	}
}

func newUpgradeAction(method, route string, printText func(io.Writer, *schema.Upgrade)) cli.ActionFunc {
	return withClient(func(ctx context.Context, command *cli.Command, remote *client.Client) error {
		var body json.RawMessage
		err := remote.CallJSON(ctx, method, route, nil, &body)
		if errors.Is(err, client.ErrNotFound) {
			err = callUpgradedNode(ctx, command, remote, func(node *client.Client) error {
				return node.CallJSON(ctx, method, route, nil, &body)
			})
		}
		var upgrade schema.Upgrade
		if err == nil {
			err = json.Unmarshal(body, &upgrade)
		}
		if err != nil {
			return err
		}
		return printValue(command, body, func(w io.Writer) { printText(w, &upgrade) })
	})
}

// callUpgradedNode runs call on each endpoint and each live node, until one has the route. The previous release lacks it.
func callUpgradedNode(
	ctx context.Context, command *cli.Command, remote *client.Client, call func(*client.Client) error,
) error {
	var list schema.NodeList
	config, err := readClientConfig(command)
	if err = cmp.Or(err, remote.CallJSON(ctx, http.MethodGet, "/v1/nodes", nil, &list)); err != nil {
		return err
	}
	urls := slices.Clone(config.Endpoints)
	for _, node := range list.Nodes {
		// The token must not leave a TLS connection for a plain one.
		if node.Liveness == "alive" && (strings.HasPrefix(node.URL, "https:") || strings.HasPrefix(urls[0], "http:")) {
			urls = append(urls, node.URL)
		}
	}
	for _, url := range urls {
		config.Endpoints = []string{url}
		direct, err := client.New(config)
		if err != nil {
			return err
		}
		err = call(direct)
		if direct.Close(); !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return errors.New("every node runs the previous release; restart one with this binary first")
}

func printUpgradeSummary(w io.Writer, upgrade *schema.Upgrade) {
	state := "finalized"
	switch {
	case upgrade.CanRollBack:
		state = fmt.Sprintf("%d is not finalized, and a rollback is possible", upgrade.TargetVersion)
	case upgrade.ActiveVersion < upgrade.TargetVersion:
		state = fmt.Sprintf("the finalization of %d has begun, and a rollback is not possible", upgrade.TargetVersion)
	}
	fmt.Fprintf(w, "Cluster version\t%d (%s)\n", upgrade.ActiveVersion, state)
	for _, step := range upgrade.Steps {
		fmt.Fprintf(w, "To do\t%s\n", quoteUnprintable(step))
	}
}

func printUpgrade(w io.Writer, upgrade *schema.Upgrade) {
	fmt.Fprintln(w, "ID\tHOST\tZONE\tBINARY\tSTATE")
	for _, node := range upgrade.Nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", node.ID, quoteUnprintable(node.Host),
			quoteUnprintable(cmp.Or(node.Zone, "-")), quoteUnprintable(cmp.Or(node.Binary, "-")), node.State)
	}
	fmt.Fprintln(w)
	printUpgradeSummary(w, upgrade)
}
