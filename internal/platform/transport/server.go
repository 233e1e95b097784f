package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// acceptRetryDelay follows a failed accept, which usually means too many open files.
	acceptRetryDelay = 500 * time.Millisecond
	// plainTextResponse answers a connection without TLS, which is usually an HTTP client's.
	plainTextResponse = "HTTP/1.0 400 This is a peer port; use the node's --listen port\r\nContent-Length: 0\r\n\r\n"
)

type server struct {
	*Transport
	handler rpc.Handler
}

// Serve passes the traffic of listener to handler, and closes listener. It returns nil after Close.
func (t *Transport) Serve(listener net.Listener, handler rpc.Handler) error {
	defer func() { _ = listener.Close() }()
	t.mu.Lock()
	if t.ctx.Err() == nil {
		t.goroutines.Add(1)
		defer t.goroutines.Done()
	}
	t.mu.Unlock()
	defer context.AfterFunc(t.ctx, func() { _ = listener.Close() })()

	s := &server{Transport: t, handler: handler}
	t.server.Store(s)
	for t.ctx.Err() == nil {
		switch raw, err := listener.Accept(); {
		case err == nil:
			t.goroutines.Go(func() {
				t.config.Logger.Debug("peer connection ended", "remote", raw.RemoteAddr(),
					"cause", s.serveConnection(raw))
			})
		case t.ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			t.config.Logger.Warn("cannot accept a peer connection", "error", err)
			core.Sleep(t.ctx, acceptRetryDelay)
		}
	}
	return nil
}

func (s *server) serveConnection(raw net.Conn) error {
	conn := s.newConnection(raw, tls.Server, linkProtocol, streamProtocol)
	defer func() { conn.close() }() // bindKey replaces conn.close
	timeout := time.AfterFunc(connectTimeout, conn.close)
	err := conn.tls.Handshake()
	if failure, ok := errors.AsType[tls.RecordHeaderError](err); ok && failure.Conn != nil {
		_, _ = io.WriteString(raw, plainTextResponse)
	}
	timeout.Stop()
	if err != nil {
		return err
	}
	conn.socket.isBuffering = true
	conn.bindKey()
	switch conn.tls.ConnectionState().NegotiatedProtocol {
	case linkProtocol:
		return s.serveLink(conn)
	case streamProtocol:
		return s.serveStreams(conn)
	}
	return errors.New("peer named no protocol version")
}

func (s *server) serveLink(conn *connection) error {
	// The client closes an idle link first, unless it is unreachable.
	end := &linkEnd{transport: s.Transport, idleTimeout: 2 * linkIdleTimeout}
	end.ctx, end.cancel = context.WithCancelCause(s.ctx)
	// A ping may wait behind megabytes of frames, so their arrival is acknowledged too.
	end.checkPeer = func(bool) (hasOutstanding bool) {
		hasOutstanding = conn.socket.hasGrown.Load() && !conn.socket.wroteLast.Load()
		if hasOutstanding {
			end.sendFrame(frame{frameType: frameKeepalive}, 0)
		}
		return hasOutstanding
	}
	conn.socket.onBulkRead = func() { end.markUsed() }
	end.attachConnection(conn)
	end.cancel(s.readRequests(end))
	return context.Cause(end.ctx)
}

// Reply implements rpc.DuplexTransport.
func (t *Transport) Reply(address string, path rpc.ReturnPath, message []byte) {
	end := path.(*linkEnd)
	if end.ctx.Err() != nil || len(message) > rpc.MaxFrameSize {
		t.Send(address, message)
		return
	}
	end.markUsed()
	end.sendFrame(frame{frameType: frameMessage, payload: message}, messageQueueLimit)
}

func (s *server) readRequests(end *linkEnd) error {
	sendReply := func(reply frame) {
		end.markUsed()
		end.sendFrame(reply, math.MaxInt)
	}
	duplex, isDuplex := s.handler.(rpc.DuplexHandler)
	for {
		switch f, err := end.conn.readFrame(nil); {
		case err != nil:
			return err
		case f.frameType == frameMessage && isDuplex:
			duplex.ServeMessageWithPath(f.payload, end)
		case f.frameType == frameMessage:
			s.handler.ServeMessage(f.payload)
		case f.frameType == frameKeepalive:
			sendReply(frame{frameType: frameKeepalive})
		case f.frameType == frameRequest:
			s.workers.submitTask(func() {
				sendReply(frame{frameResponse, f.tag, s.handler.ServeCall(s.ctx, f.payload)})
			})
		default:
			return newFrameTypeError(f)
		}
	}
}

// serveStreams serves the successive streams of one connection.
func (s *server) serveStreams(conn *connection) error {
	for {
		// The client closes an idle connection first, unless it is unreachable.
		timeout := time.AfterFunc(2*idleTimeout, conn.close)
		err := readOpenFrame(conn)
		timeout.Stop()
		if err != nil {
			return err
		}
		if err := conn.writeFrames(frame{frameType: frameOpen}); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(s.ctx)
		frames := &stream{ctx: ctx, conn: conn, onClose: cancel}
		s.handler.ServeStream(ctx, frames)
		_ = frames.Close()
		if err := frames.exchangeCloseFrames(); err != nil {
			return err
		}
	}
}
