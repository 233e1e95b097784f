package routing

import "github.com/wutong-build/dedupvol/internal/storage/shard"

// ListStarting returns those of List that start within keys, in a time that does not depend on the others.
func (m *Map) ListStarting(kind shard.Kind, keys shard.KeyRange) (descriptors []shard.Descriptor) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, next := range m.segments[kind][max(findSegment(m.segments[kind], keys.Start), 0):] {
		if next.start >= keys.End {
			break
		}
		if next.start >= keys.Start && next.route != nil && next.route.descriptor.Start == next.start {
			descriptors = append(descriptors, next.route.descriptor)
		}
	}
	return descriptors
}
