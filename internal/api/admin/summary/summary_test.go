package summary_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/admin/summary"
)

func newStatus() *schema.Status {
	return &schema.Status{
		FileCount: 1200, ContentCount: 3, LogicalBytes: 800, DistinctBytes: 200, UncompressedBytes: 400,
		PhysicalBytes: 300, CapacityBytes: 1000, FreeBytes: 700,
		Redundancy: schema.Redundancy{
			Scheme: "rs(4,2)", EncodingQueuedCount: 3,
			ToleratedHostFailures: 1, ConvergedToleratedHostFailures: 2, ExpectedToleratedHostFailures: 2,
		},
		Nodes:  []schema.Node{{ID: "a", Liveness: "alive", Version: "v2"}, {ID: "b", Liveness: "alive", Version: "v2"}},
		Shards: []schema.Shard{{Voters: []string{"a", "b"}}, {Voters: []string{"b"}}},
	}
}

func TestFigures(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*schema.Status)
		expected map[string]string // "VALUE|NOTE" by label
	}{
		"before encoding": {func(*schema.Status) {}, map[string]string{
			"Files":                  "1,200|3 contents, deleted included",
			"Physical":               "300 B|redundancy included, 1.50x the distinct and deleted bytes",
			"Saved by deduplication": "600 B|75% of the logical bytes",
			"Saved by compression":   "100 B|25% of the uncompressed bytes",
			"Tolerates":              "1 host failure|2 for converged content",
			"Target scheme":          "rs(4,2)|for large content",
			"Encoding":               "3 queued|for the final scheme or disk",
			"Version":                "v2|",
		}},
		"empty cluster": {func(s *schema.Status) { *s = schema.Status{} }, map[string]string{
			"Physical":               "0 B|redundancy included",
			"Saved by deduplication": "0 B|0% of the logical bytes",
		}},
		"reclaimable content": {func(s *schema.Status) {
			s.LogicalBytes, s.ReclaimableBytes = 100,
				150
		}, map[string]string{
			"Distinct":               "50 B|",
			"Deleted":                "150 B|not yet reclaimed",
			"Saved by deduplication": "50 B|50% of the logical bytes",
		}},
		"deletes that the index has not applied": {func(s *schema.Status) { s.LogicalBytes = 30 }, map[string]string{
			"Distinct": "30 B|",
			"Deleted":  "170 B|not yet reclaimed, in the trash or in unfinished uploads",
		}},
		"shard without a quorum": {func(s *schema.Status) {
			s.Nodes[0].Liveness = "suspect"
		}, map[string]string{
			"Logical":                "≈ 800 B|no quorum in 1 shard",
			"Distinct":               "≤ 200 B|no quorum in 1 shard",
			"Saved by deduplication": "unknown|no quorum in 1 shard",
		}},
		"two zones": {func(s *schema.Status) { s.ZoneCount, s.ZoneAction = 2, "add a third" }, map[string]string{
			"Zone tolerance": "0 zone failures|add a third",
		}},
		"unreachable node": {func(s *schema.Status) {
			s.Nodes[1] = schema.Node{ID: "b", Liveness: "suspect"}
			s.LogicalBytes, s.ToleratedHostFailures, s.ConvergedToleratedHostFailures = 30, 0, 0
		}, map[string]string{
			"Distinct":               "≥ 200 B|no report from 1 shard",
			"Saved by deduplication": "unknown|no report from 1 shard",
			"Free space":             "≥ 700 B|no report from 1 node",
			"Tolerates":              "0 host failures|REDUCED from 2",
			"Version":                "unknown on 1 node, v2 on 1 node|",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			status, actual := newStatus(), map[string]string{}
			test.modify(status)
			for _, figure := range summary.ListFigures(status) {
				actual[figure.Label] = figure.Value + "|" + figure.Note
			}
			require.Subset(t, actual, test.expected)
		})
	}
}
