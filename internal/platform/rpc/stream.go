package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// The kinds of stream frame.
const (
	frameRequest byte = iota + 1
	frameData
	frameMessage
	frameEnd // carries the handler's result
)

// StreamMethod is a typed request that opens a Stream.
type StreamMethod[Request any] struct{ name string }

// NewStreamMethod declares a stream method. The name is part of the peer format.
func NewStreamMethod[Request any, _ codec.Pointer[Request]](name string) StreamMethod[Request] {
	return StreamMethod[Request]{name: name}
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
func (m StreamMethod[Request]) Open(ctx context.Context, endpoint *Endpoint, node core.NodeID, request *Request) (*Stream, error) {
	address, err := endpoint.resolveAddress(node)
	if err != nil {
		return nil, err
	}
	frames, err := endpoint.transport.OpenStream(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := frames.SendFrame(frameRequest, endpoint.encodeRequest(node, m.name, codec.AsMessage(request))); err != nil {
		return nil, errors.Join(err, frames.Close())
	}
	return &Stream{endpoint: endpoint, frames: frames}, nil
}

// Stream carries raw data and typed messages in both directions, in an order that both sides know.
// One goroutine may send while another receives.
type Stream struct {
	endpoint *Endpoint
	frames   FrameStream
}

// SendData sends one frame of raw bytes, which may be empty. It does not retain data.
func (s *Stream) SendData(data []byte) error { return s.frames.SendFrame(frameData, data) }

// ReceiveData returns the next data frame, in buffer if its capacity suffices.
func (s *Stream) ReceiveData(buffer []byte) ([]byte, error) { return s.receiveFrame(frameData, buffer) }

// SendMessage sends one typed message with the local epoch.
func (s *Stream) SendMessage(message codec.Message) error {
	return s.frames.SendFrame(frameMessage, s.endpoint.encodeResponse(message, nil))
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
	kind, payload, err := s.frames.ReceiveFrame(buffer)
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
