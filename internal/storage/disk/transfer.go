package disk

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

// A transfer moves up to Config.WindowSize consecutive bytes between the disk and the page cache.
// ReadAt and WriteAt then only copy memory, and the process holds no buffer for each open file.

// windowLifetime is the least time for which a loaded window is assumed to stay in the page cache. A
// wrong assumption costs only the ordering of a read.
const windowLifetime = 5 * time.Second

// windowKey names the bytes of a file from index*windowSize up to the next multiple.
type windowKey struct {
	path  string
	index int64
}

type window struct {
	// isSequential is set by a second read of the window, or if the previous one was loaded.
	isSequential atomic.Bool
	loaded       chan struct{}
}

// readahead holds the recently read windows of a disk.
type readahead struct {
	windowSize int64
	// discardBuffer belongs to the running transfer.
	discardBuffer []byte

	mu                sync.Mutex
	current, previous map[windowKey]*window
	rotatedAt         time.Time
}

func (r *readahead) recordRead(key windowKey) *window {
	r.mu.Lock()
	defer r.mu.Unlock()
	if age := time.Since(r.rotatedAt); age > windowLifetime {
		if age > 2*windowLifetime {
			r.current = nil
		}
		r.current, r.previous, r.rotatedAt = map[windowKey]*window{}, r.current, time.Now()
	}
	if known := r.findWindow(key); known != nil {
		known.isSequential.Store(true)
		return known
	}
	added := &window{loaded: make(chan struct{})}
	predecessor := r.findWindow(windowKey{path: key.path, index: key.index - 1})
	added.isSequential.Store(predecessor != nil && predecessor.isSequential.Load())
	r.current[key] = added
	return added
}

func (r *readahead) findWindow(key windowKey) *window { return cmp.Or(r.current[key], r.previous[key]) }

// LoadRange queues for the disk, and brings size bytes at offset into the page cache. If the file is
// read sequentially, it loads the whole windows around them. It fails only if ctx ends, and leaves
// I/O errors to the ReadAt that follows, whose own range may be intact.
func (f *File) LoadRange(ctx context.Context, offset, size int64, priority Priority) error {
	windowSize := f.disk.readahead.windowSize
	for end := offset + size; offset < end && ctx.Err() == nil; {
		partSize := min(end-offset, windowSize-offset%windowSize)
		f.loadWindow(ctx, offset, partSize, priority)
		offset += partSize
	}
	return ctx.Err()
}

// loadWindow is LoadRange within one window.
func (f *File) loadWindow(ctx context.Context, offset, size int64, priority Priority) {
	d, windowSize := f.disk, f.disk.readahead.windowSize
	target := d.readahead.recordRead(windowKey{path: f.path, index: offset / windowSize})
	if core.IsClosed(target.loaded) {
		return
	}
	admitted := d.queue.addTicket(priority)
	defer d.queue.removeTicket(admitted)
	select {
	case <-admitted:
	case <-target.loaded:
	case <-ctx.Done():
	}
	if core.IsClosed(target.loaded) || ctx.Err() != nil {
		return
	}
	if target.isSequential.Load() {
		offset, size = offset-offset%windowSize, windowSize
		defer close(target.loaded)
	}
	if d.readahead.discardBuffer == nil {
		d.readahead.discardBuffer = make([]byte, windowSize)
	}
	buffer := d.readahead.discardBuffer[:size]
	_, _ = runRequest(d, func() (int, error) { return f.raw.ReadAt(buffer, offset) })
}

// WriteBack queues for the disk, and sends it the size bytes at offset. It makes nothing durable.
func (f *File) WriteBack(offset, size int64, priority Priority) error {
	admitted := f.disk.queue.addTicket(priority)
	defer f.disk.queue.removeTicket(admitted)
	<-admitted
	return f.disk.runCommand(func() error { return directio.WriteBack(f.raw, offset, size) })
}
