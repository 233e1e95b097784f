package routing

import "github.com/wutong-build/dedupvol/internal/storage/shard"

// ListRanges divides all keys of kind at the starts of the known shards. The result is in order, and covers each key
// exactly once even if the map is stale or has gaps. Only Kind, Start and End are set.
func (m *Map) ListRanges(kind shard.Kind) []shard.Descriptor {
	ranges := []shard.Descriptor{{Kind: kind}}
	for _, descriptor := range m.List(kind) {
		if last := &ranges[len(ranges)-1]; descriptor.Start > last.Start {
			last.End = descriptor.Start
			ranges = append(ranges, shard.Descriptor{Kind: kind, Start: descriptor.Start})
		}
	}
	return ranges
}
