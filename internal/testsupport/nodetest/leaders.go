package nodetest

import (
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// WaitForBalancedLeaders waits until the initial handovers in a cluster of three nodes have ended. A handover
// discards what a leader keeps in memory, such as claims.
func (c *Cluster) WaitForBalancedLeaders() {
	c.t.Helper()
	c.WaitUntil(func() error {
		leaderCounts, totalCount := make([]int, len(c.Nodes)), 0
		for index, running := range c.Nodes {
			for _, status := range running.Shards.ListStatuses() {
				isPublished := running.Mirror.GetDirectoryEntry(status.Descriptor.Kind,
					status.Descriptor.Start).Term == status.Term
				if status.IsLeader && isPublished && status.Descriptor.Kind != shard.Control {
					leaderCounts[index]++
					totalCount++
				}
			}
		}
		shardCount := len(c.Nodes[0].Mirror.ListDirectory()) - 1 // without the control shard
		if totalCount != shardCount || slices.Max(leaderCounts) > slices.Min(leaderCounts)+1 {
			return fmt.Errorf("the nodes lead %v of %d shards", leaderCounts, shardCount)
		}
		return nil
	})
}
