package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newOIDCCommand() *cli.Command {
	add := &cli.Command{
		Name: "add", Usage: "let the jobs of an OIDC issuer exchange their tokens", ArgsUsage: "NAME",
		Action:                    addOIDCRule,
		DisableSliceFlagSeparator: true,
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "issuer", Required: true, Usage: "trust the issuer at `URL`"},
			&cli.StringFlag{Name: "audience", Required: true, Usage: "require `AUDIENCE` in the claim aud"},
			&cli.StringSliceFlag{Name: "claim", Usage: "require `NAME=VALUE`, where a final * matches any suffix"},
			&cli.StringSliceFlag{
				Name: "allow", Required: true,
				Usage: "permit `GRANTS:PREFIX`, where {CLAIM}/ stands for one path segment and {CLAIM:N}/ for N",
			},
			newNonEmptyFlag("max-ttl", "limit the lifetime of the tokens to `AGE` (default: 1h)"),
			newJSONFlag(),
		},
	}
	remove := &cli.Command{
		Name: "rm", Usage: "remove a rule and revoke the tokens that it has issued", ArgsUsage: "NAME",
		Action: func(ctx context.Context, command *cli.Command) error {
			route := "/v1/oidc/" + url.PathEscape(command.Args().First())
			return callAPI(ctx, command, http.MethodDelete, route, nil, nil)
		},
	}
	return &cli.Command{
		Name: "oidc", Usage: "add, list and remove the rules that trust OIDC issuers",
		Commands: []*cli.Command{add, newListingCommand("list the rules", "/v1/oidc", printOIDCRules), remove},
	}
}

func addOIDCRule(ctx context.Context, command *cli.Command) error {
	rule := schema.OIDCRule{
		Name: command.Args().First(), Issuer: command.String("issuer"), Audience: command.String("audience"),
		Claims: command.StringSlice("claim"), Allow: command.StringSlice("allow"), MaxTTL: command.String("max-ttl"),
	}
	printRule := func(w io.Writer, added *schema.OIDCRule) {
		printOIDCRules(w, &schema.OIDCRuleList{Rules: []schema.OIDCRule{*added}})
	}
	return printResponse(ctx, command, http.MethodPost, "/v1/oidc", rule, new(schema.OIDCRule), printRule)
}

func printOIDCRules(w io.Writer, list *schema.OIDCRuleList) {
	fmt.Fprintln(w, "ID\tNAME\tISSUER\tAUDIENCE\tMAX TTL\tCLAIMS\tALLOW")
	for _, rule := range list.Rules {
		fmt.Fprintf(w, "%s\t%s\t%s\t%q\t%s\t%s\t%s\n",
			rule.ID, rule.Name, rule.Issuer, rule.Audience, rule.MaxTTL, quoteAll(rule.Claims), quoteAll(rule.Allow))
	}
}

func quoteAll(values []string) string { return strings.Trim(fmt.Sprintf("%q", values), "[]") }
