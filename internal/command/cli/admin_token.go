package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func newTokenCommand() *cli.Command {
	return &cli.Command{Name: "token", Usage: "create, derive, list and revoke tokens", Commands: append([]*cli.Command{
		{
			Name: "create", Usage: "create a token and print it as ID.SECRET, which is also its S3 key pair",
			ArgsUsage:                 "NAME",
			Action:                    createToken,
			DisableSliceFlagSeparator: true, // a prefix may contain a comma
			Flags: []cli.Flag{
				&cli.StringFlag{
					Name: "grants", Value: "read,write",
					Usage: "comma-separated `GRANTS` from " + auth.AllGrants.String(),
				},
				&cli.StringSliceFlag{Name: "prefix", Usage: "limit the token to the paths that start with a `PREFIX`"},
				newNonEmptyFlag("expires-in", "lifetime as a `DURATION` such as 12h or 90d (default: never)"),
				newJSONFlag(),
			},
		},
		newDeriveCommand(),
		newExchangeCommand(),
		newListingCommand("list the tokens", "/v1/tokens", printTokens),
		{
			Name: "revoke", Usage: "revoke a token", ArgsUsage: "ID",
			Action: func(ctx context.Context, command *cli.Command) error {
				id, _ := auth.SplitBearer(command.Args().First()) // keeps a pasted secret out of the URL
				return callAPI(ctx, command, http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil, nil)
			},
		},
	}, newPeerTokenCommands()...)}
}

func createToken(ctx context.Context, command *cli.Command) error {
	request := schema.TokenRequest{
		Name: command.Args().First(), Grants: strings.Split(command.String("grants"), ","),
		Prefixes: command.StringSlice("prefix"), ExpiresIn: command.String("expires-in"),
	}
	return printResponse(ctx, command, http.MethodPost, "/v1/tokens", request, new(schema.Token),
		func(w io.Writer, token *schema.Token) {
			fmt.Fprintln(w, token.Bearer)
		})
}

func printTokens(w io.Writer, list *schema.TokenList) {
	fmt.Fprintln(w, "ID\tNAME\tGRANTS\tEXPIRES\tPREFIXES")
	for _, token := range list.Tokens {
		expires, prefixes := "never", "all paths"
		if !token.Expires.IsZero() {
			expires = token.Expires.Format(time.RFC3339)
		}
		if len(token.Prefixes) > 0 {
			prefixes = quoteAll(token.Prefixes)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", token.ID, token.Name, strings.Join(token.Grants, ","), expires, prefixes)
	}
}
