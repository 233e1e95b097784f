package download

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A block leaves the cache at most cacheLifetime plus cacheExpiryInterval after it was fetched.
	cacheLifetime       = 5 * time.Minute
	cacheExpiryInterval = time.Minute
	// cacheEntryOverhead approximates the memory of an entry beyond its data.
	cacheEntryOverhead = 320
	// A file that exceeds the cache would evict its own first blocks, so only readers that are close
	// to each other gain. It keeps a window of this fraction of the cache behind each reader.
	cacheWindowDivisor = 4
)

type blockKey struct {
	fingerprint core.Fingerprint
	size        int64
	index       int64
}

type cacheEntry struct {
	block     *verifiedBlock // not pooled
	expiresAt time.Time
}

// flight is a fetch in progress.
type flight struct {
	done     chan struct{}
	isShared bool
	block    *verifiedBlock // not pooled; nil after a failure
}

// Cache holds verified blocks, and merges concurrent fetches of one block. It keeps both forms of
// a compressed block, so that a hit decodes nothing.
//
// A block of a large file is admitted only when it is requested again while it is in history, which
// spans as many bytes as the cache. So a scan neither evicts anything nor pays for a copy.
type Cache struct {
	Capacity int64

	mu          sync.Mutex
	entries     *simplelru.LRU[blockKey, cacheEntry]
	size        int64
	history     *simplelru.LRU[blockKey, int64]
	historySize int64
	flights     map[blockKey]*flight
}

func getCacheCost(block *verifiedBlock) int64 { return int64(block.countBytes()) + cacheEntryOverhead }

func newBlockCache(capacity int64) *Cache {
	c := &Cache{Capacity: capacity, flights: map[blockKey]*flight{}}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, entry cacheEntry) {
		c.size -= getCacheCost(entry.block)
	})
	c.history, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, cost int64) { c.historySize -= cost })
	return c
}

// cachedSource is a blockSource behind a cache.
type cachedSource struct {
	blockSource
	cache *Cache
}

func (s cachedSource) fetchBlock(ctx context.Context, index int64) (*verifiedBlock, error) {
	cache, layout := s.cache, s.getLayout()
	key := blockKey{fingerprint: layout.Fingerprint, size: layout.Size, index: index}
	if key.size > cache.Capacity {
		windowBlockCount := cache.Capacity / cacheWindowDivisor / layout.BlockSize
		cache.evictBlock(blockKey{key.fingerprint, key.size, index - windowBlockCount})
	}
	start := time.Now()
	block, isLeader := cache.lookUpBlock(ctx, key, true)
	if block != nil {
		return block, nil
	}
	if !isLeader { // the wait for the failed flight counts toward ReadTimeout
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(ReadTimeout))
		defer cancel()
	}
	block, err := s.blockSource.fetchBlock(ctx, index)
	if isLeader {
		cache.finishFlight(key, block, layout.CountBlocks() == 1)
	}
	return block, err
}

// lookUpBlock returns the block from the cache or from the fetch in progress. If there is neither,
// a caller with canLead becomes the leader of a new flight, and must call finishFlight.
func (c *Cache) lookUpBlock(ctx context.Context, key blockKey, canLead bool) (block *verifiedBlock, isLeader bool) {
	c.mu.Lock()
	entry, isCached := c.entries.Get(key)
	current := c.flights[key]
	if current != nil {
		current.isShared = true
	} else if isLeader = canLead && !isCached; isLeader {
		c.flights[key] = &flight{done: make(chan struct{})}
	}
	c.mu.Unlock()
	if current == nil {
		return entry.block, isLeader
	}
	select {
	case <-current.done:
		return current.block, false
	case <-ctx.Done():
		return nil, false
	}
}

func (c *Cache) evictBlock(key blockKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
}

// shareFlight makes the fetch in progress, if any, cache its block.
func (c *Cache) shareFlight(key blockKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if current := c.flights[key]; current != nil {
		current.isShared = true
	}
}

// finishFlight publishes a copy of block, which is nil after a failure. isHot bypasses history.
func (c *Cache) finishFlight(key blockKey, block *verifiedBlock, isHot bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	finished := c.flights[key]
	defer close(finished.done)
	defer delete(c.flights, key)
	if block == nil {
		return
	}
	cost := getCacheCost(block)
	if !c.history.Remove(key) && !finished.isShared && (!isHot || cost > c.Capacity) {
		c.history.Add(key, cost)
		for c.historySize += cost; c.historySize > c.Capacity; {
			c.history.RemoveOldest()
		}
		return
	}
	c.mu.Unlock()
	finished.block = block.clone()
	c.mu.Lock()
	c.insertBlock(key, finished.block)
}

// getBlock returns nil unless the block is cached. It ignores a fetch in progress.
func (c *Cache) getBlock(key blockKey) *verifiedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, _ := c.entries.Get(key)
	return entry.block
}

// addBlock caches a block that is not pooled.
func (c *Cache) addBlock(key blockKey, block *verifiedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.insertBlock(key, block)
}

// insertBlock requires mu.
func (c *Cache) insertBlock(key blockKey, block *verifiedBlock) {
	c.entries.Remove(key) // a replacement would not subtract the old cost
	c.entries.Add(key, cacheEntry{block: block, expiresAt: time.Now().Add(cacheLifetime)})
	for c.size += getCacheCost(block); c.size > c.Capacity; {
		c.entries.RemoveOldest()
	}
}

func (c *Cache) runExpiry(ctx context.Context) {
	for core.Sleep(ctx, cacheExpiryInterval) {
		now := time.Now()
		c.mu.Lock()
		for _, key := range c.entries.Keys() {
			if entry, _ := c.entries.Peek(key); now.After(entry.expiresAt) {
				c.entries.Remove(key)
			}
		}
		c.mu.Unlock()
	}
}

// GetSize returns the bytes that the cached blocks occupy.
func (c *Cache) GetSize() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size
}
