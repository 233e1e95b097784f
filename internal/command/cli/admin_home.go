package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newHomeCommand() *cli.Command {
	return &cli.Command{Name: "home", Usage: "make a prefix fastest in one site", Commands: []*cli.Command{
		{
			Name: "set", Usage: "move the leaders of a prefix to a site", ArgsUsage: "PREFIX SITE",
			Flags: []cli.Flag{newAllPathsFlag()}, Before: requirePolicyPrefix, Action: setHomeSite,
		},
		newListingCommand("list the prefixes that have a home site", "/v1/homes", func(w io.Writer, list *schema.HomeSiteList) {
			fmt.Fprintln(w, "PREFIX\tSITE")
			for _, home := range list.Homes {
				fmt.Fprintf(w, "%q\t%s\n", home.Prefix, quoteUnprintable(home.Site))
			}
		}),
		newPolicyRemovalCommand("remove the home site of a prefix", "/v1/homes"),
	}}
}

func setHomeSite(ctx context.Context, command *cli.Command) error {
	query := url.Values{"prefix": {command.Args().First()}, "site": {command.Args().Get(1)}}
	return callAPI(ctx, command, http.MethodPut, "/v1/homes?"+query.Encode(), nil, nil)
}
