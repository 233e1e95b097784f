package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// listConfigurations returns the descriptors of all shards, and two for a joint one, whose quorum needs both.
func (b *statusBuilder) listConfigurations() (configurations []shard.Descriptor) {
	for _, descriptor := range b.descriptors {
		configurations = append(configurations, descriptor.SplitConfigurations()...)
	}
	return configurations
}

// listReadyVoters returns the voters of descriptor that have reported, and are not recovering.
func (b *statusBuilder) listReadyVoters(descriptor shard.Descriptor) (voters []core.NodeID) {
	for _, replica := range descriptor.Replicas {
		report, hasReported := b.replicas[descriptor.ID][replica.Node]
		if hasReported && !replica.IsLearner && !report.IsRecovering {
			voters = append(voters, replica.Node)
		}
	}
	return voters
}

// selectConnected removes from voters the one with the most broken links, until all reach each other.
func (b *statusBuilder) selectConnected(voters []core.NodeID) []core.NodeID {
	for {
		brokenCounts := make([]int, len(voters))
		for index, voter := range voters {
			for _, peer := range b.unreachable[voter] {
				if peerIndex := slices.Index(voters, peer); peerIndex >= 0 {
					brokenCounts[index]++
					brokenCounts[peerIndex]++
				}
			}
		}
		if len(voters) == 0 || slices.Max(brokenCounts) == 0 {
			return voters
		}
		worstIndex := slices.Index(brokenCounts, slices.Max(brokenCounts))
		voters = slices.Delete(voters, worstIndex, worstIndex+1)
	}
}

func (b *statusBuilder) diagnoseLinks() {
	for _, id := range slices.Sorted(maps.Keys(b.unreachable)) {
		var hosts []string
		for _, peer := range b.unreachable[id] {
			if isAlive(b.nodes[peer]) {
				hosts = append(hosts, b.nodes[peer].Host)
			}
		}
		if len(hosts) > 0 {
			b.addProblem("link_broken", fmt.Sprintf("host %s cannot reach %s", b.nodes[id].Host, formatHosts(hosts)),
				"check the network between their peer addresses, and stop no other node until this clears")
		}
	}
}
