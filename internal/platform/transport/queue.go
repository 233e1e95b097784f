package transport

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A sender writes its frame itself if the link has been idle for minDirectInterval, which spares it the wait for a
	// writer to be scheduled. On a busier link, a writer batches the frames. See journal/request-cost.md.
	minDirectInterval = time.Millisecond
	// maxDirectSize keeps the frame below socketBufferSize, from which on a write may block.
	maxDirectSize = socketBufferSize / 2
)

// sendQueue holds the frames that wait for the writer of a link.
type sendQueue struct {
	mu        sync.Mutex
	frames    []frame
	byteCount int
	// isIdle means that the connection is established, and that nobody writes to it. Whoever clears it becomes the
	// writer, until releaseWriter succeeds. After a failed write it stays cleared.
	isIdle    bool
	idleSince time.Time
}

// sendFrame writes or queues f, unless more than byteLimit bytes are waiting. It never blocks.
func (e *linkEnd) sendFrame(f frame, byteLimit int) bool {
	q := &e.queue
	q.mu.Lock()
	if q.byteCount > byteLimit {
		q.mu.Unlock()
		return false
	}
	isWriter := q.isIdle
	isDirect := isWriter && len(f.payload) <= maxDirectSize && time.Since(q.idleSince) >= minDirectInterval
	if q.isIdle = false; !isDirect {
		q.frames = append(q.frames, f)
		q.byteCount += headerSize + len(f.payload)
	}
	q.mu.Unlock()
	if isDirect {
		if err := e.conn.bufferFrames(f); err != nil {
			e.cancel(err)
			return true
		}
		isWriter = !e.conn.socket.tryFlush() || !q.releaseWriter()
	}
	if isWriter {
		e.transport.workers.submitTask(e.writeBatches)
	}
	return true
}

// releaseWriter fails if a frame is waiting.
func (q *sendQueue) releaseWriter() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isIdle, q.idleSince = len(q.frames) == 0, time.Now()
	return q.isIdle
}

func (q *sendQueue) hasWriter() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.isIdle
}

// writeBatches writes what a sender has left in the socket's buffer, and then the queue until that is empty.
func (e *linkEnd) writeBatches() {
	for q := &e.queue; ; {
		// The scheduler runs a woken goroutine before all others, which would make every batch
		// one frame long. Yielding lets runnable senders go first; with none it returns at once.
		runtime.Gosched()
		q.mu.Lock()
		e.batch, q.frames, q.byteCount = q.frames, e.batch[:0], 0
		q.mu.Unlock()
		if err := e.conn.writeFrames(e.batch...); err != nil {
			e.cancel(err)
			return
		}
		if clear(e.batch); q.releaseWriter() {
			return
		}
	}
}
