package disk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

// A transfer moves about Config.WindowSize consecutive bytes between the disk and the page cache.
// ReadAt and WriteAt then only copy memory, and the process holds no buffer for each open file.

// windowLifetime is the least time for which a loaded window is assumed to stay in the page cache. A
// wrong assumption costs only the ordering of a read.
const windowLifetime = 5 * time.Second

// Span is the part of a file that holds one blob, or all of the file. It is divided into windows from its start.
type Span struct {
	Offset int64
	Size   int64
}

// windowKey names one window of a span.
type windowKey struct {
	path  string
	span  Span
	index int64
}

// locateWindow returns the window of s that has offset. A short rest belongs to the previous window, because its
// bytes cost less than a seek. All offsets are relative to s.
func (s Span) locateWindow(offset, windowSize int64) (index, start, end int64) {
	lastIndex := max((s.Size+windowSize/2)/windowSize-1, 0)
	if index = offset / windowSize; index >= lastIndex {
		return lastIndex, lastIndex * windowSize, s.Size
	}
	return index, index * windowSize, (index + 1) * windowSize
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
	predecessor := r.findWindow(windowKey{path: key.path, span: key.span, index: key.index - 1})
	added.isSequential.Store(predecessor != nil && predecessor.isSequential.Load())
	r.current[key] = added
	return added
}

func (r *readahead) findWindow(key windowKey) *window { return cmp.Or(r.current[key], r.previous[key]) }

// Load describes bytes that are about to be read.
type Load struct {
	Span Span
	// Offset is relative to Span.
	Offset int64
	Size   int64
	// IsSequential announces that the bytes around them will be read too.
	IsSequential bool
	Priority     Priority
}

// LoadRange queues for the disk, and brings the bytes of load into the page cache. It loads the whole windows around
// them if their span is read sequentially, or is at most half a window. An I/O error may therefore concern
// any part of the span. It takes precedence over that of ctx, since a drive can need seconds to report a bad sector.
func (f *File) LoadRange(ctx context.Context, load Load) error {
	windowSize := f.disk.readahead.windowSize
	load.IsSequential = load.IsSequential || load.Span.Size <= windowSize/2
	for end := min(load.Offset+load.Size, load.Span.Size); load.Offset < end && ctx.Err() == nil; {
		_, _, windowEnd := load.Span.locateWindow(load.Offset, windowSize)
		load.Size = min(end, windowEnd) - load.Offset
		if err := f.loadWindow(ctx, load); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		load.Offset += load.Size
	}
	return ctx.Err()
}

// loadWindow is LoadRange within one window.
func (f *File) loadWindow(ctx context.Context, load Load) error {
	d, windowSize := f.disk, f.disk.readahead.windowSize
	index, start, end := load.Span.locateWindow(load.Offset, windowSize)
	target := d.readahead.recordRead(windowKey{path: f.path, span: load.Span, index: index})
	if load.IsSequential {
		target.isSequential.Store(true)
	}
	if core.IsClosed(target.loaded) {
		return nil
	}
	admitted := d.queue.addTicket(load.Priority)
	defer d.queue.removeTicket(admitted)
	select {
	case <-admitted:
	case <-target.loaded:
	case <-ctx.Done():
	}
	if core.IsClosed(target.loaded) || ctx.Err() != nil {
		return nil
	}
	if target.isSequential.Load() {
		load.Offset, load.Size = start, end-start
		defer close(target.loaded)
	}
	if d.readahead.discardBuffer == nil {
		d.readahead.discardBuffer = make([]byte, windowSize+windowSize/2)
	}
	buffer := d.readahead.discardBuffer[:load.Size]
	_, err := runRead(d, func() (int, error) { return f.raw.ReadAt(buffer, load.Span.Offset+load.Offset) })
	return err
}

// WriteBack queues for the disk, and sends it the size bytes at offset. It makes nothing durable.
func (f *File) WriteBack(offset, size int64, priority Priority) error {
	admitted := f.disk.queue.addTicket(priority)
	defer f.disk.queue.removeTicket(admitted)
	<-admitted
	return f.disk.runCommand(func() error { return directio.WriteBack(f.raw, offset, size) })
}
