package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	recheckCount    = 3
	recheckInterval = 50 * time.Millisecond
	recheckTimeout  = time.Second
	// maxRecheckedNodeCount exceeds the nodes of the shards that split or move during one survey. More than that are
	// recovering from a restart.
	maxRecheckedNodeCount = 200
)

// recheckShards replaces the reports about each shard in which a live voter seems to be absent or recovering. A survey is
// not atomic, so a descriptor can be newer than the report of a voter that a split or a move has just created.
func (h *Handler) recheckShards(ctx context.Context, b *statusBuilder) {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	shards, pending := h.config.Router.Map(), map[shard.ID]*shard.Descriptor{}
	for index := range b.descriptors {
		pending[b.descriptors[index].ID] = &b.descriptors[index]
	}
	for round := range recheckCount {
		maps.DeleteFunc(pending, func(_ shard.ID, descriptor *shard.Descriptor) bool { return !b.hasUnreadyVoter(descriptor) })
		nodes := b.listLiveNodes(pending)
		if len(nodes) == 0 || len(nodes) > maxRecheckedNodeCount || !core.Sleep(ctx, time.Duration(round)*recheckInterval) {
			return
		}
		for _, report := range h.config.Control.FetchReports(ctx, nodes) {
			for _, replica := range report.Replicas {
				if pending[replica.Shard] != nil {
					b.addReplicaReport(report.Node, replica, shards)
				}
			}
		}
		for _, descriptor := range pending {
			current, _ := shards.Lookup(descriptor.Kind, descriptor.Start)
			if current.ID == descriptor.ID && current.End == descriptor.End {
				*descriptor = current
			}
		}
	}
}

func (b *statusBuilder) hasUnreadyVoter(descriptor *shard.Descriptor) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(replica shard.Replica) bool {
		report, hasReported := b.replicas[descriptor.ID][replica.Node]
		return descriptor.IsVoter(replica) && isAlive(b.nodes[replica.Node]) && (!hasReported || report.IsRecovering)
	})
}

func (b *statusBuilder) listLiveNodes(descriptors map[shard.ID]*shard.Descriptor) (nodes []core.NodeID) {
	for _, descriptor := range descriptors {
		for _, replica := range descriptor.Replicas {
			if isAlive(b.nodes[replica.Node]) {
				nodes = append(nodes, replica.Node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
