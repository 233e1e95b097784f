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
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newRetentionCommand() *cli.Command {
	return &cli.Command{Name: "retention", Usage: "expire files by prefix, age and size", Commands: []*cli.Command{
		{
			Name: "set", Usage: "delete the files under a prefix once they reach an age such as 12h or 30d, or exceed a size",
			ArgsUsage:   "PREFIX [AGE]",
			Description: "Only the rule with the longest matching prefix applies to a path.",
			Flags: []cli.Flag{
				&cli.StringFlag{Name: "max-size", Usage: "evict the least recently used files beyond `SIZE`, such as 500GiB"},
				&cli.StringFlag{
					Name: "keep-reported", DefaultText: "3h",
					Usage: "keep a blob for `AGE` after the gRPC cache has stored it or reported it present",
				},
				&cli.BoolFlag{Name: "since-read", Usage: "measure the age from the last read or write"},
				&cli.IntFlag{
					Name: "keep-last", Config: cli.IntegerConfig{Base: 10},
					Usage: "keep a directory, file or tag until `N` others were created after its last write",
				},
				&cli.BoolFlag{Name: "untagged", Usage: "delete only images without a tag"},
				&cli.BoolFlag{Name: "files-only", Usage: "delete no images"},
				&cli.BoolFlag{Name: "dry-run", Usage: "show what the rule would delete now, and set nothing"},
				newAllPathsFlag(),
				newJSONFlag(),
			},
			Before: requirePolicyPrefix, Action: setRetentionRule,
		},
		newListingCommand("list the rules", "/v1/retention?usage=true", printRules),
		{
			Name: "pause", Usage: "stop all rules that cover any path under a prefix", ArgsUsage: "PREFIX",
			Flags: []cli.Flag{newAllPathsFlag(), newJSONFlag()}, Before: requirePolicyPrefix, Action: setRulePause,
		},
		{
			Name: "resume", Usage: "resume the paused rules of a prefix and of all longer ones", ArgsUsage: "PREFIX",
			Flags: []cli.Flag{
				&cli.BoolFlag{Name: "dry-run", Usage: "show what each rule would delete now, and resume none"},
				newAllPathsFlag(), newJSONFlag(),
			},
			Before: requirePolicyPrefix, Action: resumeRules,
		},
		newPolicyRemovalCommand("remove the rule for a prefix", "/v1/retention"),
	}}
}

func printRules(w io.Writer, list *schema.RuleList) {
	fmt.Fprintln(w, "PREFIX\tAGE\tOPTIONS\tSTATE")
	for _, rule := range list.Rules {
		state := rule.FormatState()
		if rule.LogicalBytes != nil {
			state += ", " + formatSize(*rule.LogicalBytes) + " used"
		}
		fmt.Fprintf(w, "%q\t%s\t%s\t%s\n", rule.Prefix, cmp.Or(rule.MaxAge, "-"), strings.Join(rule.ListOptions(), " "), state)
	}
}

// setRulePause calls the route that has the name of command.
func setRulePause(ctx context.Context, command *cli.Command) error {
	route := "/v1/retention/" + command.Name + "?prefix=" + url.QueryEscape(command.Args().First())
	return printResponse(ctx, command, http.MethodPost, route, nil, new(schema.RuleList), printRules)
}

// rulePreview is a record of "retention resume --dry-run".
type rulePreview struct {
	Prefix string `json:"prefix"`
	schema.RulePreview
}

func resumeRules(ctx context.Context, command *cli.Command) error {
	if !command.Bool("dry-run") {
		return setRulePause(ctx, command)
	}
	var list schema.RuleList
	if err := callAPI(ctx, command, http.MethodGet, "/v1/retention", nil, &list); err != nil {
		return err
	}
	var previews []rulePreview
	for _, rule := range list.Rules {
		if !rule.Paused || !strings.HasPrefix(rule.Prefix, command.Args().First()) {
			continue
		}
		preview, route := rulePreview{Prefix: rule.Prefix}, "/v1/retention/preview?"+formatRuleQuery(rule)
		if err := callAPI(ctx, command, http.MethodGet, route, nil, &preview.RulePreview); err != nil {
			return err
		}
		previews = append(previews, preview)
	}
	if len(previews) == 0 {
		fmt.Fprintf(command.Root().ErrWriter, "dedupvol: no rule under %q is paused\n", command.Args().First())
	}
	return printRecords(command, "", previews, func(w io.Writer, preview rulePreview) {
		fmt.Fprintf(w, "%q: ", preview.Prefix)
		printPreview(w, &preview.RulePreview)
	})
}

func formatRuleQuery(rule schema.Rule) string {
	query := url.Values{
		"prefix":     {rule.Prefix},
		"since_read": {strconv.FormatBool(rule.SinceRead)},
		"keep_last":  {strconv.Itoa(rule.KeepLast)},
		"untagged":   {strconv.FormatBool(rule.Untagged)},
		"files_only": {strconv.FormatBool(rule.FilesOnly)},
	}
	if rule.MaxAge != "" {
		query.Set("max_age", rule.MaxAge)
	}
	if rule.MaxBytes != 0 {
		query.Set("max_bytes", strconv.FormatInt(rule.MaxBytes, 10))
	}
	if rule.KeepReported != "" {
		query.Set("keep_reported", rule.KeepReported)
	}
	return query.Encode()
}

// warnOfInactiveRule tells the operator who has set the rule of prefix if that deletes nothing yet.
func warnOfInactiveRule(ctx context.Context, command *cli.Command, prefix string) {
	var list schema.RuleList
	_ = callAPI(ctx, command, http.MethodGet, "/v1/retention", nil, &list) // The rule is set in any case.
	for _, rule := range list.Rules {
		if rule.Prefix == prefix && (rule.Paused || rule.AwaitsUpgrade) {
			fmt.Fprintf(command.Root().ErrWriter, "dedupvol: the rule deletes nothing until you run `dedupvol %s`\n",
				rule.GetActivatingCommand())
		}
	}
}

// parseMaxSize returns zero without --max-size. It refuses empty values, as from an unset shell variable.
func parseMaxSize(command *cli.Command) (int64, error) {
	switch {
	case command.Args().Get(1) == "" && command.NArg() > 1:
		return 0, fmt.Errorf("AGE is empty; see %s --help", command.FullName())
	case command.IsSet("keep-reported") && command.String("keep-reported") == "":
		return 0, errors.New("--keep-reported is empty")
	case command.IsSet("max-size"):
		size, err := parseSize("--max-size", command.String("max-size"))
		if err == nil && size == 0 {
			err = fmt.Errorf("--max-size %q is less than 1 byte", command.String("max-size"))
		}
		return size, err
	case command.NArg() < 2:
		return 0, fmt.Errorf("a rule needs an AGE or --max-size; see %s --help", command.FullName())
	}
	return 0, nil
}

func setRetentionRule(ctx context.Context, command *cli.Command) error {
	maxBytes, err := parseMaxSize(command)
	if err != nil {
		return err
	}
	query := formatRuleQuery(schema.Rule{
		MaxBytes: maxBytes, KeepReported: command.String("keep-reported"),
		Prefix: command.Args().Get(0), MaxAge: command.Args().Get(1), SinceRead: command.Bool("since-read"),
		KeepLast: command.Int("keep-last"), Untagged: command.Bool("untagged"), FilesOnly: command.Bool("files-only"),
	})
	if !command.Bool("dry-run") {
		err := callAPI(ctx, command, http.MethodPut, "/v1/retention?"+query, nil, nil)
		if err == nil {
			warnOfInactiveRule(ctx, command, command.Args().First())
		}
		return err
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
