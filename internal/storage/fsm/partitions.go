package fsm

import (
	"maps"
	"slices"
	"sync"
)

// partitionCache holds the partitions of one table in which a shard has rows, for one generation of its descriptor.
type partitionCache struct {
	generation uint64
	// changes says, for each partition that was written since the last listing, whether its last write was a deletion.
	// WriteBackTable.mu protects it.
	changes map[uint64]bool

	// mu serializes the listings. It is held during I/O, so the replica's goroutine never takes it.
	mu sync.Mutex
	// partitions is nil until a complete scan has succeeded.
	partitions map[uint64]struct{}
}

// ListPartitions returns the sorted partitions of table in which the shard has rows. The first call for a descriptor
// seeks once for each. Later ones seek only in those whose last write since the previous call was a deletion.
// It is for a Partitioned table with few partitions that Transaction.deleteRows never covers. A command must not call it.
func (r *Reader) ListPartitions(table Table) []uint64 {
	cache := r.table.getPartitionCache(table, r.descriptor.Generation)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	// The reads follow this, so the next call gets each write that they miss.
	changes := r.table.takePartitionChanges(cache)
	if cache.partitions == nil {
		cache.partitions, changes = r.scanPartitions(table), nil
	}
	for partition, isDeletion := range changes {
		if isDeletion && !r.hasPartition(table, partition) {
			delete(cache.partitions, partition)
		} else {
			cache.partitions[partition] = struct{}{}
		}
	}
	partitions := slices.Sorted(maps.Keys(cache.partitions))
	if r.err != nil {
		cache.partitions = nil
	}
	return partitions
}

func (r *Reader) scanPartitions(table Table) map[uint64]struct{} {
	partitions := map[uint64]struct{}{}
	for next, isFound := uint64(0), true; isFound; {
		isFound = false
		for row := range r.Scan(Row{Table: table, Partition: next}) {
			partitions[row.Partition] = struct{}{}
			next, isFound = row.Partition+1, true
			break
		}
	}
	return partitions
}

func (r *Reader) hasPartition(table Table, partition uint64) bool {
	for range r.scanRaw(GetSpan(r.descriptor, table, partition)) {
		return true
	}
	return false
}

func (t *WriteBackTable) getPartitionCache(table Table, generation uint64) *partitionCache {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.partitionCaches == nil {
		t.partitionCaches = map[Table]*partitionCache{}
	}
	if cache := t.partitionCaches[table]; cache == nil || cache.generation != generation {
		t.partitionCaches[table] = &partitionCache{generation: generation, changes: map[uint64]bool{}}
	}
	return t.partitionCaches[table]
}

func (t *WriteBackTable) takePartitionChanges(cache *partitionCache) (changes map[uint64]bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes, cache.changes = cache.changes, map[uint64]bool{}
	return changes
}
