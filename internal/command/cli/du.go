package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

func newUsageCommand() *cli.Command {
	return &cli.Command{
		Name: "du", Usage: "show the size of a prefix, and of each directory directly under it", ArgsUsage: "[PREFIX]",
		Description: `End PREFIX with "/" to measure a directory. The last line has the totals.`,
		Flags: []cli.Flag{
			&cli.BoolFlag{Name: "summarize", Aliases: []string{"s"}, Usage: "show only the totals"}, newJSONFlag(),
		},
		Action: withClient(runUsage),
	}
}

func runUsage(ctx context.Context, command *cli.Command, remote *client.Client) error {
	report := schema.UsageReport{Children: []schema.Usage{}}
	query := url.Values{"prefix": {command.Args().First()}}
	getNext := func(page *schema.UsageReport) string { return page.Next }
	for page, err := range paging.WalkPages(ctx, remote, "/v1/usage", query, getNext) {
		if err != nil {
			return err
		}
		report.Usage = page.Usage
		if command.Bool("summarize") {
			break
		}
		report.Children = append(report.Children, page.Children...)
	}
	if report.FileCount == 0 {
		measure := func(ctx context.Context, command *cli.Command, remote *client.Client, part treePart) error {
			return measurePart(ctx, command, remote, part, &report)
		}
		if err := runInsideTree(ctx, command, remote, measure, nil); err != nil {
			return err
		}
	}
	return printValue(command, report, func(w io.Writer) { printUsages(w, append(report.Children, report.Usage)) })
}

func printUsages(w io.Writer, usages []schema.Usage) {
	fmt.Fprintln(w, "SIZE\tFILES\tQUOTA\tTRASH\tUPLOADS\tPREFIX")
	for _, usage := range usages {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%q\n",
			formatSize(usage.LogicalBytes), usage.FileCount, formatQuotas(&usage),
			formatOptionalSize(usage.TrashBytes), formatOptionalSize(usage.UploadBytes), usage.Prefix)
	}
}

// formatQuotas lists the quota of usage.Prefix, and then the inherited ones with their prefixes.
func formatQuotas(usage *schema.Usage) string {
	var texts []string
	if usage.QuotaBytes > 0 {
		texts = append(texts, formatQuota(&usage.LogicalBytes, usage.QuotaBytes))
	}
	for _, quota := range usage.InheritedQuotas {
		texts = append(texts, fmt.Sprintf("%s on %q", formatQuota(quota.LogicalBytes, quota.QuotaBytes), quota.Prefix))
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}

// formatQuota omits the percentage if logicalBytes is nil.
func formatQuota(logicalBytes *int64, quotaBytes int64) string {
	if logicalBytes == nil {
		return formatSize(quotaBytes)
	}
	return fmt.Sprintf("%d%% of %s", int(100*float64(*logicalBytes)/float64(quotaBytes)), formatSize(quotaBytes))
}

func formatOptionalSize(byteCount int64) string {
	if byteCount == 0 {
		return "-"
	}
	return formatSize(byteCount)
}
