//go:build linux

package server

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/reapi"
	"github.com/wutong-build/dedupvol/internal/platform/rawsocket"
)

const (
	maxBatchedBodySize = 28 << 10
	// batchBufferSize leaves space for the headers of a response, and for the overhead of TLS.
	batchBufferSize = maxBatchedBodySize + 4<<10
)

var batchBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBufferSize) }}

// batchResponses sends a small file and its headers with one system call. net/http has a fixed buffer of
// 4 KiB, so it would make two or three, and each of them would wake the client. It gives a long response a sendQueue,
// and a connection with gRPC calls a writeBehind.
func batchResponses(handler http.Handler) http.HandlerFunc {
	longQueues, writeBehindSlots := semaphore.NewWeighted(maxLongQueueCount), semaphore.NewWeighted(maxWriteBehindCount)
	return func(w http.ResponseWriter, r *http.Request) {
		used, isTracked := access.GetConnection(r.Context()).(*connection)
		if isTracked && r.ProtoMajor == 1 && r.Method == http.MethodGet {
			conn := unwrapConn(used.conn).(*batchingConn)
			writer := &batchingWriter{
				ResponseWriter: w, conn: conn, queue: sendQueue{conn: conn, longQueues: longQueues},
			}
			defer writer.queue.finishResponse()
			w = writer
		} else if isTracked && used.isAuthenticated.Load() && reapi.IsCall(r) {
			if conn := unwrapConn(used.conn).(*batchingConn); conn.behind.Load() == nil {
				conn.behind.CompareAndSwap(nil, newWriteBehind(conn.Conn, writeBehindSlots))
			}
		}
		handler.ServeHTTP(w, r)
	}
}

// batchingWriter batches only its first write, so a client that stalls a long response pins no buffer.
type batchingWriter struct {
	http.ResponseWriter
	conn       *batchingConn
	queue      sendQueue
	hasWritten bool
}

// Unwrap serves http.ResponseController.
func (w *batchingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *batchingWriter) Write(data []byte) (int, error) {
	isBatched := !w.hasWritten && len(data) <= maxBatchedBodySize
	w.hasWritten = true
	if !isBatched {
		defer w.queue.recordWrite(len(data))
		return w.ResponseWriter.Write(data)
	}
	w.conn.startBatch()
	count, err := w.ResponseWriter.Write(data)
	return count, cmp.Or(err, w.conn.flushBatch())
}

// batchingListener accepts *batchingConn.
type batchingListener struct{ *net.TCPListener }

func (l batchingListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &batchingConn{Conn: rawsocket.Wrap(conn)}, nil
}

// batchingConn buffers its writes between startBatch and flushBatch.
type batchingConn struct {
	*rawsocket.Conn
	// shouldLinger means that the client may still be sending a body.
	shouldLinger atomic.Bool
	// recentBytes were written since the connection was last idle.
	recentBytes atomic.Int64
	// behind, once it is set, performs all writes.
	behind atomic.Pointer[writeBehind]

	// mu is needed because crypto/tls may also write while it reads or closes.
	mu    sync.Mutex
	batch *bufio.Writer // nil outside a batch
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.recentBytes.Add(int64(len(data)))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batch != nil {
		return c.batch.Write(data)
	}
	if behind := c.behind.Load(); behind != nil {
		return behind.Write(data)
	}
	return c.Conn.Write(data)
}

// SetWriteDeadline leaves the deadline to a writeBehind, whose writes outlast those of its caller.
func (c *batchingConn) SetWriteDeadline(deadline time.Time) error {
	if c.behind.Load() != nil {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *batchingConn) startBatch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batch = batchBuffers.Get().(*bufio.Writer)
	c.batch.Reset(c.Conn)
}

// flushBatch closes the connection if it fails, because net/http counts the lost bytes as sent.
func (c *batchingConn) flushBatch() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.batch.Flush()
	if err != nil {
		_ = c.Close() // It fails only if repeated.
	}
	batchBuffers.Put(c.batch)
	c.batch = nil
	return err
}

// unwrapConn returns the connection below TLS.
func unwrapConn(conn net.Conn) net.Conn {
	if encrypted, ok := conn.(*tls.Conn); ok {
		return encrypted.NetConn().(*tlsOnlyConn).Conn
	}
	return conn
}
