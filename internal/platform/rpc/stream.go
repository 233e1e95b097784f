package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// The kinds of stream frame.
const (
	frameRequest byte = iota + 1
	frameData
	frameMessage
	frameEnd // carries the handler's result
)

// StreamMethod is a typed request that opens a Stream.
type StreamMethod[Request any] struct{ declaration }

// NewStreamMethod declares a stream method. The name is part of the peer format.
func NewStreamMethod[Request any, _ codec.Pointer[Request]](name string) StreamMethod[Request] {
	return StreamMethod[Request]{newDeclaration(name)}
}

// Handle serves the method on endpoint. The caller receives the error that handler returns, or
// io.EOF for nil, after the frames that handler sent.
func (m StreamMethod[Request]) Handle(endpoint *Endpoint, handler func(context.Context, *Request, *Stream) error) {
	endpoint.registerHandler(m.name, streamHandler(func(ctx context.Context, body []byte, stream *Stream) error {
		request := new(Request)
		if err := codec.Decode(body, codec.AsMessage(request)); err != nil {
			return err
		}
		return handler(ctx, request, stream)
	}))
}

// Open starts a stream to node, which fails when ctx ends. The caller must close it.
func (m StreamMethod[Request]) Open(
	ctx context.Context, endpoint *Endpoint, node core.NodeID, request *Request,
) (*Stream, error) {
	if err := m.checkVersion(endpoint); err != nil {
		return nil, err
	}
	address, err := endpoint.resolveAddress(node)
	if err != nil {
		return nil, err
	}
	m.sentCount.Inc()
	trace, key := tracing.GetTrace(ctx), tracing.Key{Method: m.name, Node: node}
	span := trace.StartSpan(key)
	frames, err := endpoint.transport.OpenStream(ctx, address)
	span.EndCall(err)
	if err != nil {
		return nil, err
	}
	err = frames.SendFrame(frameRequest, endpoint.encodeRequest(node, m.name, codec.AsMessage(request)))
	if err != nil {
		return nil, errors.Join(err, frames.Close())
	}
	return &Stream{endpoint: endpoint, frames: frames, trace: trace, traceKey: key}, nil
}

// Stream carries raw data and typed messages in both directions, in an order that both sides know.
// One goroutine may send while another receives.
type Stream struct {
	endpoint *Endpoint
	frames   FrameStream
	// request is nil on the side that opened the stream.
	request *requestHeader
	// trace, if not nil, gets the time for which the side that opened the stream waits for frames.
	trace    *tracing.Trace
	traceKey tracing.Key
}

func (s *Stream) sendFrame(kind byte, payload []byte) error {
	span := s.trace.StartSpan(s.traceKey)
	err := s.frames.SendFrame(kind, payload)
	span.EndCall(err)
	return err
}

// SendData sends one frame of raw bytes, which may be empty. It does not retain data.
func (s *Stream) SendData(data []byte) error { return s.sendFrame(frameData, data) }

// ReceiveData returns the next data frame, in buffer if its capacity suffices.
func (s *Stream) ReceiveData(buffer []byte) ([]byte, error) { return s.receiveFrame(frameData, buffer) }

// SendMessage sends one typed message with the local epoch.
func (s *Stream) SendMessage(message codec.Message) error {
	if s.request != nil {
		if err := s.endpoint.checkSupport(s.request.From, s.request.MaxVersion); err != nil {
			return err
		}
	}
	return s.sendFrame(frameMessage, s.endpoint.encodeResponse(message, nil, s.endpoint.losses.getDigest()))
}

// ReceiveMessage decodes the next frame into message.
func (s *Stream) ReceiveMessage(message codec.Message) error {
	payload, err := s.receiveFrame(frameMessage, nil)
	if err != nil {
		return err
	}
	return s.endpoint.decodeResponse(payload, message)
}

// Close ends both directions and unblocks pending calls.
func (s *Stream) Close() error { return s.frames.Close() }

// receiveFrame returns io.EOF only after the peer's handler has returned nil.
func (s *Stream) receiveFrame(expectedKind byte, buffer []byte) ([]byte, error) {
	span := s.trace.StartSpan(s.traceKey)
	kind, payload, err := s.frames.ReceiveFrame(buffer)
	span.EndCall(err)
	switch {
	case errors.Is(err, io.EOF):
		return nil, io.ErrUnexpectedEOF
	case err != nil:
		return nil, err
	case kind == frameEnd:
		if err := s.endpoint.decodeResponse(payload, &codec.Empty{}); err != nil {
			return nil, err
		}
		return nil, io.EOF
	case kind != expectedKind:
		return nil, fmt.Errorf("stream frame has kind %d, expected %d", kind, expectedKind)
	}
	return payload, nil
}
