package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A server sends at least one frame per keepaliveInterval while its client expects any. After
	// silentIntervalLimit intervals without a byte, the client closes the link. It counts intervals
	// and not elapsed time, so that its own pause is not blamed on the peer.
	keepaliveInterval   = time.Second
	silentIntervalLimit = 4

	// The queue lengths in bytes above which messages are dropped and calls are refused.
	messageQueueLimit = 64 << 20
	callQueueLimit    = 256 << 20
)

var (
	errIdle       = errors.New("connection is idle")
	errPeerSilent = fmt.Errorf("peer sent nothing for %s", silentIntervalLimit*keepaliveInterval)
	errQueueFull  = fmt.Errorf("send queue exceeds %d bytes", callQueueLimit)
)

// link is the client's end of a connection for calls and messages. A failed link is never reused:
// the next frame for its address starts a new one.
type link struct {
	queue *sendQueue
	// ctx ends with the link, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// connected is closed after a successful handshake.
	connected chan struct{}
	// idleIntervals counts the keepalive intervals since the link was last used.
	idleIntervals atomic.Int64

	mu      sync.Mutex
	lastTag uint64
	// pending is nil once the link has ended and its channels are closed.
	pending map[uint64]chan []byte
}

// Call implements rpc.Transport.
func (t *Transport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	l := t.getLink(address)
	result := make(chan []byte, 1)
	tag, err := l.sendRequest(ctx, request, result)
	if err != nil {
		return nil, newNotSentError(ctx, address, err)
	}
	select {
	case response, ok := <-result:
		if !ok {
			return nil, fmt.Errorf("connection to %s failed: %s", address, context.Cause(l.ctx).Error())
		}
		return response, nil
	case <-ctx.Done():
		l.takePending(tag)
		return nil, ctx.Err()
	}
}

// Send implements rpc.Transport.
func (t *Transport) Send(address string, message []byte) {
	if err := checkFrameSize(len(message)); err != nil {
		t.config.Logger.Error("dropped a peer message", "address", address, "error", err)
		return
	}
	t.getLink(address).queue.enqueueFrame(frame{frameType: frameMessage, payload: message}, messageQueueLimit)
}

func (t *Transport) getLink(address string) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[address]
	if l == nil || l.ctx.Err() != nil {
		l = &link{queue: newSendQueue(), connected: make(chan struct{}), pending: map[uint64]chan []byte{}}
		l.ctx, l.cancel = context.WithCancelCause(t.ctx)
		if t.ctx.Err() == nil {
			t.links[address] = l
			t.goroutines.Add(1)
			go t.runLink(address, l)
		}
	}
	l.idleIntervals.Store(0)
	return l
}

func (t *Transport) runLink(address string, l *link) {
	defer t.goroutines.Done()
	if conn, err := t.openConnection(l.ctx, address, linkProtocol); err != nil {
		l.cancel(err)
	} else {
		close(l.connected)
		t.goroutines.Go(func() { l.cancel(l.queue.writeBatches(l.ctx, conn)) })
		t.goroutines.Go(func() { l.cancel(l.readResponses(conn)) })
		t.monitorLink(l, &conn.socket)
		conn.close()
	}
	t.config.Logger.Debug("peer connection ended", "address", address, "cause", context.Cause(l.ctx))

	l.mu.Lock()
	for _, result := range l.pending {
		close(result)
	}
	l.pending = nil
	l.mu.Unlock()

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[address] == l {
		delete(t.links, address)
	}
}

// monitorLink ends l when it is idle or its peer is silent, and returns once l has ended.
func (t *Transport) monitorLink(l *link, s *socket) {
	var silentIntervals, lastReadCount uint64
	for core.Sleep(l.ctx, core.ComputeTickDelay(keepaliveInterval)) {
		l.mu.Lock()
		hasPending := len(l.pending) > 0
		l.mu.Unlock()
		if readCount := s.readCount.Load(); readCount != lastReadCount || !hasPending && !s.wroteLast.Load() {
			silentIntervals, lastReadCount = 0, readCount
		} else if silentIntervals++; silentIntervals == silentIntervalLimit {
			l.cancel(errPeerSilent)
		}
		t.mu.Lock() // Excludes getLink, so that no caller is given a link as it expires.
		if l.idleIntervals.Add(1) > int64(idleTimeout/keepaliveInterval) && !hasPending {
			l.cancel(errIdle)
		}
		t.mu.Unlock()
	}
}

// sendRequest queues request once the link is connected. After an error it will never be sent.
func (l *link) sendRequest(ctx context.Context, request []byte, result chan []byte) (tag uint64, err error) {
	select {
	case <-l.connected: // The common case avoids the cost of a full select.
	default:
		select {
		case <-l.connected:
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := errors.Join(ctx.Err(), context.Cause(l.ctx), checkFrameSize(len(request))); err != nil {
		return 0, err
	}
	l.lastTag++
	if !l.queue.enqueueFrame(frame{frameRequest, l.lastTag, request}, callQueueLimit) {
		return 0, errQueueFull
	}
	l.pending[l.lastTag] = result
	return l.lastTag, nil
}

// takePending returns nil if the call has already ended.
func (l *link) takePending(tag uint64) chan []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	result := l.pending[tag]
	delete(l.pending, tag)
	return result
}

func (l *link) readResponses(conn *connection) error {
	for {
		switch f, err := conn.readFrame(nil); {
		case err != nil:
			return err
		case f.frameType == frameResponse:
			if result := l.takePending(f.tag); result != nil {
				result <- f.payload
			}
		case f.frameType != frameKeepalive:
			return newFrameTypeError(f)
		}
	}
}
