package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// headerSize is the size of a frame's type (1 byte), tag (8) and payload length (4).
	headerSize    = 13
	tlsRecordSize = 16 << 10
	// socketBufferSize is about the most that one system call moves. crypto/tls alone would make one
	// call for each record.
	socketBufferSize      = 128 << 10
	initialReadBufferSize = 1 << 10
)

type frameType byte

const (
	// On a link. The tag pairs a response with its request.
	frameRequest frameType = iota + 1
	frameResponse
	frameMessage
	frameKeepalive
	// On a stream connection, in each direction: open, data, close. The tag is the caller's kind.
	frameOpen
	frameData
	frameClose
)

type frame struct {
	frameType frameType
	tag       uint64
	payload   []byte
}

func checkFrameSize(size int) error {
	if size > rpc.MaxFrameSize {
		return fmt.Errorf("%w: frame has %d bytes, the limit is %d", core.ErrTooLarge, size, rpc.MaxFrameSize)
	}
	return nil
}

func newFrameTypeError(f frame) error { return fmt.Errorf("unexpected frame of type %d", f.frameType) }

// socket buffers a net.Conn below TLS and records its activity. The buffers grow with the traffic,
// because a node of a large cluster has thousands of connections that carry little.
type socket struct {
	net.Conn
	reader *bufio.Reader
	// wasFilled means that a system call has filled the buffer of reader.
	wasFilled bool
	unsent    []byte
	// isBatching makes Write leave its bytes in unsent. The first Write after it is cleared
	// flushes them. Only Write touches unsent, and crypto/tls serializes calls of Write.
	isBatching atomic.Bool
	readCount  atomic.Uint64
	// wroteLast is true if nothing has been received since the last write began.
	wroteLast atomic.Bool
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.wasFilled && s.reader.Buffered() == 0 && s.reader.Size() < socketBufferSize {
		s.reader, s.wasFilled = bufio.NewReaderSize(s.Conn, 2*s.reader.Size()), false
	}
	count, err := s.reader.Read(buffer)
	s.wasFilled = s.wasFilled || count+s.reader.Buffered() >= s.reader.Size()
	s.readCount.Add(1)
	s.wroteLast.Store(false)
	return count, err
}

func (s *socket) Write(record []byte) (int, error) {
	s.wroteLast.Store(true)
	if s.unsent = append(s.unsent, record...); s.isBatching.Load() && len(s.unsent) < socketBufferSize {
		return len(record), nil
	}
	_, err := s.Conn.Write(s.unsent)
	s.unsent = s.unsent[:0]
	return len(record), err
}

// connection carries frames over TLS. One goroutine may write while another reads.
type connection struct {
	socket socket
	tls    *tls.Conn
	// close closes the socket, which unblocks the reader and the writer. It never blocks.
	close  func()
	record []byte
	header [headerSize]byte
}

// newConnection returns a connection that closes when ctx ends. The role is tls.Client or tls.Server.
func newConnection(ctx context.Context, raw net.Conn, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *connection {
	c := &connection{socket: socket{Conn: raw, reader: bufio.NewReaderSize(raw, initialReadBufferSize)}}
	c.tls = role(&c.socket, config)
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	c.close = func() {
		stop()
		_ = raw.Close()
	}
	return c
}

// writeFrames sends frames in as few TLS records and system calls as possible.
func (c *connection) writeFrames(frames ...frame) error {
	c.socket.isBatching.Store(true)
	for _, f := range frames {
		header := [headerSize]byte{byte(f.frameType)}
		binary.BigEndian.PutUint64(header[1:], f.tag)
		binary.BigEndian.PutUint32(header[9:], uint32(len(f.payload)))
		if err := c.appendBytes(header[:]); err != nil {
			return err
		}
		if err := c.appendBytes(f.payload); err != nil {
			return err
		}
	}
	c.socket.isBatching.Store(false)
	_, err := c.tls.Write(c.record)
	c.record = c.record[:0]
	return err
}

// appendBytes encrypts every full record but the last, so that c.record is never left empty.
func (c *connection) appendBytes(data []byte) error {
	for free := tlsRecordSize - len(c.record); len(data) > free; free = tlsRecordSize {
		c.record = append(c.record, data[:free]...)
		if _, err := c.tls.Write(c.record); err != nil {
			return err
		}
		c.record, data = c.record[:0], data[free:]
	}
	c.record = append(c.record, data...)
	return nil
}

// readFrame returns the next frame, with its payload in buffer if its capacity suffices.
func (c *connection) readFrame(buffer []byte) (frame, error) {
	if _, err := io.ReadFull(c.tls, c.header[:]); err != nil {
		return frame{}, err
	}
	size := int(binary.BigEndian.Uint32(c.header[9:]))
	if err := checkFrameSize(size); err != nil {
		return frame{}, err
	}
	if cap(buffer) < size {
		buffer = make([]byte, size)
	}
	_, err := io.ReadFull(c.tls, buffer[:size])
	return frame{frameType(c.header[0]), binary.BigEndian.Uint64(c.header[1:]), buffer[:size]}, err
}
