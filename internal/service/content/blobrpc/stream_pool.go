package blobrpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// PooledStreamLifetime is how long a stream waits for its next request. The transport then pools its connection.
const PooledStreamLifetime = 500 * time.Millisecond

// pooledStream is an open stream that carries one request at a time.
type pooledStream struct {
	*rpc.Stream
	node   core.NodeID
	close  context.CancelFunc
	expiry *time.Timer
}

// StreamPool keeps the streams of one method open between the requests of a read or a job. A request then costs one
// message, where opening and closing a stream costs five more.
type StreamPool struct {
	host   *Host
	method rpc.StreamMethod[codec.Empty]

	mu   sync.Mutex
	idle map[core.NodeID][]*pooledStream
}

// NewStreamPool returns an empty pool, and registers serve to answer each request on a stream of method, until it fails.
func NewStreamPool[Request any, _ codec.Pointer[Request]](
	h *Host, method rpc.StreamMethod[codec.Empty], serve func(context.Context, *Request, ServerStream) error,
) *StreamPool {
	HandleStream(h, method, func(ctx context.Context, _ *codec.Empty, stream ServerStream) error {
		for ; ; stream.ExtendDeadline() {
			request := new(Request)
			if err := stream.ReceiveMessage(codec.AsMessage(request)); err != nil {
				return err
			}
			if err := serve(ctx, request, stream); err != nil {
				return err
			}
		}
	})
	return &StreamPool{host: h, method: method, idle: map[core.NodeID][]*pooledStream{}}
}

// HasStream reports whether a stream to node is idle.
func (p *StreamPool) HasStream(node core.NodeID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle[node]) > 0
}

// takeStream returns nil if no stream to node is idle.
func (p *StreamPool) takeStream(node core.NodeID) *pooledStream {
	p.mu.Lock()
	defer p.mu.Unlock()
	for index, stream := range slices.Backward(p.idle[node]) {
		if stream.expiry.Stop() {
			p.idle[node] = slices.Delete(p.idle[node], index, index+1)
			return stream
		}
	}
	return nil
}

func (p *StreamPool) putStream(stream *pooledStream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle[stream.node] = append(p.idle[stream.node], stream)
	stream.expiry = time.AfterFunc(PooledStreamLifetime, func() {
		stream.close()
		p.mu.Lock()
		defer p.mu.Unlock()
		isExpired := func(other *pooledStream) bool { return other == stream }
		p.idle[stream.node] = slices.DeleteFunc(p.idle[stream.node], isExpired)
	})
}

// SendRequest sends request to node, and calls receive to read the whole response. It may do both twice. It returns as
// soon as ctx ends.
func (p *StreamPool) SendRequest(
	ctx context.Context, node core.NodeID, request codec.Message, receive func(*rpc.Stream) error,
) error {
	if stream := p.takeStream(node); stream != nil {
		err := p.runRequest(ctx, stream, request, receive)
		if err == nil || ctx.Err() != nil {
			return err
		}
		// The host may have restarted since the last request.
	}
	streamCtx, cancel := context.WithCancel(p.host.Group.Context())
	stop := context.AfterFunc(ctx, cancel)
	opened, err := OpenStream(streamCtx, p.host, p.method, node, &codec.Empty{})
	stop()
	if err != nil {
		cancel()
		return err
	}
	return p.runRequest(ctx, &pooledStream{Stream: opened, node: node, close: cancel}, request, receive)
}

// runRequest pools or closes stream afterwards.
func (p *StreamPool) runRequest(
	ctx context.Context, stream *pooledStream, request codec.Message, receive func(*rpc.Stream) error,
) error {
	stop := context.AfterFunc(ctx, stream.close)
	err := stream.SendMessage(request)
	if err == nil {
		err = receive(stream.Stream)
	}
	if stop() && err == nil {
		p.putStream(stream)
	} else {
		stream.close()
	}
	return err
}
