//go:build linux

package server

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
)

const (
	// writeBehindSize is the number of queued bytes from which a writer waits.
	writeBehindSize = 192 << 10
	// writeBehindBufferSize leaves space for the write that reaches writeBehindSize.
	writeBehindBufferSize = 256 << 10
	// maxWriteBehindCount bounds the connections that hold two such buffers. The others write directly.
	maxWriteBehindCount = 32
)

// writeBehind sends the writes to a connection from another goroutine, several in one system call. The HTTP/2 server
// of net/http writes each frame of 16 KiB by itself, and prepares the next only afterwards. That limits a build tool,
// whose calls share one connection. See journal/remote-execution-api.md.
type writeBehind struct {
	conn  net.Conn
	slots *semaphore.Weighted

	mu sync.Mutex
	// queued is nil unless sendQueued is running.
	queued *buffer.Buffer
	// dequeued is signaled when queued shrinks.
	dequeued sync.Cond
	err      error
}

func newWriteBehind(conn net.Conn, slots *semaphore.Weighted) *writeBehind {
	w := &writeBehind{conn: conn, slots: slots}
	w.dequeued.L = &w.mu
	return w
}

// Write returns the error of an earlier write too. Its calls must not overlap.
func (w *writeBehind) Write(data []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.err != nil:
		return 0, w.err
	case w.queued == nil && !w.slots.TryAcquire(1):
		return w.send(data)
	case w.queued == nil:
		w.queued = newWriteBehindBuffer()
		go w.sendQueued()
	}
	w.queued.Data = append(w.queued.Data, data...)
	for w.queued != nil && len(w.queued.Data) >= writeBehindSize {
		w.dequeued.Wait()
	}
	return len(data), w.err
}

func newWriteBehindBuffer() *buffer.Buffer {
	created := buffer.New(writeBehindBufferSize)
	created.Data = created.Data[:0]
	return created
}

func (w *writeBehind) sendQueued() {
	defer w.slots.Release(1)
	sending := newWriteBehindBuffer()
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.err == nil && len(w.queued.Data) > 0 {
		sending.Data = sending.Data[:0]
		sending, w.queued = w.queued, sending
		w.dequeued.Signal()
		w.mu.Unlock()
		_, err := w.send(sending.Data)
		w.mu.Lock()
		w.err = err
	}
	sending.Release()
	w.queued.Release()
	w.queued = nil
	w.dequeued.Signal()
}

// send closes the connection if it fails, because net/http counts the lost bytes as sent.
func (w *writeBehind) send(data []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(api.BodyStallTimeout)) // It fails only on a closed connection.
	count, err := w.conn.Write(data)
	if err != nil {
		_ = w.conn.Close() // It fails only if repeated.
	}
	return count, err
}
