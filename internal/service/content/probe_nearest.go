package content

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

const (
	// minProbeHedgeDelay is the shortest wait for the nearest hosts before all are asked.
	minProbeHedgeDelay = 2 * time.Millisecond
	// lateProbeDuration is how long a host that has exceeded that wait is asked only together with all others.
	lateProbeDuration = time.Second
)

// ProbeNearest is Probe for redundancy.MinReplicaCount hosts. If small content has more replicas, it asks the
// further hosts only after the nearest have failed or are late. That saves a third to a half of the calls, which
// in a large cluster seldom share a packet.
func (p *prober) ProbeNearest(ctx context.Context, content core.Content) []core.Presence {
	if indexes, ok := p.selectNearest(content); ok {
		presence := p.probeReplicas(ctx, content, indexes)
		if (redundancy.ProbeResult{Content: content, Presence: presence}).IsDurable(p.placement.members) {
			return presence
		}
	}
	return p.Probe(ctx, content, redundancy.MinReplicaCount)
}

// selectNearest returns the indexes of the replicas to ask first, or false if all blobs should be asked at once.
func (p *prober) selectNearest(content core.Content) (indexes []int, ok bool) {
	if content.Encoding != nil || len(content.Replicas) <= redundancy.MinReplicaCount || !p.isSmall(content.Size) {
		return nil, false
	}
	selectNode := p.placement.newReadSelector(content.Replicas)
	for range redundancy.MinReplicaCount {
		node, ok := selectNode(nil)
		if !ok || p.endpoint.IsImpaired(node) || time.Now().Before(p.peers.getState(node).probeLateUntil) {
			return nil, false
		}
		isOnNode := func(replica core.Location) bool { return replica.Node == node }
		indexes = append(indexes, slices.IndexFunc(content.Replicas, isOnNode))
	}
	return indexes, true
}

// probeReplicas asks for the replicas at indexes, and returns the presence of all replicas of content.
func (p *prober) probeReplicas(ctx context.Context, content core.Content, indexes []int) []core.Presence {
	selected := core.Content{Fingerprint: content.Fingerprint, Size: content.Size}
	for _, index := range indexes {
		selected.Replicas = append(selected.Replicas, content.Replicas[index])
	}
	ctx, cancel := context.WithTimeout(ctx, minProbeHedgeDelay+4*time.Duration(p.latency.average.Load()))
	defer cancel()
	defer p.latency.recordSince(time.Now())
	presence := make([]core.Presence, len(content.Replicas))
	for position, answer := range p.Probe(ctx, selected, len(indexes)) {
		presence[indexes[position]] = answer
		if answer == core.Unknown {
			p.peers.markProbeLate(selected.Replicas[position].Node)
		}
	}
	return presence
}
