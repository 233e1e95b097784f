package balance

import (
	"cmp"
	"maps"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// census is an immutable summary of one version of the mirror.
type census struct {
	// mirrorChanged identifies that version.
	mirrorChanged <-chan struct{}
	members       map[core.NodeID]core.Member
	hostCount     int
	entries       map[shard.ID]*control.DirectoryEntry

	shardCounts, busyCounts map[shard.Kind]int
	replicaCounts           map[core.NodeID]int
	// leaderCounts is indexed by IsBusy. Busy shards spread among themselves, so that idle ones cannot
	// crowd them onto one node.
	leaderCounts map[bool]map[core.NodeID]int
}

// censusCache shares one census among a node's tasks, because it takes a pass over all shards.
type censusCache struct {
	mu      sync.Mutex
	current *census
}

// getCensus returns the same pointer until mirror changes.
func (c *censusCache) getCensus(mirror *control.Mirror) *census {
	c.mu.Lock()
	defer c.mu.Unlock()
	if changed := mirror.Changed(); c.current == nil || c.current.mirrorChanged != changed {
		members, _ := mirror.ListMembers()
		c.current = newCensus(members, mirror.ListDirectory())
		c.current.mirrorChanged = changed
	}
	return c.current
}

func newCensus(members []core.Member, directory []control.DirectoryEntry) *census {
	c := &census{
		members: make(map[core.NodeID]core.Member, len(members)), hostCount: CountAcceptingHosts(members),
		entries: make(map[shard.ID]*control.DirectoryEntry, len(directory)), replicaCounts: make(map[core.NodeID]int, len(members)),
		shardCounts: map[shard.Kind]int{}, busyCounts: map[shard.Kind]int{}, leaderCounts: map[bool]map[core.NodeID]int{false: {}, true: {}},
	}
	for _, member := range members {
		c.members[member.ID] = member
	}
	for index := range directory {
		entry := &directory[index]
		c.entries[entry.Descriptor.ID] = entry
		c.shardCounts[entry.Descriptor.Kind]++
		c.busyCounts[entry.Descriptor.Kind] += toInt(entry.IsBusy)
		addEntry(c.replicaCounts, c.leaderCounts[entry.IsBusy], entry, 1)
	}
	return c
}

// countOtherShards returns the counts of each node without shard id.
func (c *census) countOtherShards(id shard.ID) (replicaCounts, leaderCounts map[core.NodeID]int) {
	own := cmp.Or(c.entries[id], &control.DirectoryEntry{})
	replicaCounts, leaderCounts = maps.Clone(c.replicaCounts), maps.Clone(c.leaderCounts[own.IsBusy])
	addEntry(replicaCounts, leaderCounts, own, -1)
	return replicaCounts, leaderCounts
}

func addEntry(replicaCounts, leaderCounts map[core.NodeID]int, entry *control.DirectoryEntry, delta int) {
	for _, replica := range entry.Descriptor.Replicas {
		replicaCounts[replica.Node] += delta
	}
	if entry.Descriptor.Kind != shard.Control {
		leaderCounts[entry.Leader] += delta
	}
}
