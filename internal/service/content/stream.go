package content

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// serverStream is a stream that is closed by Service.Close, or when idleTimer expires.
type serverStream struct {
	*rpc.Stream
	idleTimer *time.Timer
}

func (s serverStream) extendDeadline() { s.idleTimer.Reset(idleTimeout) }

// AbortTransfer implements admission.Client, for a peer that stalls in the middle of a block.
func (s serverStream) AbortTransfer() { go s.Close() }

func handleStream[Request any](
	h *host, method rpc.StreamMethod[Request], handler func(context.Context, *Request, serverStream) error,
) {
	method.Handle(h.endpoint, func(ctx context.Context, request *Request, stream *rpc.Stream) error {
		if !h.group.Enter() {
			return core.ErrStopped
		}
		defer h.group.Leave()
		closeStream := func() { _ = stream.Close() }
		defer context.AfterFunc(h.group.Context(), closeStream)()
		idleTimer := time.AfterFunc(idleTimeout, closeStream)
		defer idleTimer.Stop()
		return handler(ctx, request, serverStream{Stream: stream, idleTimer: idleTimer})
	})
}

// openStream returns a stream that is closed when ctx ends. Unlike the cancellation of a stream's
// own context, Close lets the transport reuse the connection.
func openStream[Request any](
	ctx context.Context, h *host, method rpc.StreamMethod[Request], node core.NodeID, request *Request,
) (*rpc.Stream, error) {
	streamCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	stream, err := method.Open(streamCtx, h.endpoint, node, request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	return stream, nil
}
