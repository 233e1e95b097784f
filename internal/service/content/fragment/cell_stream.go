package fragment

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// CellStreamLifetime is how long a stream waits for its next request. The transport then pools its connection.
const CellStreamLifetime = 500 * time.Millisecond

// cellStream is an open stream of readCellMethod, which carries one request at a time.
type cellStream struct {
	*rpc.Stream
	node   core.NodeID
	close  context.CancelFunc
	expiry *time.Timer
}

// cellStreamPool keeps streams open between the requests of a read or a job. A request then costs one message,
// where opening and closing a stream costs five more.
type cellStreamPool struct {
	mu   sync.Mutex
	idle map[core.NodeID][]*cellStream
}

func (p *cellStreamPool) hasStream(node core.NodeID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle[node]) > 0
}

// takeStream returns nil if no stream to node is idle.
func (p *cellStreamPool) takeStream(node core.NodeID) *cellStream {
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

func (p *cellStreamPool) putStream(stream *cellStream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle[stream.node] = append(p.idle[stream.node], stream)
	stream.expiry = time.AfterFunc(CellStreamLifetime, func() {
		stream.close()
		p.mu.Lock()
		defer p.mu.Unlock()
		isExpired := func(other *cellStream) bool { return other == stream }
		p.idle[stream.node] = slices.DeleteFunc(p.idle[stream.node], isExpired)
	})
}

// streamCell fills destination with the response of node to request. It returns as soon as ctx ends.
func (c *Client) streamCell(ctx context.Context, node core.NodeID, request *cellRequest, destination []byte) error {
	if stream := c.cellStreams.takeStream(node); stream != nil {
		err := c.receiveCell(ctx, stream, request, destination)
		if err == nil || ctx.Err() != nil {
			return err
		}
		// The host may have restarted since the last request.
	}
	streamCtx, cancel := context.WithCancel(c.Group.Context())
	stop := context.AfterFunc(ctx, cancel)
	opened, err := blobrpc.OpenStream(streamCtx, c.Host, readCellMethod, node, &codec.Empty{})
	stop()
	if err != nil {
		cancel()
		return err
	}
	return c.receiveCell(ctx, &cellStream{Stream: opened, node: node, close: cancel}, request, destination)
}

// receiveCell runs one request on stream, and then pools or closes it.
func (c *Client) receiveCell(ctx context.Context, stream *cellStream, request *cellRequest, destination []byte) error {
	stop := context.AfterFunc(ctx, stream.close)
	err := stream.SendMessage(request)
	for remaining := slices.Clip(destination); err == nil && len(remaining) > 0; {
		var chunk []byte
		chunk, err = stream.ReceiveData(remaining)
		remaining = remaining[copy(remaining, chunk):] // chunk is normally in place
	}
	if stop() && err == nil {
		c.cellStreams.putStream(stream)
	} else {
		stream.close()
	}
	return err
}
