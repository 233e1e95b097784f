package download

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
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

func newBlockKey(layout blob.Layout, index int64) blockKey {
	return blockKey{Fingerprint: layout.Fingerprint, Size: layout.Size, Index: index}
}

// getContentKey returns the key of the first block.
func (k blockKey) getContentKey() blockKey { return blockKey{Fingerprint: k.Fingerprint, Size: k.Size} }

type cacheEntry struct {
	block     *verifiedBlock
	expiresAt time.Time
}

// flight is a fetch in progress.
type flight struct {
	done        chan struct{}
	isShared    bool
	waiterCount int
	// block has a reference for each waiter, and is nil after a failure.
	block *verifiedBlock
	// isCanceled means that the failure was the end of the leader's own read.
	isCanceled bool
}

// Cache holds verified blocks, and merges concurrent fetches of one block. It keeps both forms of
// a compressed block, so that a hit decodes nothing. It returns each block with a reference for the caller.
//
// A block of a large file is admitted only when it is requested again while it is in history, which
// spans as many bytes as the cache. So a scan evicts nothing.
type Cache struct {
	Capacity int64

	mu          sync.Mutex
	entries     *simplelru.LRU[blockKey, cacheEntry]
	size        int64
	history     *simplelru.LRU[blockKey, int64]
	historySize int64
	flights     map[blockKey]*flight
	// spills receive the evicted blocks of their contents.
	spills map[blockKey]*spill
}

func getCacheCost(block *verifiedBlock) int64 { return int64(block.countBytes()) + cacheEntryOverhead }

func newBlockCache(capacity int64) *Cache {
	c := &Cache{Capacity: capacity, flights: map[blockKey]*flight{}, spills: map[blockKey]*spill{}}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(key blockKey, entry cacheEntry) {
		c.size -= getCacheCost(entry.block)
		c.spills[key.getContentKey()].addBlock(key.Index, entry.block.encoded)
		entry.block.release()
	})
	c.history, _ = simplelru.NewLRU(math.MaxInt, func(_ blockKey, cost int64) { c.historySize -= cost })
	return c
}

// fetchThroughCache returns block index from the cache, its spill or a fetch in progress, and otherwise calls fetch.
// isHot admits the block at once.
func (d *Downloader) fetchThroughCache(
	ctx context.Context, layout blob.Layout, index int64, isHot bool,
	fetch func(ctx context.Context, index int64) (*verifiedBlock, error),
) (*verifiedBlock, error) {
	cache, key := d.Cache, newBlockKey(layout, index)
	if key.Size > cache.Capacity {
		cache.evictBlock(newBlockKey(layout, index-cache.Capacity/cacheWindowDivisor/layout.BlockSize))
	}
	start := time.Now()
	block, isLeader := cache.lookUpBlock(ctx, key, true)
	if block != nil {
		return block, nil
	}
	if !isLeader { // the wait for the failed flight counts toward ReadTimeout
		ctx, cancel := context.WithDeadline(ctx, start.Add(ReadTimeout))
		defer cancel()
		return fetch(ctx, index)
	}
	if block := d.readSpilledBlock(layout, index); block != nil {
		cache.shareResult(key, block)
		return block, nil
	}
	block, err := fetch(ctx, index)
	cache.finishFlight(key, block, isHot, ctx.Err() != nil)
	return block, err
}

// findStoredBlock returns block index from the cache or its spill, or nil.
func (d *Downloader) findStoredBlock(layout blob.Layout, index int64) *verifiedBlock {
	if block := d.Cache.getBlock(newBlockKey(layout, index)); block != nil {
		return block
	}
	return d.readSpilledBlock(layout, index)
}

func (d *Downloader) readSpilledBlock(layout blob.Layout, index int64) *verifiedBlock {
	d.Cache.mu.Lock()
	spill := d.Cache.spills[newBlockKey(layout, 0)]
	d.Cache.mu.Unlock()
	encoded := spill.readBlock(index, layout.GetDataSize(index))
	if encoded == nil {
		return nil
	}
	if !layout.IsCompressed(index, encoded.Data) {
		return &verifiedBlock{encoded: encoded}
	}
	block, _ := d.decodeBlock(layout, index, encoded) // after an error, the caller fetches the block
	return block
}

// lookUpBlock returns the block from the cache or from the fetch in progress. If there is neither,
// a caller with canLead becomes the leader of a new flight, and must call finishFlight or shareResult.
func (c *Cache) lookUpBlock(ctx context.Context, key blockKey, canLead bool) (block *verifiedBlock, isLeader bool) {
	c.mu.Lock()
	entry, isCached := c.entries.Get(key)
	current := c.flights[key]
	if isCached || current == nil {
		defer c.mu.Unlock()
		if isLeader = canLead && !isCached; isLeader {
			c.flights[key] = &flight{done: make(chan struct{})}
		}
		return entry.block.retain(), isLeader
	}
	current.isShared = true
	current.waiterCount++
	c.mu.Unlock()
	select {
	case <-current.done:
		if current.block == nil && current.isCanceled {
			return c.lookUpBlock(ctx, key, canLead)
		}
		return current.block, false
	case <-ctx.Done():
		return nil, false // The reference of this waiter leaves the block to the garbage collector.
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

// finishFlight passes block, which is nil after a failure, to the waiters, and may cache it. isHot bypasses history.
func (c *Cache) finishFlight(key blockKey, block *verifiedBlock, isHot, isCanceled bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flights[key].isCanceled = isCanceled
	if block == nil {
		c.endFlight(key, nil)
		return
	}
	cost := getCacheCost(block)
	if !c.history.Remove(key) && !c.flights[key].isShared && (!isHot || cost > c.Capacity) {
		c.history.Add(key, cost)
		for c.historySize += cost; c.historySize > c.Capacity; {
			c.history.RemoveOldest()
		}
		c.endFlight(key, nil) // It has no waiter.
		return
	}
	c.mu.Unlock()
	compact := block.retainCompact()
	c.mu.Lock()
	c.endFlight(key, compact)
	c.insertBlock(key, compact)
}

// shareResult is finishFlight for a block that must not be cached.
func (c *Cache) shareResult(key blockKey, block *verifiedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endFlight(key, block)
}

// endFlight requires mu.
func (c *Cache) endFlight(key blockKey, block *verifiedBlock) {
	finished := c.flights[key]
	for range finished.waiterCount {
		finished.block = block.retain()
	}
	delete(c.flights, key)
	close(finished.done)
}

// getBlock returns nil unless the block is cached. It ignores a fetch in progress.
func (c *Cache) getBlock(key blockKey) *verifiedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, _ := c.entries.Get(key)
	return entry.block.retain()
}

// hasBlock reports whether the block is cached or being fetched.
func (c *Cache) hasBlock(key blockKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.Contains(key) || c.flights[key] != nil
}

// addBlock caches a block that is not pooled.
func (c *Cache) addBlock(key blockKey, block *verifiedBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.insertBlock(key, block)
}

// insertBlock takes over the caller's reference. It requires mu.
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
