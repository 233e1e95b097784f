package blobrpc

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// StreamCost is the memory of an open stream to a peer: the buffers of its socket and of TLS, and
// the stacks of its goroutines.
const StreamCost = 256 << 10

// ServerStream is a stream that is closed by Service.Close, or when idleTimer expires.
type ServerStream struct {
	*rpc.Stream
	idleTimer *time.Timer
}

// ExtendDeadline restarts the IdleTimeout of the stream.
func (s ServerStream) ExtendDeadline() { s.idleTimer.Reset(IdleTimeout) }

// AbortTransfer implements admission.Client, for a peer that stalls in the middle of a block.
func (s ServerStream) AbortTransfer() { go s.Close() }

// HandleStream registers handler for method. Each of its calls is a member of h.Group.
func HandleStream[Request any](
	h *Host, method rpc.StreamMethod[Request], handler func(context.Context, *Request, ServerStream) error,
) {
	method.Handle(h.Endpoint, func(ctx context.Context, request *Request, stream *rpc.Stream) error {
		if !h.Group.Enter() {
			return core.ErrStopped
		}
		defer h.Group.Leave()
		closeStream := func() { _ = stream.Close() }
		defer context.AfterFunc(h.Group.Context(), closeStream)()
		idleTimer := time.AfterFunc(IdleTimeout, closeStream)
		defer idleTimer.Stop()
		return handler(ctx, request, ServerStream{Stream: stream, idleTimer: idleTimer})
	})
}

// OpenStream returns a stream that is closed when ctx ends. Unlike the cancellation of a stream's
// own context, Close lets the transport reuse the connection.
func OpenStream[Request any](
	ctx context.Context, h *Host, method rpc.StreamMethod[Request], node core.NodeID, request *Request,
) (*rpc.Stream, error) {
	streamCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	stream, err := method.Open(streamCtx, h.Endpoint, node, request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	return stream, nil
}
