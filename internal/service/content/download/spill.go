package download

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// spillQueueLength bounds the evicted blocks that wait in memory. A relay fetches nothing while half of that many do.
const spillQueueLength = 2 * MaxReadaheadDepth

// spill is a temporary file with the encoded blocks that the cache has evicted, for one content that the node relays.
// Readers of a file that exceeds the cache can then be any distance apart. A failure of the file costs only traffic.
type spill struct {
	content blockKey
	group   *core.Group
	queue   chan int64
	// userCount is the number of relays. It is guarded by Cache.mu.
	userCount int
	// file is set before any entry is.
	file *blob.Spool

	mu     sync.Mutex
	blocks map[int64]spilledBlock
	// written is closed and replaced after each write.
	written   chan struct{}
	hasFailed bool
}

type spilledBlock struct {
	// unwritten is nil once entry is set.
	unwritten *buffer.Buffer
	entry     blob.SpoolEntry
}

// acquireSpill returns the spill of the content of key, or nil if that is small beside the cache.
func (c *Cache) acquireSpill(host *blobrpc.Host, key blockKey) *spill {
	if key.Size <= c.Capacity/cacheWindowDivisor {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.spills[key.getContentKey()]
	if s == nil {
		s = &spill{
			content: key.getContentKey(), group: host.Group, queue: make(chan int64, spillQueueLength),
			blocks: map[int64]spilledBlock{}, written: make(chan struct{}),
		}
		c.spills[s.content] = s
		host.Group.Go(func() { s.runWriter(host.Store) })
	}
	s.userCount++
	return s
}

// releaseSpill accepts nil.
func (c *Cache) releaseSpill(s *spill) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s == nil {
		return
	}
	if s.userCount--; s.userCount == 0 {
		delete(c.spills, s.content)
		close(s.queue)
	}
}

// addBlock queues a block that the cache has evicted. It requires Cache.mu, and accepts a nil spill.
func (s *spill) addBlock(index int64, encoded *buffer.Buffer) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, exists := s.blocks[index]; !exists && !s.hasFailed && len(s.queue) < cap(s.queue) {
		s.blocks[index] = spilledBlock{unwritten: encoded.Retain()}
		s.queue <- index
	}
}

func (s *spill) runWriter(store *blob.Store) {
	defer func() {
		if s.markFailed(); s.file != nil {
			_ = s.file.Close() // It has no name, and nobody needs its bytes.
		}
	}()
	for {
		select {
		case <-s.group.Context().Done():
			return
		case index, isOpen := <-s.queue:
			if !isOpen {
				return
			}
			s.writeBlock(store, index)
		}
	}
}

func (s *spill) writeBlock(store *blob.Store, index int64) {
	s.mu.Lock()
	encoded := s.blocks[index].unwritten
	s.mu.Unlock()
	defer encoded.Release()
	var entry blob.SpoolEntry
	var err error
	if s.file == nil {
		s.file, err = store.CreateAnonymousSpool()
	}
	if err == nil {
		entry, err = s.file.AppendBlock(encoded.Data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blocks[index] = (spilledBlock{entry: entry}); err != nil {
		delete(s.blocks, index)
	}
	close(s.written)
	s.written = make(chan struct{})
}

func (s *spill) markFailed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasFailed = true
}

// waitForWrites slows a relay to the rate of the file, and gives up a file that stalls. It accepts a nil spill.
func (s *spill) waitForWrites(ctx context.Context) {
	for s != nil && ctx.Err() == nil {
		s.mu.Lock()
		written, hasFailed := s.written, s.hasFailed
		s.mu.Unlock()
		if hasFailed || len(s.queue) < spillQueueLength/2 {
			return
		}
		select {
		case <-written:
		case <-ctx.Done():
		case <-time.After(hedge.StallDelay):
			s.markFailed()
		}
	}
}

// readBlock returns nil unless the spill has encoded block index, of at most size bytes and a proof. The checksum of
// the entry verifies it. It accepts a nil spill.
func (s *spill) readBlock(index int64, size int) *buffer.Buffer {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	spilled, exists := s.blocks[index]
	if spilled.unwritten != nil {
		defer s.mu.Unlock()
		return spilled.unwritten.Retain()
	}
	isReadable := exists && !s.hasFailed
	if s.mu.Unlock(); !isReadable {
		return nil
	}
	encoded, result := buffer.New(size), make(chan error, 1)
	go func() {
		data, err := s.file.ReadBlock(spilled.entry, encoded.Data)
		encoded.Data = data
		result <- err
	}()
	select {
	case err := <-result:
		if err == nil {
			coverage.Mark("spilled block read")
			return encoded
		}
	case <-time.After(hedge.StallDelay):
	}
	s.markFailed()
	return nil
}
