package routing

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Map is a node's cache of the newest known descriptor for every key. It learns from local
// replicas, redirects and the control shard's directory. The zero value is an empty map, and it is
// safe for concurrent use.
type Map struct {
	mu sync.RWMutex
	// segments partition the key space of each kind, in order. After a split that is only half
	// known, the rest of the old range still leads to the old replicas, which can redirect.
	segments [shard.KindCount][]segment
	// hasStripes is set once a descriptor has had a striped range.
	hasStripes atomic.Bool
}

// segment extends from start to the start of the next one. Its route is nil if no shard is known.
type segment struct {
	start shard.Key
	route *route
}

// route is a descriptor and the presumed leader of its shard.
type route struct {
	descriptor shard.Descriptor
	leader     atomic.Uint64
	// leaderTerm is the highest term for which a replica has named a leader.
	leaderTerm atomic.Uint64
	// leaderTime, if not nil, is the last response.LeaderTime.
	leaderTime atomic.Pointer[WriteTime]
	// prefetchEnded is nil unless Router.PrefetchLeaderTime is fetching leaderTime.
	prefetchEnded  atomic.Pointer[chan struct{}]
	followerReads  followerReads
	witnessHistory witnessHistory
	window         window
}

func (r *route) getLeader() core.NodeID { return core.NodeID(r.leader.Load()) }

// recordLeaderTerm reports whether term is at least as high as all that were recorded.
func (r *route) recordLeaderTerm(term uint64) bool {
	for {
		if known := r.leaderTerm.Load(); term <= known || r.leaderTerm.CompareAndSwap(known, term) {
			return term >= known
		}
	}
}

// rotateLeader presumes that the replica after failed leads, unless the presumption has changed.
func (r *route) rotateLeader(failed core.NodeID) {
	replicas := r.descriptor.Replicas
	index := slices.IndexFunc(replicas, func(replica shard.Replica) bool { return replica.Node == failed })
	r.leader.CompareAndSwap(uint64(failed), uint64(replicas[(index+1)%len(replicas)].Node))
}

// Update records descriptor for the keys in its range for which no newer one is known.
func (m *Map) Update(descriptor shard.Descriptor) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(descriptor.StripedRanges) > 0 {
		m.hasStripes.Store(true)
	}
	segments, first := splitSegments(m.segments[descriptor.Kind], descriptor.Start)
	end := len(segments)
	if descriptor.End != "" {
		segments, end = splitSegments(segments, descriptor.End)
	}
	added := &route{descriptor: descriptor}
	added.leader.Store(uint64(descriptor.Replicas[0].Node))
	if previous := segments[first].route; previous != nil {
		if _, isMember := descriptor.FindReplica(previous.getLeader()); isMember {
			added.leader.Store(previous.leader.Load())
		}
	}
	for index := first; index < end; index++ {
		if known := segments[index].route; known == nil || known.descriptor.Generation < descriptor.Generation {
			segments[index].route = added
		}
	}
	first, end = max(first-1, 0), min(end+1, len(segments))
	merged := slices.CompactFunc(segments[first:end], func(a, b segment) bool { return a.route == b.route })
	m.segments[descriptor.Kind] = slices.Delete(segments, first+len(merged), end)
}

// PresumeLeader sends the next requests for the shard of descriptor to leader, unless a newer descriptor is
// known. A node that seldom calls a shard would otherwise pay for a redirect on most calls.
func (m *Map) PresumeLeader(descriptor *shard.Descriptor, leader core.NodeID) {
	found := m.findRoute(descriptor.Kind, descriptor.Start)
	if found == nil || found.descriptor.ID != descriptor.ID || found.descriptor.Generation != descriptor.Generation {
		return
	}
	if _, isMember := descriptor.FindReplica(leader); isMember {
		found.presumeLeader(leader)
	}
}

// Lookup returns the newest known descriptor that covers key.
func (m *Map) Lookup(kind shard.Kind, key shard.Key) (shard.Descriptor, bool) {
	if found := m.findRoute(kind, key); found != nil {
		return found.descriptor, true
	}
	return shard.Descriptor{}, false
}

// FindID returns the ID of the newest known shard that stores key, or zero.
func (m *Map) FindID(kind shard.Kind, key shard.Key) shard.ID {
	if found := m.findRoute(kind, m.LocateKey(kind, key)); found != nil {
		return found.descriptor.ID
	}
	return 0
}

// List returns the descriptors of kind that are the newest for their first key, in key order.
func (m *Map) List(kind shard.Kind) []shard.Descriptor {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var descriptors []shard.Descriptor
	for _, segment := range m.segments[kind] {
		if segment.route != nil && segment.route.descriptor.Start == segment.start {
			descriptors = append(descriptors, segment.route.descriptor)
		}
	}
	return descriptors
}

// ListBoundaries returns the keys of kind at which the result of Lookup changes.
func (m *Map) ListBoundaries(kind shard.Kind) (starts []shard.Key) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, segment := range m.segments[kind] {
		starts = append(starts, segment.start)
	}
	return starts
}

// EstimateCount returns about the number of shards of kind, in constant time.
func (m *Map) EstimateCount(kind shard.Kind) int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.segments[kind])
}

func (m *Map) findRoute(kind shard.Kind, key shard.Key) *route {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if index := findSegment(m.segments[kind], key); index >= 0 {
		return m.segments[kind][index].route
	}
	return nil
}

// findSegment returns the index of the last segment that starts at or before key, or -1.
func findSegment(segments []segment, key shard.Key) int {
	index, isExact := slices.BinarySearchFunc(segments, key, func(s segment, key shard.Key) int {
		return cmp.Compare(s.start, key)
	})
	if isExact {
		return index
	}
	return index - 1
}

// splitSegments makes a segment start at key and returns its index.
func splitSegments(segments []segment, key shard.Key) ([]segment, int) {
	index := findSegment(segments, key)
	added := segment{start: key}
	if index >= 0 {
		if segments[index].start == key {
			return segments, index
		}
		added.route = segments[index].route
	}
	return slices.Insert(segments, index+1, added), index + 1
}
