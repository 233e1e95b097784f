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

// checkPlacement judges the voters of all shards and the blobs of all entries by the flags that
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
			for _, replica := range entry.Value.ListLocations() {
				holders = append(holders, replica.Node)
			}
			if err := s.checkBlobSpread(holders, entry.Value.GetClass().Scheme); err != nil {
				return fmt.Errorf("blobs of %s: %w", index.DecodeKey(entry.Key), err)
			}
		}
	}
	return nil
}

// findHolders requires that nodes exist, on distinct hosts.
func (s *simulation) findHolders(nodes []core.NodeID) (holders []*instance, _ error) {
	for _, id := range nodes {
		holder := s.findInstance(id)
		if holder == nil {
			return nil, fmt.Errorf("the disk of node %s is gone", id)
		}
		holders = append(holders, holder)
	}
	if hostCount, _ := countDomains(holders); hostCount < len(nodes) {
		return nil, fmt.Errorf("%d hosts hold nodes %v", hostCount, nodes)
	}
	return holders, nil
}

// checkBlobSpread requires that no zone has more of nodes than scheme can lose, while a free host is in a
// zone that has fewer.
func (s *simulation) checkBlobSpread(nodes []core.NodeID, scheme core.Scheme) error {
	holders, err := s.findHolders(nodes)
	if err != nil {
		return err
	}
	blobCounts, isUsed, fullestZone := map[string]int{}, map[string]bool{}, ""
	for _, holder := range holders {
		isUsed[holder.machine.host] = true
		if blobCounts[holder.getDomain()]++; blobCounts[holder.getDomain()] > blobCounts[fullestZone] {
			fullestZone = holder.getDomain()
		}
	}
	if blobCounts[fullestZone] <= scheme.ParityCount || scheme.IsCoded() && s.hasDominantZone() {
		return nil
	}
	for _, i := range s.instances {
		if !isUsed[i.machine.host] && blobCounts[i.getDomain()] < scheme.ParityCount {
			return fmt.Errorf("the zones hold %v blobs of %s, and %s is free", blobCounts, scheme, i.name)
		}
	}
	return nil
}

// hasDominantZone reports whether one zone has more than seven eighths of the hosts, so that codes ignore zones.
func (s *simulation) hasDominantZone() bool {
	totalCount, _ := countDomains(s.instances)
	return slices.ContainsFunc(slices.Concat(s.zones, s.sites), func(zone string) bool {
		hostCount, _ := countDomains(s.selectInstances(func(i *instance) bool { return i.getDomain() == zone }))
		return 8*hostCount > 7*totalCount
	})
}

// checkSpread requires that voters are on distinct hosts, and in as many zones as possible.
func (s *simulation) checkSpread(nodes []core.NodeID) error {
	holders, err := s.findHolders(nodes)
	if err != nil {
		return err
	}
	_, zoneCount := countDomains(holders)
	if _, availableCount := countDomains(s.instances); zoneCount < min(len(nodes), availableCount) {
		return fmt.Errorf("%d of %d zones hold nodes %v", zoneCount, availableCount, nodes)
	}
	return s.checkZonesWithinSites(holders)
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
