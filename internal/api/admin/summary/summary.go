// Package summary derives the figures that both `dedupvol status` and the status page display. It performs no I/O.
package summary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

// ListFigures returns the figures of status in display order. It ignores status.Summary.
func ListFigures(status *schema.Status) []schema.Figure {
	figures := slices.Concat(listSpaceFigures(status), listRetentionFigures(status.InactiveRules),
		listEvictionFigures(status.OversizedRuleCount), listMaintenanceFigures(status.Nodes),
		[]schema.Figure{describeTolerance(&status.Redundancy)}, listDomainFigures(&status.Redundancy))
	return append(figures, describeScheme(&status.Redundancy),
		schema.Figure{
			Name: "encoding", Label: "Encoding", Value: formatQueue(status.EncodingQueuedCount),
			Note: "for the final scheme or disk" + formatBacklogAge(status.EncodingBacklogSeconds),
		},
		schema.Figure{
			Name: "repair", Label: "Repair", Value: formatQueue(status.RepairQueuedCount),
			Note: formatSize(status.RepairCopiedBytes) + " copied since the nodes started" + formatDeferredCount(status.RepairDeferredCount),
		},
		describeVersions(status))
}

func describeTolerance(redundancy *schema.Redundancy) schema.Figure {
	current, converged := redundancy.ToleratedHostFailures, redundancy.ConvergedToleratedHostFailures
	figure := schema.Figure{
		Name: "tolerance", Label: "Tolerates", Value: english.Plural(current, "host failure", ""),
		IsWarning: converged < redundancy.ExpectedToleratedHostFailures,
	}
	if converged > current {
		appendNote(&figure, strconv.Itoa(converged)+" for converged content")
	}
	if figure.IsWarning {
		appendNote(&figure, "REDUCED from "+strconv.Itoa(redundancy.ExpectedToleratedHostFailures))
	}
	return figure
}

// describeScheme names a target: the status does not say whether any content has that scheme.
func describeScheme(redundancy *schema.Redundancy) schema.Figure {
	figure := schema.Figure{Name: "scheme", Label: "Target scheme", Value: redundancy.Scheme, Note: "for large content"}
	if redundancy.SchemeLimitedByZones {
		appendNote(&figure, "limited by the zones")
	}
	return figure
}

func describeVersions(status *schema.Status) schema.Figure {
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[cmp.Or(node.Version, "unknown")]++
	}
	versions := slices.Sorted(maps.Keys(nodeCounts))
	if len(versions) > 1 {
		for index, version := range versions {
			versions[index] = fmt.Sprintf("%s on %s", version, english.Plural(nodeCounts[version], "node", ""))
		}
	}
	figure := schema.Figure{Name: "version", Label: "Version", Value: strings.Join(versions, ", ")}
	if status.ClusterVersion == int(core.MinVersion) {
		figure.Note = "the upgrade is not finalized; see `dedupvol upgrade status`"
	}
	return figure
}

func appendNote(figure *schema.Figure, text string) {
	if figure.Note != "" {
		figure.Note += ", "
	}
	figure.Note += text
}

// formatBacklogAge omits the delay that every encoding has.
func formatBacklogAge(seconds int64) string {
	if seconds < 60 {
		return ""
	}
	return fmt.Sprintf("; the oldest was saved %d min ago", seconds/60)
}

func formatQueue(queuedCount int64) string { return humanize.Comma(queuedCount) + " queued" }

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }
