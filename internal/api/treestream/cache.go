// Package treestream converts directory trees to and from streams of bytes: tar archives, and blocks of many members.
//
// It takes every fingerprint from the nodes of a tree that an access.Session has opened, and none from a client.
package treestream

import (
	"context"
	"crypto/sha256"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
)

const (
	// cacheCapacity holds about 300 MiB of source files.
	cacheCapacity = 64 << 20
	// cacheEntryOverhead approximates the memory of an entry beyond its frames.
	cacheEntryOverhead = 192
	// maxConcurrentBuilds keeps the builds below half of the node's memory for requests. Each holds its buffers while
	// its reads reserve more, so all would otherwise wait for each other.
	maxConcurrentBuilds = 12
)

// blockKey is a hash of all that determines the bytes of a block.
type blockKey [sha256.Size]byte

// Cache holds the compressed blocks that the readers of trees on one node share. It is safe for concurrent use.
type Cache struct {
	buildSlots *semaphore.Weighted

	mu        sync.Mutex
	blocks    *simplelru.LRU[blockKey, []byte]
	byteCount int
	builds    map[blockKey]*build
}

// build is a block in progress. frames is set before done is closed, and is nil after a failure.
type build struct {
	done   chan struct{}
	frames []byte
}

// NewCache returns an empty Cache.
func NewCache() *Cache {
	c := &Cache{buildSlots: semaphore.NewWeighted(maxConcurrentBuilds), builds: map[blockKey]*build{}}
	onEvict := func(_ blockKey, frames []byte) { c.byteCount -= len(frames) + cacheEntryOverhead }
	c.blocks, _ = simplelru.NewLRU(math.MaxInt, onEvict) // fails only for a size below 1
	return c
}

// getBlock is getValue for zstd frames.
func (c *Cache) getBlock(ctx context.Context, key blockKey, buildFrames func() ([]byte, error)) ([]byte, error) {
	frames, isBuilt, err := c.getValue(ctx, key, buildFrames)
	if isBuilt {
		counters.TreeBlocks.WithLabelValues("built").Inc()
	} else if err == nil {
		counters.TreeBlocks.WithLabelValues("shared").Inc()
	}
	return frames, err
}

// getValue returns bytes that nobody may change. After a miss it calls buildValue, for which concurrent callers wait. Its
// failure may be due to its own request or lease, so each of them then tries again.
func (c *Cache) getValue(ctx context.Context, key blockKey, buildValue func() ([]byte, error)) (_ []byte, isBuilt bool, _ error) {
	for {
		frames, current, isOwn := c.findBlock(key)
		switch {
		case isOwn:
			defer c.finishBuild(key, current)
			err := c.buildSlots.Acquire(ctx, 1)
			if err == nil {
				defer c.buildSlots.Release(1)
				current.frames, err = buildValue()
			}
			return current.frames, true, err
		case current != nil:
			select {
			case <-current.done:
				frames = current.frames
			case <-ctx.Done():
				return nil, false, context.Cause(ctx)
			}
		}
		if frames != nil {
			return frames, false, nil
		}
	}
}

// findBlock returns the cached block, or else its build. With isOwn, the caller must finish that.
func (c *Cache) findBlock(key blockKey) (frames []byte, _ *build, isOwn bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if frames, isCached := c.blocks.Get(key); isCached {
		return frames, nil, false
	}
	if isOwn = c.builds[key] == nil; isOwn {
		c.builds[key] = &build{done: make(chan struct{})}
	}
	return nil, c.builds[key], isOwn
}

func (c *Cache) finishBuild(key blockKey, finished *build) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.builds, key)
	close(finished.done)
	if finished.frames != nil {
		c.blocks.Add(key, finished.frames)
		for c.byteCount += len(finished.frames) + cacheEntryOverhead; c.byteCount > cacheCapacity; {
			c.blocks.RemoveOldest()
		}
	}
}

// compressBlock returns the frames of the result of readBlock, which appends up to maxSize bytes to its argument.
func compressBlock(ctx context.Context, maxSize int64, readBlock func([]byte) ([]byte, error)) ([]byte, error) {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	if err := memory.Grow(ctx, 2*maxSize); err != nil {
		return nil, err
	}
	raw, compressed := buffer.New(int(maxSize)), buffer.New(int(maxSize))
	defer raw.Release()
	defer compressed.Release()
	data, err := readBlock(raw.Data[:0])
	if err != nil {
		return nil, err
	}
	return append([]byte{}, compression.AppendFrame(compressed.Data[:0], data)...), nil
}
