// Package rpc provides typed calls, one-way messages and streams between nodes.
//
// Every request carries the protocol version, the cluster ID and the ID of the node that it is
// meant for, and is refused if one differs. Every request and response carries the sender's epoch,
// which the receiver adopts, and its incarnation: nothing is accepted from a process once a later
// one of its node is known, nor from a node that was declared lost. Bytes move through a Transport:
// TLS in production, memory in the simulation.
package rpc

import (
	"context"
	"errors"
)

//go:generate go tool msgp -file header.go -o codec_gen.go -io=false -tests=false -unexported

// MaxFrameSize limits one request, response, message or stream frame, in bytes.
const MaxFrameSize = 16 << 20

// ErrNotSent marks a transport error after which the request is known not to have left this node.
var ErrNotSent = errors.New("request was not sent")

// Transport carries opaque frames to the Handler at an address. It may lose, delay, reorder and
// duplicate calls and messages, but never pairs a response with another call's request.
type Transport interface {
	// Call returns the response to request, or an error as soon as ctx ends. It takes ownership
	// of request.
	Call(ctx context.Context, address string, request []byte) ([]byte, error)
	// Send queues a one-way message and takes ownership of it. It never blocks: it drops the
	// message if the queue is full or the peer is unreachable.
	Send(address string, message []byte)
	// OpenStream opens a stream for bulk data, which does not delay calls and messages. The
	// stream fails when ctx ends.
	OpenStream(ctx context.Context, address string) (FrameStream, error)
}

// Handler is the receiving side of a Transport. It owns the slices that it is given.
type Handler interface {
	// ServeCall may block. Its ctx need not end when the caller cancels, so it bounds its own waits.
	ServeCall(ctx context.Context, request []byte) []byte
	// ServeMessage does not block.
	ServeMessage(message []byte)
	// ServeStream may block. On return the transport delivers the frames sent and closes stream.
	ServeStream(ctx context.Context, stream FrameStream)
}

// FrameStream is an ordered, reliable, flow-controlled sequence of frames in each direction. One
// goroutine may send while another receives.
type FrameStream interface {
	// SendFrame does not retain payload.
	SendFrame(kind byte, payload []byte) error
	// ReceiveFrame returns the next frame, in buffer if its capacity suffices. It returns an
	// error once the peer has closed the stream and all its frames were received.
	ReceiveFrame(buffer []byte) (kind byte, payload []byte, err error)
	// Close ends both directions and unblocks pending calls. It may be called more than once.
	Close() error
}
