//go:build linux

package server

import (
	"syscall"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes bounds what a client's socket queues beyond the bytes in flight. By default Linux accepts
	// 4 MiB for a client that reads nothing, and producing those bytes for hundreds of such clients takes
	// seconds of CPU from the others (journal/request-admission.md).
	maxUnsentBytes = 256 << 10
	// A fast client empties that queue while the sender waits for a CPU. So up to maxLongQueueCount responses
	// get longQueueBytes, once they have sent minLongResponseBytes (journal/coded-reads.md).
	longQueueBytes       = 4 << 20
	maxLongQueueCount    = 16
	minLongResponseBytes = 2 << 20
)

func limitUnsentBytes(socket syscall.RawConn, byteCount int) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
	})
}

// sendQueue sizes the queue of a socket for one response.
type sendQueue struct {
	conn       syscall.Conn
	longQueues *semaphore.Weighted
	sentBytes  int
	isLong     bool
}

func (q *sendQueue) recordWrite(byteCount int) {
	q.sentBytes += byteCount
	if !q.isLong && q.sentBytes >= minLongResponseBytes && q.longQueues.TryAcquire(1) {
		q.isLong = true
		q.setLimit(longQueueBytes)
	}
}

func (q *sendQueue) finishResponse() {
	if q.isLong {
		q.setLimit(maxUnsentBytes)
		q.longQueues.Release(1)
	}
}

// setLimit ignores a closed connection.
func (q *sendQueue) setLimit(byteCount int) {
	if socket, err := q.conn.SyscallConn(); err == nil {
		_ = limitUnsentBytes(socket, byteCount)
	}
}
