package admin

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// BenchmarkLoad reports what the load adds to a status of 1,000 nodes and 7,000 shards that are all busy and slow.
func BenchmarkLoad(b *testing.B) {
	var status schema.Status
	var survey control.Survey
	latency := load.Latency{Rate: 123.456, P50: 1234567 * time.Nanosecond, P99: 123456789 * time.Nanosecond}
	slow := load.SlowRequests{Rate: 1.5, Time: 0.3}
	for _, name := range []string{"admission", "receive", "lookup", "probe", "seal", "link", "commit", "send"} {
		slow.Steps = append(slow.Steps, load.Step{Name: name, Time: 0.1})
	}
	for range 1000 {
		id, reported := core.NewShortID[core.NodeID](), load.Node{Requests: latency, SlowReads: slow, SlowWrites: slow}
		for range 8 {
			reported.AwaitedNodes = append(reported.AwaitedNodes, load.AwaitedNode{Node: id, Rate: 0.1})
		}
		for range 7 {
			led := core.NewShortID[shard.ID]()
			reported.Shards = append(reported.Shards, load.Shard{ID: uint64(led), Reads: latency, Writes: latency, Queueing: latency})
			status.Shards = append(status.Shards, schema.Shard{ID: led.String()})
		}
		status.Nodes = append(status.Nodes, schema.Node{ID: id.String()})
		survey.Reports = append(survey.Reports, control.Report{Node: id, Load: &reported})
	}
	before, err := json.Marshal(status)
	require.NoError(b, err)
	for b.Loop() {
		addLoad(&status, &survey)
	}
	after, err := json.Marshal(status)
	require.NoError(b, err)
	b.ReportMetric(float64(len(after)-len(before)), "JSON-bytes")
	b.ReportMetric(float64(len(codec.Encode(survey.Reports[0].Load))), "bytes/report")
}
