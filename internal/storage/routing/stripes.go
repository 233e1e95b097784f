package routing

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A range stays striped forever, so a router that knows of it is always right. One that does not calls the shard of the
// range, whose answer includes its descriptor.

// LocateKey returns the key under which the shards of kind store key, as far as the map knows.
func (m *Map) LocateKey(kind shard.Kind, key shard.Key) shard.Key {
	if kind != shard.Namespace || !m.hasStripes.Load() {
		return key
	}
	if found := m.findRoute(kind, key); found == nil || !found.descriptor.IsStriped(key) {
		return key
	}
	return shard.Key(core.Path(key).AddStripe())
}

// ListStripedRanges returns the known striped ranges from start up to end, in order. end may be empty for no bound.
func (m *Map) ListStripedRanges(start, end shard.Key) (ranges []shard.KeyRange) {
	if !m.hasStripes.Load() {
		return nil
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	segments := m.segments[shard.Namespace]
	for index := max(findSegment(segments, start), 0); index < len(segments) && (end == "" || segments[index].start < end); index++ {
		if found := segments[index].route; found != nil {
			var segmentEnd shard.Key
			if index+1 < len(segments) {
				segmentEnd = segments[index+1].start
			}
			ranges = append(ranges, shard.ClipRanges(found.descriptor.StripedRanges, segments[index].start, segmentEnd)...)
		}
	}
	return shard.JoinRanges(shard.ClipRanges(ranges, start, end))
}

// moveToStripes replaces the keys of those calls that are for striped paths.
func (m *Map) moveToStripes(kind shard.Kind, calls []*Call) {
	if !calls[0].FollowsStripes {
		return
	}
	for _, call := range calls {
		if stored := m.LocateKey(kind, call.Operation.Key); stored != call.Operation.Key {
			coverage.Mark("operation sent to a stripe")
			call.Operation.Key = stored
		}
	}
}
