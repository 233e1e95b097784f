package summary

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// unknownValue replaces a difference of totals of which one may be partial.
const unknownValue = "unknown"

// unreported counts the nodes or the shards whose share of a total is missing or out of date.
type unreported struct {
	count int
	noun  string
	// prefix precedes such a total, and cause precedes the count in its note.
	prefix, cause string
}

// countUnreported returns the nodes that do not answer, the shards that have no other voter, and those without a quorum.
func countUnreported(status *schema.Status) (nodes, shards, stalled unreported) {
	isAlive := map[string]bool{}
	for _, node := range status.Nodes {
		if node.Liveness == "alive" {
			isAlive[node.ID] = true
		}
	}
	nodes = unreported{len(status.Nodes) - len(isAlive), "node", "≥ ", "no report from "}
	shards, stalled = unreported{0, "shard", "≥ ", "no report from "}, unreported{0, "shard", "≈ ", "no quorum in "}
	for _, shard := range status.Shards {
		liveCount := len(slices.DeleteFunc(slices.Clone(shard.Voters), func(id string) bool { return !isAlive[id] }))
		switch {
		case shard.Kind == "control":
		case liveCount == 0:
			shards.count++
		case 2*liveCount <= len(shard.Voters):
			stalled.count++
		}
	}
	return nodes, shards, stalled
}

// markPartial marks the value of figure as inexact if any report is missing.
func (u unreported) markPartial(figure schema.Figure) schema.Figure {
	if u.count == 0 {
		return figure
	}
	if figure.Value != unknownValue {
		figure.Value = u.prefix + figure.Value
	}
	figure.Note = u.cause + english.Plural(u.count, u.noun, "")
	return figure
}

func listSpaceFigures(status *schema.Status) []schema.Figure {
	nodes, shards, stalled := countUnreported(status)
	hasAllShards, distinct, deleted := shards.count == 0, shards, shards
	if hasAllShards {
		// A voter without a quorum may be behind, releases to or from its shard wait, and nobody measures what is reclaimable.
		shards, distinct, deleted = stalled, stalled, stalled
		distinct.prefix, deleted.prefix = "≤ ", "≥ "
	}
	// Content that no path names stays in DistinctBytes, and ReclaimableBytes covers only a part of it: not
	// unfinished uploads or the last 2 s of deletes. Files and the trash cannot have more distinct than logical bytes.
	retainedBytes, retainedName := status.LogicalBytes+status.TrashBytes, "logical"
	if status.TrashBytes > 0 {
		retainedName = "logical and trashed"
	}
	distinctBytes, deletedNote := status.DistinctBytes-status.ReclaimableBytes, "not yet reclaimed"
	if distinctBytes > retainedBytes && hasAllShards {
		distinctBytes, deletedNote = retainedBytes, "not yet reclaimed, in the trash or in unfinished uploads"
	}
	physicalNote := "redundancy included"
	if status.DistinctBytes > 0 && shards.count == 0 {
		ratio := float64(status.PhysicalBytes) / float64(status.DistinctBytes)
		physicalNote += fmt.Sprintf(", %.2fx the distinct and deleted bytes", ratio)
	}
	deduplication := describeSaving("deduplication", retainedName, retainedBytes, distinctBytes)
	if shards.count > 0 {
		deduplication.Value = unknownValue
	}
	compression := nodes.markPartial(
		describeSaving("compression", "uncompressed", status.UncompressedBytes, status.PhysicalBytes))
	if status.CompressionQueuedCount > 0 {
		appendNote(&compression, formatQueue(status.CompressionQueuedCount))
	}
	return []schema.Figure{
		shards.markPartial(schema.Figure{
			Name: "files", Label: "Files", Value: humanize.Comma(status.FileCount),
			Note: humanize.Comma(status.ContentCount) + " contents, deleted included",
		}),
		shards.markPartial(describeSize("logical", "Logical", status.LogicalBytes, "")),
		distinct.markPartial(describeSize("distinct", "Distinct", distinctBytes, "")),
		deleted.markPartial(describeSize("deleted", "Deleted", status.DistinctBytes-distinctBytes, deletedNote)),
		nodes.markPartial(describeSize("uncompressed", "Uncompressed", status.UncompressedBytes,
			"redundancy included")),
		nodes.markPartial(describeSize("physical", "Physical", status.PhysicalBytes, physicalNote)),
		shards.markPartial(deduplication),
		compression,
		nodes.markPartial(schema.Figure{
			Name: "free", Label: "Free space", Value: formatSize(status.FreeBytes),
			Note: formatShare(status.FreeBytes, status.CapacityBytes, formatSize(status.CapacityBytes)),
		}),
	}
}

func describeSize(name, label string, byteCount int64, note string) schema.Figure {
	return schema.Figure{Name: name, Label: label, Value: formatSize(byteCount), Note: note, Bytes: &byteCount}
}

func describeSaving(method, originalName string, originalBytes, remainingBytes int64) schema.Figure {
	savedBytes := max(originalBytes-remainingBytes, 0)
	return schema.Figure{
		Name: method, Label: "Saved by " + method, Value: formatSize(savedBytes),
		Note: formatShare(savedBytes, originalBytes, "the "+originalName+" bytes"),
	}
}

func formatShare(partBytes, totalBytes int64, totalName string) string {
	return fmt.Sprintf("%d%% of %s", int(100*float64(partBytes)/float64(max(totalBytes, 1))), totalName)
}
