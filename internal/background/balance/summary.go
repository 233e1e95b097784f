package balance

import (
	"cmp"
	"maps"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/ring"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// mirrorSummary is an immutable summary of one version of the mirror.
type mirrorSummary struct {
	// mirrorChanged identifies that version.
	mirrorChanged <-chan struct{}
	members       map[core.NodeID]core.Member
	hostCount     int
	rings         *ring.Set
	entries       map[shard.ID]*control.DirectoryEntry

	shardCounts, busyCounts map[shard.Kind]int
	replicaCounts           map[core.NodeID]int
	// competingCounts and movingCounts have the fields of planInput, for each value of IsBusy.
	competingCounts, movingCounts map[bool]map[core.NodeID]int
	// leaderCounts is indexed by IsBusy. Busy shards spread among themselves, so that idle ones cannot
	// crowd them onto one node.
	leaderCounts map[bool]map[core.NodeID]int
	// isSurplus is the result of findSurplusShards.
	isSurplus map[shard.ID]bool
	homes     homeMap
}

// summaryCache shares one summary among a node's tasks, because it takes a pass over all shards.
type summaryCache struct {
	mu      sync.Mutex
	current *mirrorSummary
}

// getSummary returns the same pointer until mirror changes.
func (c *summaryCache) getSummary(mirror *control.Mirror) *mirrorSummary {
	c.mu.Lock()
	defer c.mu.Unlock()
	if changed := mirror.Changed(); c.current == nil || c.current.mirrorChanged != changed {
		members, _ := mirror.ListMembers()
		directory := mirror.ListDirectory()
		c.current = newMirrorSummary(members, directory)
		c.current.homes = newHomeMap(members, mirror.ListPolicies(), directory)
		c.current.mirrorChanged = changed
	}
	return c.current
}

func newMirrorSummary(members []core.Member, directory []control.DirectoryEntry) *mirrorSummary {
	s := &mirrorSummary{
		members: make(map[core.NodeID]core.Member, len(members)), hostCount: CountAcceptingHosts(members),
		entries:       make(map[shard.ID]*control.DirectoryEntry, len(directory)),
		replicaCounts: make(map[core.NodeID]int, len(members)),
		shardCounts:   map[shard.Kind]int{}, busyCounts: map[shard.Kind]int{},
		leaderCounts: map[bool]map[core.NodeID]int{false: {}, true: {}},
		movingCounts: map[bool]map[core.NodeID]int{false: {}, true: {}},
	}
	s.competingCounts = map[bool]map[core.NodeID]int{false: s.replicaCounts, true: {}}
	s.rings = newVoterRings(members)
	for _, member := range members {
		s.members[member.ID] = member
	}
	shardIDs := make(map[core.NodeID][]shard.ID, len(members))
	for index := range directory {
		entry := &directory[index]
		for _, replica := range entry.Descriptor.Replicas {
			shardIDs[replica.Node] = append(shardIDs[replica.Node], entry.Descriptor.ID)
		}
		s.entries[entry.Descriptor.ID] = entry
		s.shardCounts[entry.Descriptor.Kind]++
		s.busyCounts[entry.Descriptor.Kind] += toInt(entry.IsBusy)
		addEntry(s.replicaCounts, s.leaderCounts[entry.IsBusy], entry, 1)
		if entry.IsBusy {
			addReplicas(s.competingCounts[true], entry, 1)
		}
		if entry.Descriptor.CountVoters() < len(entry.Descriptor.Replicas) {
			addReplicas(s.movingCounts[false], entry, 1)
			addReplicas(s.movingCounts[true], entry, toInt(entry.IsBusy))
		}
	}
	s.isSurplus = findSurplusShards(members, shardIDs)
	return s
}

// countOtherShards returns the counts of each node without shard id.
func (s *mirrorSummary) countOtherShards(id shard.ID) (replicaCounts, leaderCounts map[core.NodeID]int) {
	own := cmp.Or(s.entries[id], &control.DirectoryEntry{})
	replicaCounts, leaderCounts = maps.Clone(s.replicaCounts), maps.Clone(s.leaderCounts[own.IsBusy])
	addEntry(replicaCounts, leaderCounts, own, -1)
	return replicaCounts, leaderCounts
}

// countCompetingShards is countOtherShards for the choice of a group. Only a shard without a learner makes that.
func (s *mirrorSummary) countCompetingShards(id shard.ID) (competingCounts, movingCounts map[core.NodeID]int) {
	own := cmp.Or(s.entries[id], &control.DirectoryEntry{})
	competingCounts = maps.Clone(s.competingCounts[own.IsBusy])
	addReplicas(competingCounts, own, -1)
	return competingCounts, s.movingCounts[own.IsBusy]
}

func addReplicas(counts map[core.NodeID]int, entry *control.DirectoryEntry, delta int) {
	for _, replica := range entry.Descriptor.Replicas {
		counts[replica.Node] += delta
	}
}

func addEntry(replicaCounts, leaderCounts map[core.NodeID]int, entry *control.DirectoryEntry, delta int) {
	addReplicas(replicaCounts, entry, delta)
	if entry.Descriptor.Kind != shard.Control {
		leaderCounts[entry.Leader] += delta
	}
}
