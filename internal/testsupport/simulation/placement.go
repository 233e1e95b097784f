package simulation

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// checkPlacement judges the voters of all shards and the replicas of all entries by the flags that
// the nodes were started with, and not by the cluster's records of them.
func (s *simulation) checkPlacement(ctx context.Context, n *node.Node) error {
	for _, descriptor := range listDescriptors(n) {
		if err := s.checkSpread(listVoters(descriptor)); err != nil {
			return fmt.Errorf("voters of %s shard %s: %w", descriptor.Kind, descriptor.ID, err)
		}
	}
	for entries, err := range index.NewClient(n.Router).ScanEntries(ctx) {
		if err != nil {
			return err
		}
		for _, entry := range entries {
			var holders []core.NodeID
			for _, replica := range entry.Value.Replicas {
				holders = append(holders, replica.Node)
			}
			if err := s.checkSpread(holders); err != nil {
				return fmt.Errorf("replicas of %s: %w", index.DecodeKey(entry.Key), err)
			}
		}
	}
	return nil
}

// checkSpread requires that nodes exist, on distinct hosts and in as many zones as possible.
func (s *simulation) checkSpread(nodes []core.NodeID) error {
	var holders []*instance
	for _, id := range nodes {
		holder := s.findInstance(id)
		if holder == nil {
			return fmt.Errorf("the disk of node %s is gone", id)
		}
		holders = append(holders, holder)
	}
	hostCount, zoneCount := countDomains(holders)
	if hostCount < len(nodes) {
		return fmt.Errorf("%d hosts hold nodes %v", hostCount, nodes)
	}
	if _, availableCount := countDomains(s.instances); zoneCount < min(len(nodes), availableCount) {
		return fmt.Errorf("%d of %d zones hold nodes %v", zoneCount, availableCount, nodes)
	}
	return nil
}

func listDescriptors(n *node.Node) []shard.Descriptor {
	shards := n.Router.Map()
	return slices.Concat(shards.List(shard.Control), shards.List(shard.Namespace), shards.List(shard.Index))
}

func listVoters(descriptor shard.Descriptor) (voters []core.NodeID) {
	for _, replica := range descriptor.Replicas {
		if !replica.IsLearner {
			voters = append(voters, replica.Node)
		}
	}
	return voters
}
