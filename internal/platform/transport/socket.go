package transport

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/counters"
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
	// unsent is from writeBuffers, or nil.
	unsent *[]byte
	// isBatching makes Write leave its bytes in unsent. The first Write after it is cleared
	// flushes them. Only Write touches unsent, and crypto/tls serializes calls of Write.
	isBatching atomic.Bool
	isWriting  atomic.Bool
	readCount  atomic.Uint64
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
	s.wroteLast.Store(true)
	if s.unsent == nil {
		s.unsent = writeBuffers.Get().(*[]byte)
	}
	*s.unsent = append(*s.unsent, record...)
	if s.isBatching.Load() && len(*s.unsent) < socketBufferSize {
		return len(record), nil
	}
	counters.PeerWrites.Inc()
	counters.PeerBytes.Add(float64(len(*s.unsent)))
	s.isWriting.Store(true)
	_, err := s.Conn.Write(*s.unsent)
	s.isWriting.Store(false)
	*s.unsent = (*s.unsent)[:0]
	writeBuffers.Put(s.unsent)
	s.unsent = nil
	return len(record), err
}
