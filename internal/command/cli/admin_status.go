package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func newStatusCommand() *cli.Command {
	return &cli.Command{
		Name: "status", Usage: "show the cluster's health and savings", Flags: []cli.Flag{newJSONFlag()},
		Action: func(ctx context.Context, command *cli.Command) error {
			return printResponse(ctx, command, http.MethodGet, "/v1/status", nil, new(schema.Status), printStatus)
		},
	}
}

func printStatus(w io.Writer, status *schema.Status) {
	health := map[bool]string{true: "healthy", false: "NOT healthy"}[status.Healthy]
	fmt.Fprintf(w, "Cluster\t%s, %s, %s, %d shards\n", status.ClusterID, health, english.Plural(len(status.Nodes), "node", ""), len(status.Shards))
	fmt.Fprintf(w, "Files\t%s (%s distinct)\n", humanize.Comma(status.FileCount), humanize.Comma(status.ContentCount))
	referencedBytes := status.DistinctBytes - status.ReclaimableBytes
	fmt.Fprintf(w, "Logical\t%s\nDistinct\t%s", formatSize(status.LogicalBytes), formatSize(referencedBytes))
	printSaving(w, "deduplicated", status.LogicalBytes, referencedBytes)
	if status.ReclaimableBytes > 0 {
		fmt.Fprintf(w, "\nDeleted\t%s, not yet reclaimed", formatSize(status.ReclaimableBytes))
	}
	fmt.Fprintf(w, "\nPhysical\t%s, redundancy included", formatSize(status.PhysicalBytes))
	printSaving(w, "compressed", status.UncompressedBytes, status.PhysicalBytes)
	fmt.Fprintf(w, "\nFree\t%s\n", formatSize(status.FreeBytes))
	if status.CompressionQueuedCount > 0 {
		fmt.Fprintf(w, "Compression\t%s queued\n", humanize.Comma(status.CompressionQueuedCount))
	}
	printRedundancy(w, &status.Redundancy)
	if status.RepairQueuedCount > 0 {
		fmt.Fprintf(w, "Repair\t%s queued\n", humanize.Comma(status.RepairQueuedCount))
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(w, "\nProblem\t%s\nAction\t%s\n", problem.Message, problem.Action)
	}
}

func printRedundancy(w io.Writer, status *schema.Redundancy) {
	fmt.Fprintf(w, "Scheme\t%s for large content", status.Scheme)
	if status.SchemeLimitedByZones {
		fmt.Fprint(w, ", limited by the zones")
	}
	fmt.Fprintf(w, "\nTolerates\t%s", english.Plural(status.ToleratedHostFailures, "host failure", ""))
	if status.ConvergedToleratedHostFailures > status.ToleratedHostFailures {
		fmt.Fprintf(w, ", %d for converged content", status.ConvergedToleratedHostFailures)
	}
	if status.ConvergedToleratedHostFailures < status.ExpectedToleratedHostFailures {
		fmt.Fprintf(w, ", REDUCED from %d", status.ExpectedToleratedHostFailures)
	}
	fmt.Fprintln(w)
	if status.EncodingQueuedCount > 0 {
		fmt.Fprintf(w, "Encoding\t%s queued\n", humanize.Comma(status.EncodingQueuedCount))
	}
}

func printSaving(w io.Writer, method string, originalBytes, remainingBytes int64) {
	if originalBytes > remainingBytes && remainingBytes > 0 {
		ratio := float64(originalBytes) / float64(remainingBytes)
		fmt.Fprintf(w, " (%s %.2fx), saving %s", method, ratio, formatSize(originalBytes-remainingBytes))
	}
}

// fsckReport is the part of fsck.Report that the text output shows.
type fsckReport struct {
	Converged  bool  `json:"converged"`
	LinkCount  int64 `json:"link_count"`
	RefCount   int64 `json:"ref_count"`
	EntryCount int64 `json:"entry_count"`
	BlobCount  int64 `json:"blob_count"`
	Problems   map[string]struct {
		Count    int64    `json:"count"`
		Examples []string `json:"examples"`
	} `json:"problems"`
}

func newFsckCommand() *cli.Command {
	return &cli.Command{
		Name: "fsck", Usage: "audit links, refs, entries and blobs; exit 0 only if they have converged",
		Flags: []cli.Flag{newJSONFlag(), &cli.BoolFlag{Name: "verify", Usage: "also reread and hash every stored byte"}},
		Action: func(ctx context.Context, command *cli.Command) error {
			var report fsckReport
			err := printResponse(ctx, command, http.MethodGet, fmt.Sprint("/v1/fsck?verify=", command.Bool("verify")), nil, &report, printFsckReport)
			switch {
			case err != nil || report.Converged:
				return err
			case report.Problems["lost_entries"].Count > 0 || report.Problems["dangling_links"].Count > 0:
				return errors.New("some files may be unreadable; start any node that is down, then save again or delete the paths that remain in lost_entries and dangling_links")
			}
			return errors.New("the cluster has not converged; pending, queued, unencoded, misplaced and unreclaimed items clear by themselves")
		},
	}
}

func printFsckReport(w io.Writer, report *fsckReport) {
	fmt.Fprintf(w, "Links\t%d\nRefs\t%d\nEntries\t%d\nBlobs\t%d\nConverged\t%t\n", report.LinkCount, report.RefCount, report.EntryCount, report.BlobCount, report.Converged)
	for _, name := range slices.Sorted(maps.Keys(report.Problems)) {
		fmt.Fprintf(w, "\n%s: %d\n", name, report.Problems[name].Count)
		for _, example := range report.Problems[name].Examples {
			fmt.Fprintf(w, "  %s\n", example)
		}
	}
}
