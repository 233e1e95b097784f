package blob

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const maxCachedRecords = 8 << 10

// recordCache holds recently accessed records, because every duplicate save probes its blobs. It is never
// stale: a transaction evicts its keys before it commits, and no read that overlaps one is cached.
type recordCache struct {
	mu      sync.Mutex
	records *simplelru.LRU[Key, record]
	// isChanging holds from a transaction's first change until its end, which increments version.
	isChanging bool
	version    uint64
}

func newRecordCache() *recordCache {
	records, _ := simplelru.NewLRU[Key, record](maxCachedRecords, nil) // fails only for a size below 1
	return &recordCache{records: records}
}

// getRecord calls read unless key is cached.
func (c *recordCache) getRecord(key Key, read func(Key) (record, bool, error)) (row record, exists bool, err error) {
	c.mu.Lock()
	row, exists = c.records.Get(key)
	version := c.version
	c.mu.Unlock()
	if exists {
		return row, true, nil
	}
	row, exists, err = read(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if exists && err == nil && !c.isChanging && c.version == version {
		c.records.Add(key, row)
	}
	return row, exists, err
}

func (c *recordCache) beginChange(key Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isChanging = true
	c.records.Remove(key)
}

func (c *recordCache) endChanges() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isChanging = false
	c.version++
}
