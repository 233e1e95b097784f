package transport

import (
	"bufio"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/rawsocket"
)

const (
	// socketBufferSize is about the most that one system call moves. crypto/tls alone would make one
	// call for each record.
	socketBufferSize      = 128 << 10
	initialReadBufferSize = 1 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket buffers a net.Conn below TLS and records its activity. The buffers follow the traffic,
// because a node of a large cluster has thousands of connections that carry little.
type socket struct {
	net.Conn
	reader *bufio.Reader
	// wasFilled means that a system call has filled the buffer of reader.
	wasFilled bool
	// hasGrown means that the buffer of reader is larger than initialReadBufferSize.
	hasGrown atomic.Bool
	// onBulkRead, if not nil, is called whenever bytes have arrived in a grown buffer.
	onBulkRead func()
	// isBuffering makes Write leave its bytes in unsent, and so never block. It is set after the handshake.
	isBuffering bool
	// unsentMu is needed because crypto/tls may also write while it reads.
	unsentMu sync.Mutex
	// unsent is from writeBuffers, or nil.
	unsent    *[]byte
	readCount atomic.Uint64
	// wroteLast is true if nothing has been received since the last write began.
	wroteLast atomic.Bool
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.wasFilled && s.reader.Buffered() == 0 && s.reader.Size() < socketBufferSize {
		s.resizeReadBuffer(2 * s.reader.Size())
	}
	count, err := s.reader.Read(buffer)
	for errors.Is(err, os.ErrDeadlineExceeded) { // set only by shrinkReadBuffer
		s.resizeReadBuffer(initialReadBufferSize)
		if err = s.SetReadDeadline(time.Time{}); err == nil {
			count, err = s.reader.Read(buffer)
		}
	}
	if count == 0 {
		return 0, err
	}
	s.wasFilled = s.wasFilled || count+s.reader.Buffered() >= s.reader.Size()
	s.readCount.Add(1)
	s.wroteLast.Store(false)
	if s.onBulkRead != nil && s.hasGrown.Load() {
		s.onBulkRead()
	}
	return count, err
}

// resizeReadBuffer requires an empty buffer.
func (s *socket) resizeReadBuffer(size int) {
	s.reader, s.wasFilled = bufio.NewReaderSize(s.Conn, size), false
	s.hasGrown.Store(size > initialReadBufferSize)
}

// shrinkReadBuffer interrupts a Read that is blocked with a grown buffer, which then continues with a small one.
func (s *socket) shrinkReadBuffer() {
	if s.hasGrown.Load() {
		_ = s.SetReadDeadline(time.Unix(1, 0)) // fails only if the connection is closed
	}
}

func (s *socket) Write(record []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(record)
	}
	s.unsentMu.Lock()
	defer s.unsentMu.Unlock()
	if s.unsent == nil {
		s.unsent = writeBuffers.Get().(*[]byte)
	}
	*s.unsent = append(*s.unsent, record...)
	return len(record), nil
}

// takeUnsent returns nil unless at least minSize bytes are buffered.
func (s *socket) takeUnsent(minSize int) (unsent *[]byte) {
	s.unsentMu.Lock()
	defer s.unsentMu.Unlock()
	if s.unsent == nil || len(*s.unsent) < minSize {
		return nil
	}
	unsent, s.unsent = s.unsent, nil
	s.wroteLast.Store(true)
	return unsent
}

func releaseWriteBuffer(buffer *[]byte, writtenBytes int) {
	counters.PeerWrites.Inc()
	counters.PeerBytes.Add(float64(writtenBytes))
	*buffer = (*buffer)[:0]
	writeBuffers.Put(buffer)
}

// flushBuffer writes the buffered bytes if there are at least minSize.
func (s *socket) flushBuffer(minSize int) error {
	unsent := s.takeUnsent(minSize)
	if unsent == nil {
		return nil
	}
	count, err := s.Conn.Write(*unsent)
	releaseWriteBuffer(unsent, count)
	return err
}

// tryFlush writes what the kernel takes at once, and keeps the rest. It leaves an error to the next flushBuffer.
func (s *socket) tryFlush() (isFlushed bool) {
	raw, isRaw := s.Conn.(*rawsocket.Conn)
	s.unsentMu.Lock()
	defer s.unsentMu.Unlock()
	if !isRaw || s.unsent == nil {
		return false
	}
	s.wroteLast.Store(true)
	count, _ := raw.TryWrite(*s.unsent)
	if count < len(*s.unsent) {
		counters.PeerBytes.Add(float64(count))
		*s.unsent = slices.Delete(*s.unsent, 0, count)
		return false
	}
	releaseWriteBuffer(s.unsent, count)
	s.unsent = nil
	return true
}
