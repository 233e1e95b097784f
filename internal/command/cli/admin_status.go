package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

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
	fmt.Fprintf(w, "Cluster\t%s, %s, %s, %d shards\n",
		status.ClusterID, health, english.Plural(len(status.Nodes), "node", ""), len(status.Shards))
	for _, figure := range status.Summary {
		fmt.Fprintf(w, "%s\t%s", figure.Label, figure.Value)
		if figure.Note != "" {
			fmt.Fprintf(w, " (%s)", figure.Note)
		}
		fmt.Fprintln(w)
	}
	printLoad(w, status)
	for _, problem := range status.Problems {
		fmt.Fprintf(w, "\nProblem\t%s\nAction\t%s\n", problem.Message, problem.Action)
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
		Flags: []cli.Flag{
			newJSONFlag(), &cli.BoolFlag{Name: "verify", Usage: "also reread and hash every stored byte"},
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			var report fsckReport
			err := printResponse(ctx, command, http.MethodGet, fmt.Sprint("/v1/fsck?verify=", command.Bool("verify")),
				nil, &report, printFsckReport)
			switch {
			case err != nil || report.Converged:
				return err
			case report.Problems["diverged_replicas"].Count > 0:
				return errors.New("the replicas of a shard differ; run `dedupvol status` for the remedy")
			case report.Problems["lost_entries"].Count > 0 || report.Problems["dangling_links"].Count > 0:
				return errors.New("some files may be unreadable; " +
					"start any node that is down, and run `dedupvol recover resume` if there are dangling_links, " +
					"then save again or delete the paths that remain in lost_entries")
			}
			return errors.New("the cluster has not converged; " +
				"pending, queued, unencoded, misplaced and unreclaimed items clear by themselves")
		},
	}
}

func printFsckReport(w io.Writer, report *fsckReport) {
	fmt.Fprintf(w, "Links\t%d\nRefs\t%d\nEntries\t%d\nBlobs\t%d\nConverged\t%t\n",
		report.LinkCount, report.RefCount, report.EntryCount, report.BlobCount, report.Converged)
	for _, name := range slices.Sorted(maps.Keys(report.Problems)) {
		fmt.Fprintf(w, "\n%s: %d\n", name, report.Problems[name].Count)
		for _, example := range report.Problems[name].Examples {
			fmt.Fprintf(w, "  %s\n", example)
		}
	}
}
