package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newQuotaCommand() *cli.Command {
	return &cli.Command{Name: "quota", Usage: "limit the logical bytes under a prefix", Commands: []*cli.Command{
		{
			Name: "set", Usage: "refuse saves beyond a size such as 500GiB or 20TB", ArgsUsage: "PREFIX SIZE",
			Flags: []cli.Flag{newAllPathsFlag()}, Before: requirePolicyPrefix, Action: setQuota,
		},
		newListingCommand("list the quotas and their use", "/v1/quotas", func(w io.Writer, list *schema.QuotaList) {
			printUsages(w, list.Quotas)
		}),
		newPolicyRemovalCommand("remove the quota of a prefix", "/v1/quotas"),
	}}
}

func setQuota(ctx context.Context, command *cli.Command) error {
	byteCount, err := parseSize("SIZE", command.Args().Get(1))
	if err != nil {
		return err
	}
	query := url.Values{"prefix": {command.Args().First()}, "quota_bytes": {strconv.FormatInt(byteCount, 10)}}
	return callAPI(ctx, command, http.MethodPut, "/v1/quotas?"+query.Encode(), nil, nil)
}

func newProtectCommand() *cli.Command {
	return &cli.Command{
		Name: "protect", Usage: "guard a prefix against deletes and overwrites",
		Commands: []*cli.Command{
			{
				Name: "set", Usage: "make a prefix immutable, or give it a trash", ArgsUsage: "PREFIX",
				Description: "An option that is omitted keeps its value. --immutable=false and --trash 0 turn one off.",
				Flags: []cli.Flag{
					&cli.BoolFlag{
						Name: "immutable", Usage: "let paths and tags be created, but not changed or deleted",
					},
					newNonEmptyFlag("trash", "keep deleted and overwritten files and images for `AGE`, such as 7d"),
					newAllPathsFlag(),
				},
				Before: requirePolicyPrefix, Action: setProtection,
			},
			newListingCommand("list the protected prefixes", "/v1/protections", func(
				w io.Writer, list *schema.ProtectionList,
			) {
				fmt.Fprintln(w, "PREFIX\tIMMUTABLE\tTRASH")
				for _, protection := range list.Protections {
					fmt.Fprintf(w, "%q\t%t\t%s\n",
						protection.Prefix, protection.Immutable, cmp.Or(protection.TrashAge, "-"))
				}
			}),
			newPolicyRemovalCommand("remove the protection of a prefix; what is in the trash stays", "/v1/protections"),
		},
	}
}

func setProtection(ctx context.Context, command *cli.Command) error {
	if !command.IsSet("immutable") && !command.IsSet("trash") {
		return errors.New("give --immutable, --trash AGE, or both")
	}
	query := url.Values{"prefix": {command.Args().First()}}
	if command.IsSet("immutable") {
		query.Set("immutable", strconv.FormatBool(command.Bool("immutable")))
	}
	if command.IsSet("trash") {
		query.Set("trash_age", command.String("trash"))
	}
	return callAPI(ctx, command, http.MethodPut, "/v1/protections?"+query.Encode(), nil, nil)
}

func newAllPathsFlag() cli.Flag {
	return &cli.BoolFlag{Name: "all-paths", Usage: "accept an empty path or prefix, which means the whole volume"}
}

// requirePolicyPrefix is requireArguments for a command that an unset shell variable must not apply to all paths.
func requirePolicyPrefix(ctx context.Context, command *cli.Command) (context.Context, error) {
	if command.Args().Present() && command.Args().First() == "" && !command.Bool("all-paths") {
		return ctx, errors.New("PREFIX is empty; add --all-paths for a policy that matches every path")
	}
	return requireArguments(ctx, command)
}

func newPolicyRemovalCommand(usage, route string) *cli.Command {
	return &cli.Command{
		Name: "rm", Usage: usage, ArgsUsage: "PREFIX",
		Flags: []cli.Flag{newAllPathsFlag()}, Before: requirePolicyPrefix,
		Action: func(ctx context.Context, command *cli.Command) error {
			return callAPI(ctx, command, http.MethodDelete,
				route+"?prefix="+url.QueryEscape(command.Args().First()), nil, nil)
		},
	}
}
