package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// maxIdleConnections bounds the pool of each address.
	maxIdleConnections = 8
	// reuseTimeout is how long a pooled connection may take to show that it still works.
	reuseTimeout = time.Second
	// discardLimit is the most unread bytes that are skipped to keep a connection reusable.
	discardLimit = 256 << 10
)

var errAbandoned = errors.New("stream was closed during a transfer")

// OpenStream implements rpc.Transport. It returns once the peer has accepted the stream, so a
// connection that died in the pool never reaches the caller.
func (t *Transport) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	if conn := t.takeIdleConnection(address); conn != nil && t.needsRedial(conn) {
		conn.close()
		t.closeIdleConnections(address, t.needsRedial)
	} else if conn != nil {
		if s, err := t.startStream(ctx, address, conn, reuseTimeout); err == nil {
			return s, nil
		}
		// The older connections have probably failed too.
		t.closeIdleConnections(address, func(*connection) bool { return true })
	}
	conn, err := t.openConnection(ctx, address, streamProtocol)
	if err != nil {
		return nil, newNotSentError(ctx, address, err)
	}
	return t.startStream(ctx, address, conn, connectTimeout)
}

func (t *Transport) startStream(
	ctx context.Context, address string, conn *connection, timeout time.Duration,
) (rpc.FrameStream, error) {
	stop := context.AfterFunc(ctx, conn.close)
	defer time.AfterFunc(timeout, conn.close).Stop()
	// A read also fails after a failed write.
	if err := cmp.Or(conn.writeFrames(frame{frameType: frameOpen}), readOpenFrame(conn)); err != nil {
		stop()
		conn.close()
		return nil, newNotSentError(ctx, address, errors.Join(errors.New("peer did not accept the stream"), err))
	}
	s := &stream{ctx: ctx, conn: conn}
	s.onClose = func() {
		if stop() {
			go t.recycleConnection(address, s)
		}
	}
	return s, nil
}

func readOpenFrame(conn *connection) error {
	f, err := conn.readFrame(nil)
	if err == nil && f.frameType != frameOpen {
		return newFrameTypeError(f)
	}
	return err
}

// stream implements rpc.FrameStream on a connection that it uses alone until Close.
type stream struct {
	ctx     context.Context
	conn    *connection
	onClose func()

	sendMu, receiveMu sync.Mutex // held during I/O, so that Close can tell whether any is pending
	closeOnce         sync.Once
	isClosed          atomic.Bool
	isPeerClosed      atomic.Bool
	// isBroken means that a frame may have been transferred in part.
	isBroken atomic.Bool
}

func (s *stream) SendFrame(kind byte, payload []byte) error {
	if err := checkFrameSize(len(payload)); err != nil {
		return err
	}
	s.sendMu.Lock()
	defer s.sendMu.Unlock()
	if s.isClosed.Load() || s.isPeerClosed.Load() {
		return net.ErrClosed
	}
	if err := s.conn.writeFrames(frame{frameData, uint64(kind), payload}); err != nil {
		return s.recordFailure(err)
	}
	return nil
}

func (s *stream) ReceiveFrame(buffer []byte) (byte, []byte, error) {
	s.receiveMu.Lock()
	defer s.receiveMu.Unlock()
	if s.isClosed.Load() || s.isPeerClosed.Load() {
		return 0, nil, net.ErrClosed
	}
	switch f, err := s.conn.readFrame(buffer); {
	case err != nil:
		return 0, nil, s.recordFailure(err)
	case f.frameType == frameData:
		return byte(f.tag), f.payload, nil
	case f.frameType == frameClose:
		s.isPeerClosed.Store(true)
		return 0, nil, io.EOF
	default:
		return 0, nil, s.recordFailure(newFrameTypeError(f))
	}
}

// recordFailure leaves the socket open: after a failed write it may still hold the peer's reason.
func (s *stream) recordFailure(err error) error {
	s.isBroken.Store(true)
	return cmp.Or(context.Cause(s.ctx), err)
}

// Close returns once no call of SendFrame or ReceiveFrame uses the connection.
func (s *stream) Close() error {
	s.closeOnce.Do(func() {
		s.isClosed.Store(true)
		for _, mu := range []*sync.Mutex{&s.sendMu, &s.receiveMu} {
			if !mu.TryLock() {
				s.isBroken.Store(true)
				s.conn.close()
				mu.Lock()
			}
			mu.Unlock()
		}
		s.onClose()
	})
	return nil
}

// exchangeCloseFrames ends a closed stream in both directions. The connection can carry another
// stream only if it returns nil.
func (s *stream) exchangeCloseFrames() error {
	if s.isBroken.Load() {
		return errAbandoned
	}
	defer time.AfterFunc(idleTimeout, s.conn.close).Stop()
	if err := s.conn.writeFrames(frame{frameType: frameClose}); err != nil || s.isPeerClosed.Load() {
		return err
	}
	for discarded := 0; discarded < discardLimit; {
		f, err := s.conn.readFrame(nil)
		if err != nil || f.frameType == frameClose {
			return err
		}
		discarded += headerSize + len(f.payload)
	}
	return errAbandoned
}
