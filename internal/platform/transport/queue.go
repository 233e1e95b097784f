package transport

import (
	"context"
	"runtime"
	"sync"
)

// sendQueue hands frames from many goroutines to the one that writes a link.
type sendQueue struct {
	wakeup chan struct{}

	mu        sync.Mutex
	frames    []frame
	byteCount int
}

func newSendQueue() *sendQueue { return &sendQueue{wakeup: make(chan struct{}, 1)} }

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
	for {
		select {
		case <-q.wakeup:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// The scheduler runs a woken goroutine before all others, which would make every batch
		// one frame long. Yielding lets runnable senders go first; with none it returns at once.
		runtime.Gosched()
		q.mu.Lock()
		batch, q.frames, q.byteCount = q.frames, batch[:0], 0
		q.mu.Unlock()
		if err := conn.writeFrames(batch...); err != nil {
			return err
		}
		clear(batch)
	}
}
