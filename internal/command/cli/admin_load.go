package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

const maxPrintedSteps = 4

// printLoad prints nothing for an idle cluster.
func printLoad(w io.Writer, status *schema.Status) {
	load := status.Load
	if load == nil || len(load.HottestNodes) == 0 {
		return
	}
	fmt.Fprintf(w, "\nSmall requests\t%s/s\n", formatRate(load.RequestsPerSecond))
	fmt.Fprintf(w, "Writes over %s\t%s\n", formatSeconds(load.SlowSeconds), formatSlowRequests(&load.SlowWrites))
	fmt.Fprintf(w, "Reads over %s\t%s\n", formatSeconds(load.SlowSeconds), formatSlowRequests(&load.SlowReads))

	nodes := map[string]schema.Node{}
	for _, node := range status.Nodes {
		nodes[node.ID] = node
	}
	fmt.Fprintln(w, "\nHOTTEST HOSTS\tAWAITED BY\tCORES\tREQUESTS/S\tP99\tSHARD OPS/S\tQUEUEING P99")
	for _, id := range load.HottestNodes {
		node := nodes[id].Load
		fmt.Fprintf(w, "%s\t%.0f%%\t%.2f\t%s\t%s\t%s\t%s\n", nodes[id].Host, 100*node.AwaitedFraction, node.CPUCores,
			formatRate(node.Requests.PerSecond), formatSeconds(node.Requests.P99Seconds),
			formatRate(node.OperationsPerSecond), formatSeconds(node.QueueingP99Seconds))
	}
	if len(load.HottestShards) > 0 {
		fmt.Fprintln(w, "\nHOTTEST SHARDS\tLEADER\tREADS/S\tP99\tWRITES/S\tP99\tQUEUEING P99\tFIRST KEY")
	}
	for _, id := range load.HottestShards {
		index := slices.IndexFunc(status.Shards, func(shard schema.Shard) bool { return shard.ID == id })
		if index < 0 {
			continue
		}
		shard := &status.Shards[index]
		start := shard.Start
		if shard.Kind == "index" {
			start = start[:min(len(start), 8)]
		}
		fmt.Fprintf(w, "%s %s\t%s\t%s\t%s\t%s\t%s\t%s\t%q\n", shard.Kind, id, cmp.Or(nodes[shard.Leader].Host, "-"),
			formatRate(shard.Load.Reads.PerSecond), formatSeconds(shard.Load.Reads.P99Seconds),
			formatRate(shard.Load.Writes.PerSecond), formatSeconds(shard.Load.Writes.P99Seconds),
			formatSeconds(shard.Load.Queueing.P99Seconds), start)
	}
}

func formatSlowRequests(slow *schema.SlowRequests) string {
	if slow.PerSecond == 0 {
		return "none"
	}
	parts := []string{"mean " + formatSeconds(slow.MeanSeconds)}
	for _, step := range slow.Steps[:min(len(slow.Steps), maxPrintedSteps)] {
		parts = append(parts, step.Name+" "+formatSeconds(step.MeanSeconds))
	}
	return fmt.Sprintf("%s/s (%s)", formatRate(slow.PerSecond), strings.Join(parts, ", "))
}

func formatRate(rate float32) string {
	if rate > 0 && rate < 10 {
		return fmt.Sprintf("%.2g", rate)
	}
	return humanize.Comma(int64(rate + 0.5))
}

func formatSeconds(seconds float32) string {
	if seconds == 0 {
		return "-"
	}
	return formatRate(1000*seconds) + " ms"
}
