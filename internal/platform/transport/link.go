package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// A client with an unanswered call pings the server after silentIntervalsToPing intervals without a byte,
	// and closes the link answerIntervalLimit intervals after the ping. It counts intervals and not elapsed time,
	// so that its own pause is not blamed on the peer. Messages have no answer, and in a large cluster most links
	// carry one every few seconds. They cause a ping only after messageIntervalsToPing consecutive intervals.
	keepaliveInterval      = time.Second
	silentIntervalsToPing  = 2
	messageIntervalsToPing = 5
	answerIntervalLimit    = 3

	// A firewall or a reboot of the peer's host can end a connection without notice. If a link has
	// received nothing for staleLinkAge, its next use is followed by a ping after pingDelay of silence.
	// Without an answer within pingTimeout, the link is replaced.
	staleLinkAge = time.Minute
	pingDelay    = 50 * time.Millisecond
	pingTimeout  = 150 * time.Millisecond

	// The queue lengths in bytes above which messages are dropped and calls are refused.
	messageQueueLimit = 64 << 20
	callQueueLimit    = 256 << 20
)

var (
	errIdle       = errors.New("connection is idle")
	errStale      = fmt.Errorf("peer did not answer a ping within %s", pingTimeout)
	errPeerSilent = fmt.Errorf("peer sent nothing for %s after a ping", answerIntervalLimit*keepaliveInterval)
	errQueueFull  = fmt.Errorf("send queue exceeds %d bytes", callQueueLimit)
)

// link is the client's end of a connection for calls and messages. A failed link is never reused:
// the next frame for its address starts a new one.
type link struct {
	linkEnd
	// connected is closed after a successful handshake.
	connected chan struct{}
	// lastRead is updated before the link becomes dormant, and nil before the first time.
	lastRead atomic.Pointer[readSample]
	// silentIntervals have passed since the socket's readCount became lastReadCount. pingInterval is its value at
	// the ping, or zero. The monitor owns all three.
	silentIntervals, pingInterval int
	lastReadCount                 uint64

	mu      sync.Mutex
	lastTag uint64
	// answeredTag is lastTag at the end of the last interval with a received byte.
	answeredTag uint64
	// pending is nil once the link has ended and its channels are closed.
	pending map[uint64]chan []byte
}

type readSample struct {
	time      time.Time
	readCount uint64
}

// Call implements rpc.Transport. It repeats request once if the link turns out to be stale.
func (t *Transport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	l := t.getLink(address)
	response, err := t.callOnLink(ctx, address, l, request)
	if err == nil || ctx.Err() != nil || l.ctx.Err() == nil || !l.mayBeStale() {
		return response, err
	}
	response, retryErr := t.callOnLink(ctx, address, t.getLink(address), request)
	if errors.Is(retryErr, rpc.ErrNotSent) {
		return nil, errors.Join(err, ctx.Err()) // the first attempt may have been received
	}
	return response, retryErr
}

func (t *Transport) callOnLink(ctx context.Context, address string, l *link, request []byte) ([]byte, error) {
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
	l := t.getLink(address)
	l.activate()
	l.sendFrame(frame{frameType: frameMessage, payload: message}, messageQueueLimit)
}

func (t *Transport) getLink(address string) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[address]
	if l == nil || l.ctx.Err() != nil || t.retireIfOutdated(l) {
		l = &link{connected: make(chan struct{}), pending: map[uint64]chan []byte{}}
		l.transport, l.checkPeer, l.idleTimeout = t, l.checkSilence, linkIdleTimeout
		l.ctx, l.cancel = context.WithCancelCause(t.ctx)
		if t.ctx.Err() == nil {
			t.links[address] = l
			t.goroutines.Add(1)
			go t.runLink(address, l)
		}
	}
	return l
}

func (t *Transport) runLink(address string, l *link) {
	defer t.goroutines.Done()
	if conn, err := t.openConnection(l.ctx, address, linkProtocol); err != nil {
		l.cancel(err)
	} else {
		l.attachConnection(conn)
		close(l.connected)
		l.cancel(l.readResponses(conn))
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

// activate is markUsed for a client.
func (l *link) activate() {
	if l.markUsed() && l.mayBeStale() {
		l.transport.workers.submitTask(l.verifyConnection)
	}
}

// checkSilence ends l if its peer has become silent.
func (l *link) checkSilence(isInUse bool) (hasOutstanding bool) {
	readCount := l.conn.socket.readCount.Load()
	l.mu.Lock()
	hasPending := len(l.pending) > 0
	if readCount != l.lastReadCount {
		l.answeredTag = l.lastTag
	}
	hasCalls := hasPending || l.lastTag != l.answeredTag // A caller may have given up.
	l.mu.Unlock()
	isAwaited := isInUse || hasPending || l.pingInterval > 0
	if readCount == l.lastReadCount && isAwaited {
		switch l.silentIntervals++; {
		case l.pingInterval > 0:
			if l.silentIntervals == l.pingInterval+answerIntervalLimit {
				l.cancel(errPeerSilent)
			}
		case l.silentIntervals >= messageIntervalsToPing, hasCalls && l.silentIntervals >= silentIntervalsToPing:
			l.pingInterval = l.silentIntervals
			l.sendPing()
		}
		return true
	}
	l.silentIntervals, l.pingInterval, l.lastReadCount = 0, 0, readCount
	if last := l.lastRead.Load(); !isInUse && !hasPending && (last == nil || last.readCount != readCount) {
		l.lastRead.Store(&readSample{time: time.Now(), readCount: readCount})
	}
	return hasPending
}

func (l *link) sendPing() { l.sendFrame(frame{frameType: frameKeepalive}, callQueueLimit) }

func (l *link) mayBeStale() bool {
	last := l.lastRead.Load()
	return last != nil && last.readCount == l.conn.socket.readCount.Load() && time.Since(last.time) >= staleLinkAge
}

func (l *link) verifyConnection() {
	if !core.Sleep(l.ctx, pingDelay) || !l.mayBeStale() {
		return
	}
	l.sendPing()
	if core.Sleep(l.ctx, pingTimeout) && l.mayBeStale() {
		l.cancel(errStale)
	}
}

// sendRequest sends request once the link is connected. After an error it will never be sent.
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
	if err = errors.Join(ctx.Err(), context.Cause(l.ctx), checkFrameSize(len(request))); err == nil {
		l.lastTag++
		tag, l.pending[l.lastTag] = l.lastTag, result
	}
	l.mu.Unlock()
	if err != nil {
		return 0, err
	}
	l.activate()
	if !l.sendFrame(frame{frameRequest, tag, request}, callQueueLimit) {
		l.takePending(tag)
		return 0, errQueueFull
	}
	return tag, nil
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
		case f.frameType == frameMessage:
			if s := l.transport.server.Load(); s != nil {
				s.handler.ServeMessage(f.payload)
			}
		case f.frameType != frameKeepalive:
			return newFrameTypeError(f)
		}
	}
}
