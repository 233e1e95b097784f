package index

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

//go:generate go tool msgp -file outage.go -o outage_gen.go -io=false -tests=false -unexported
//msgp:vartuple Outage OutageEffect outagePage
//msgp:ignore weightedSource

const (
	// outagePageRowCount is the number of rows that one query scans, and minOutageSourceRowCount the least
	// share of each partition.
	outagePageRowCount      = 16384
	minOutageSourceRowCount = 64
)

var outageQuery = fsm.NewQuery[Outage, outagePage](shard.Index, 72)

// Outage is a hypothetical loss of nodes. Its two lists are disjoint.
type Outage struct {
	// Stopping serve their blobs now, and Unavailable may already fail to.
	Stopping    []core.NodeID
	Unavailable []core.NodeID
}

// OutageEffect is the result of EvaluateOutage.
type OutageEffect struct {
	// Unreadable has examples of content that the other nodes cannot serve. It is empty only if there is none.
	Unreadable []core.Fingerprint
	// ReadEntryCount is the number of entries that were read.
	ReadEntryCount int64
}

// outagePage covers the keys from that of its query up to End, which is "" after the last shard.
type outagePage struct {
	Effect OutageEffect
	End    shard.Key
}

// EvaluateOutage finds content that would be unreadable during outage. It ignores released entries, and calls
// no blob store. A shard stops at its first example. See journal/ok-to-stop.md.
func (c *Client) EvaluateOutage(ctx context.Context, outage Outage) (effect OutageEffect, _ error) {
	calls, err := outageQuery.CallAllShards(ctx, c.router, outage, func(page outagePage) shard.Key { return page.End })
	for _, call := range calls {
		effect.Unreadable = append(effect.Unreadable, call.Response.Effect.Unreadable...)
		effect.ReadEntryCount += call.Response.Effect.ReadEntryCount
	}
	return effect, err
}

func evaluateOutagePage(
	reader *fsm.Reader, topology *redundancy.Topology, start shard.Key, outage *Outage,
) outagePage {
	nodes := slices.DeleteFunc(slices.Concat(outage.Stopping, outage.Unavailable), func(node core.NodeID) bool {
		return !ListsNode(reader, node)
	})
	candidates, end := listOutageCandidates(reader, topology, start, nodes)
	page := outagePage{End: end}
	for _, key := range candidates {
		entry, exists := getEntry(reader, key)
		page.Effect.ReadEntryCount++
		if !exists || entry.GetClass().IsReleased {
			continue
		}
		isQueued := reader.Get(fsm.Row{Table: repairTable, Key: key}, new(core.CommandID))
		if !outage.isSurvivedBy(entry.ToContent(DecodeKey(key)), isQueued) {
			page.Effect.Unreadable, page.End = []core.Fingerprint{DecodeKey(key)}, reader.Descriptor().End
			break
		}
	}
	return page
}

// isSurvivedBy reports whether content stays readable. A missing blob stays listed until repair replaces it. If a
// repair is queued and no unavailable node explains that, one blob on the other nodes therefore counts as missing.
func (o *Outage) isSurvivedBy(content core.Content, isRepairQueued bool) bool {
	hasStoppingBlob, hasUnavailableBlob := false, false
	predicted := redundancy.NewProbeResult(content, func(location core.Location) core.Presence {
		switch {
		case slices.Contains(o.Stopping, location.Node):
			hasStoppingBlob = true
		case slices.Contains(o.Unavailable, location.Node):
			hasUnavailableBlob = true
		default:
			return core.Present
		}
		return core.Unknown
	})
	first := slices.Index(predicted.Presence, core.Present)
	if isRepairQueued && hasStoppingBlob && !hasUnavailableBlob && first >= 0 {
		predicted.Presence[first] = core.Missing
	}
	return predicted.CombinePresence() == core.Present
}

// listOutageCandidates returns the sorted keys from start up to end whose entries may need one of nodes.
//
// Unless its repair is queued, an entry has at most one blob on each node, and survives the loss of as many as its
// class has parity. Replicas that await their final scheme are few, and are taken from their classes. For all other
// classes the lowest parity decides: nothing is scanned if it covers len(nodes), and otherwise only keys are.
func listOutageCandidates(
	reader *fsm.Reader, topology *redundancy.Topology, start shard.Key, nodes []core.NodeID,
) (candidates []shard.Key, end shard.Key) {
	minParity := len(nodes)
	decisiveWeight := minParity + 1
	sources := []weightedSource{{reader.Scan(fsm.Row{Table: repairTable, Key: start}), decisiveWeight}}
	if !isClassified(reader) {
		minParity = 0
	}
	for _, class := range ListClasses(reader) {
		switch parity := class.Scheme.ParityCount; {
		case parity >= len(nodes):
		case class.Scheme.IsCoded() || topology.IsFinal(class):
			minParity = min(minParity, parity)
		default:
			sources = append(sources, weightedSource{scanClass(reader, class, start), decisiveWeight})
		}
	}
	if minParity < len(nodes) {
		for _, node := range nodes {
			sources = append(sources, weightedSource{scanNodeRowsFrom(reader, node, start), 1})
		}
	}
	return selectKeysByWeight(reader, start, sources, minParity)
}

// weightedSource yields rows in the order of their keys. Each adds weight to the sum of its key.
type weightedSource struct {
	rows   iter.Seq2[fsm.Row, []byte]
	weight int
}

// selectKeysByWeight returns the sorted keys whose sums exceed maxOmittedSum, in the page from start up to end.
func selectKeysByWeight(
	reader *fsm.Reader, start shard.Key, sources []weightedSource, maxOmittedSum int,
) (keys []shard.Key, end shard.Key) {
	end = reader.Descriptor().End
	isBeyondEnd := func(key shard.Key) bool { return end != "" && key >= end }
	sums, rowLimit := map[shard.Key]int{}, max(outagePageRowCount/len(sources), minOutageSourceRowCount)
	for _, source := range sources {
		rowCount := 0
		for row := range source.rows {
			if isBeyondEnd(row.Key) {
				break
			}
			if rowCount++; rowCount > rowLimit && row.Key > start {
				end = row.Key
				break
			}
			sums[row.Key] += source.weight
		}
	}
	maps.DeleteFunc(sums, func(key shard.Key, sum int) bool { return sum <= maxOmittedSum || isBeyondEnd(key) })
	return slices.Sorted(maps.Keys(sums)), end
}
