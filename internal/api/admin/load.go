package admin

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/platform/load"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	hottestCount = 5
	// minHotRate is the operations per second below which a node or a shard is idle.
	minHotRate = 1
)

// addLoad leaves the status without a load if no report has one, as before core.Version5.
func addLoad(status *schema.Status, survey *control.Survey) {
	total := schema.Load{SlowSeconds: float32(load.SlowThreshold.Seconds())}
	nodes, shards := map[string]schema.NodeLoad{}, map[string]schema.ShardLoad{}
	var slowReads, slowWrites []load.SlowRequests
	awaitedRates := map[string]float32{}
	for index := range survey.Reports {
		report := &survey.Reports[index]
		if report.Load == nil {
			continue
		}
		nodes[report.Node.String()] = describeNodeLoad(report.Load, shards)
		total.RequestsPerSecond += report.Load.Requests.Rate
		slowReads, slowWrites = append(slowReads, report.Load.SlowReads), append(slowWrites, report.Load.SlowWrites)
		for _, awaited := range report.Load.AwaitedNodes {
			awaitedRates[awaited.Node.String()] += awaited.Rate
		}
	}
	if len(nodes) == 0 {
		return
	}
	total.SlowReads, total.SlowWrites = mergeSlowRequests(slowReads), mergeSlowRequests(slowWrites)
	for index := range status.Nodes {
		node := &status.Nodes[index]
		node.Load = nodes[node.ID]
		if rate := awaitedRates[node.ID]; rate > 0 { // An overloaded node may be too slow to report.
			node.Load.AwaitedFraction = rate / (total.SlowReads.PerSecond + total.SlowWrites.PerSecond)
		}
	}
	for index := range status.Shards {
		status.Shards[index].Load = shards[status.Shards[index].ID]
	}
	total.HottestNodes = listHottest(status.Nodes, func(node *schema.Node) (string, float32, float32) {
		return node.ID, node.Load.AwaitedFraction, node.Load.OperationsPerSecond + node.Load.Requests.PerSecond
	})
	total.HottestShards = listHottest(status.Shards, func(described *schema.Shard) (string, float32, float32) {
		return described.ID, 0, described.Load.CountOperations()
	})
	status.Load = &total
}

// describeNodeLoad adds the node's shards to shards. Of the two leaders around a handover, the busier one counts.
func describeNodeLoad(reported *load.Node, shards map[string]schema.ShardLoad) schema.NodeLoad {
	node := schema.NodeLoad{CPUCores: reported.CPUCores, Requests: describeLatency(reported.Requests)}
	for _, led := range reported.Shards {
		current := schema.ShardLoad{
			Reads: describeLatency(led.Reads), Writes: describeLatency(led.Writes), Queueing: describeLatency(led.Queueing),
		}
		node.OperationsPerSecond += current.CountOperations()
		node.QueueingP99Seconds = max(node.QueueingP99Seconds, current.Queueing.P99Seconds)
		id := shard.ID(led.ID).String()
		if other := shards[id]; current.CountOperations() > other.CountOperations() {
			shards[id] = current
		}
	}
	return node
}

func describeLatency(latency load.Latency) schema.Latency {
	return schema.Latency{
		PerSecond: latency.Rate, P50Seconds: float32(latency.P50.Seconds()), P99Seconds: float32(latency.P99.Seconds()),
	}
}

func mergeSlowRequests(parts []load.SlowRequests) schema.SlowRequests {
	merged, stepTimes := schema.SlowRequests{Steps: []schema.Step{}}, map[string]float32{}
	var totalTime float32
	for _, part := range parts {
		merged.PerSecond, totalTime = merged.PerSecond+part.Rate, totalTime+part.Time
		for _, step := range part.Steps {
			stepTimes[step.Name] += step.Time
		}
	}
	if merged.PerSecond == 0 {
		return merged
	}
	merged.MeanSeconds = totalTime / merged.PerSecond
	for _, name := range slices.Sorted(maps.Keys(stepTimes)) {
		merged.Steps = append(merged.Steps, schema.Step{Name: name, MeanSeconds: stepTimes[name] / merged.PerSecond})
	}
	slices.SortStableFunc(merged.Steps, func(a, b schema.Step) int { return cmp.Compare(b.MeanSeconds, a.MeanSeconds) })
	return merged
}

// listHottest orders items by the share of the slow requests that wait for them, and then by their rate.
func listHottest[Item any](items []Item, describe func(*Item) (id string, awaitedFraction, rate float32)) []string {
	type ranked struct {
		id                    string
		awaitedFraction, rate float32
	}
	var active []ranked
	for index := range items {
		if id, awaitedFraction, rate := describe(&items[index]); awaitedFraction > 0 || rate >= minHotRate {
			active = append(active, ranked{id, awaitedFraction, rate})
		}
	}
	slices.SortStableFunc(active, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.awaitedFraction, a.awaitedFraction), cmp.Compare(b.rate, a.rate))
	})
	ids := []string{}
	for _, item := range active[:min(len(active), hottestCount)] {
		ids = append(ids, item.id)
	}
	return ids
}
