package transport

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/rawsocket"
)

// sendQueue hands frames from many goroutines to the one that writes a link.
type sendQueue struct {
	wakeup chan struct{}

	mu        sync.Mutex
	frames    []frame
	byteCount int
	// writeMu is held by whoever writes to conn.
	writeMu      sync.Mutex
	conn         *connection
	lastWrite    time.Time
	hasRemainder bool
}

func newSendQueue() *sendQueue { return &sendQueue{wakeup: make(chan struct{}, 1)} }

func (q *sendQueue) sendFrame(f frame, byteLimit int) bool {
	if !rawsocket.X("direct") || len(f.payload) > 64<<10 || !q.writeMu.TryLock() {
		return q.enqueueFrame(f, byteLimit)
	}
	defer q.writeMu.Unlock()
	if q.conn == nil || q.hasRemainder || time.Since(q.lastWrite) < 100*time.Microsecond || !q.isEmpty() {
		return q.enqueueFrame(f, byteLimit)
	}
	if q.conn.bufferFrames(f) != nil || !q.conn.socket.tryFlush() {
		q.hasRemainder = true
		q.enqueueFrame(frame{frameType: frameKeepalive}, byteLimit)
	}
	q.lastWrite = time.Now()
	return true
}

// enqueueFrame adds f unless more than byteLimit bytes are waiting. It never blocks.
func (q *sendQueue) enqueueFrame(f frame, byteLimit int) bool {
	q.mu.Lock()
	wasEmpty, hasCapacity := len(q.frames) == 0, q.byteCount <= byteLimit
	if hasCapacity {
		q.frames = append(q.frames, f)
		q.byteCount += headerSize + len(f.payload)
	}
	q.mu.Unlock()
	if wasEmpty {
		q.wakeup <- struct{}{} // The writer takes the previous signal before it empties the queue.
	}
	return hasCapacity
}

func (q *sendQueue) isEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.frames) == 0
}

// writeBatches writes the queued frames to conn until ctx ends or a write fails.
func (q *sendQueue) writeBatches(ctx context.Context, conn *connection) error {
	var batch []frame
	q.writeMu.Lock()
	q.conn = conn
	q.writeMu.Unlock()
	for {
		select {
		case <-q.wakeup:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// The scheduler runs a woken goroutine before all others, which would make every batch
		// one frame long. Yielding lets runnable senders go first; with none it returns at once.
		if !rawsocket.X("noyield") {
			runtime.Gosched()
		}
		q.writeMu.Lock()
		q.mu.Lock()
		batch, q.frames, q.byteCount = q.frames, batch[:0], 0
		q.mu.Unlock()
		err := conn.writeFrames(batch...)
		q.lastWrite, q.hasRemainder = time.Now(), false
		q.writeMu.Unlock()
		if err != nil {
			return err
		}
		clear(batch)
	}
}
