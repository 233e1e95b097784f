package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"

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
	return printValue(command, report, func(w io.Writer) { printUsages(w, append(report.Children, report.Usage)) })
}

func printUsages(w io.Writer, usages []schema.Usage) {
	fmt.Fprintln(w, "SIZE\tFILES\tQUOTA\tTRASH\tUPLOADS\tPREFIX")
	for _, usage := range usages {
		quota := "-"
		if usage.QuotaBytes > 0 {
			percentage := 100 * float64(usage.LogicalBytes) / float64(usage.QuotaBytes)
			quota = fmt.Sprintf("%.0f%% of %s", percentage, formatSize(usage.QuotaBytes))
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%q\n", formatSize(usage.LogicalBytes), usage.FileCount, quota,
			formatOptionalSize(usage.TrashBytes), formatOptionalSize(usage.UploadBytes), usage.Prefix)
	}
}

func formatOptionalSize(byteCount int64) string {
	if byteCount == 0 {
		return "-"
	}
	return formatSize(byteCount)
}
