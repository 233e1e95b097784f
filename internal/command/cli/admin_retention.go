package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newRetentionCommand() *cli.Command {
	return &cli.Command{Name: "retention", Usage: "expire files by prefix and age", Commands: []*cli.Command{
		{
			Name: "set", Usage: "delete the files under a prefix once they reach an age such as 12h or 30d",
			ArgsUsage:   "PREFIX AGE",
			Description: "Only the rule with the longest matching prefix applies to a path.",
			Flags: []cli.Flag{
				&cli.BoolFlag{Name: "since-read", Usage: "measure the age from the last read or write"},
				&cli.IntFlag{
					Name: "keep-last", Config: cli.IntegerConfig{Base: 10},
					Usage: "keep the newest `N` directories under PREFIX, and tags of each repository",
				},
				&cli.BoolFlag{Name: "untagged", Usage: "delete only images without a tag"},
				&cli.BoolFlag{Name: "files-only", Usage: "delete no images"},
				&cli.BoolFlag{Name: "dry-run", Usage: "show what the rule would delete now, and set nothing"},
				newAllPathsFlag(),
				newJSONFlag(),
			},
			Before: requirePolicyPrefix, Action: setRetentionRule,
		},
		newListingCommand("list the rules", "/v1/retention", func(w io.Writer, list *schema.RuleList) {
			fmt.Fprintln(w, "PREFIX\tAGE\tOPTIONS")
			for _, rule := range list.Rules {
				fmt.Fprintf(w, "%q\t%s\t%s\n", rule.Prefix, rule.MaxAge, strings.Join(rule.ListOptions(), " "))
			}
		}),
		newPolicyRemovalCommand("remove the rule for a prefix", "/v1/retention"),
	}}
}

func setRetentionRule(ctx context.Context, command *cli.Command) error {
	query := url.Values{
		"prefix":     {command.Args().Get(0)},
		"max_age":    {command.Args().Get(1)},
		"since_read": {strconv.FormatBool(command.Bool("since-read"))},
		"keep_last":  {strconv.Itoa(command.Int("keep-last"))},
		"untagged":   {strconv.FormatBool(command.Bool("untagged"))},
		"files_only": {strconv.FormatBool(command.Bool("files-only"))},
	}.Encode()
	if !command.Bool("dry-run") {
		return callAPI(ctx, command, http.MethodPut, "/v1/retention?"+query, nil, nil)
	}
	return printResponse(ctx, command, http.MethodGet, "/v1/retention/preview?"+query, nil,
		new(schema.RulePreview), printPreview)
}

func printPreview(w io.Writer, preview *schema.RulePreview) {
	files := english.Plural(int(preview.FileCount), "file", "")
	fmt.Fprintf(w, "The rule would now delete %s of %s in all.\n", files, formatSize(preview.LogicalBytes))
	printExamples(w, preview.Examples, preview.FileCount)
	if count := preview.TagCount + preview.ImageCount; count > 0 {
		tags := english.Plural(int(preview.TagCount), "tag", "")
		fmt.Fprintf(w, "It would also delete %s and %s.\n", tags, english.Plural(int(preview.ImageCount), "image", ""))
		printExamples(w, preview.ImageExamples, count)
	}
}

func printExamples(w io.Writer, examples []string, totalCount int64) {
	for _, example := range examples {
		fmt.Fprintf(w, "  %q\n", example)
	}
	if remaining := totalCount - int64(len(examples)); remaining > 0 {
		fmt.Fprintf(w, "  and %d more\n", remaining)
	}
}
