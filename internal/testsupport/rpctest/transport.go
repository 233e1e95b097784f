package rpctest

import (
	"bytes"
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

type transport struct {
	network *Network
	self    *process
}

// connectPeer returns the process at address and its handler.
func (t *transport) connectPeer(ctx context.Context, address string, frameSize int) (*process, rpc.Handler, error) {
	n := t.network
	n.mu.Lock()
	defer n.mu.Unlock()
	peer := n.getProcess(address)
	switch {
	case ctx.Err() != nil:
		return nil, nil, fmt.Errorf("%w: %w", rpc.ErrNotSent, ctx.Err())
	case frameSize > rpc.MaxFrameSize:
		return nil, nil, fmt.Errorf("%w: frame of %d bytes exceeds rpc.MaxFrameSize", rpc.ErrNotSent, frameSize)
	case t.self.ctx.Err() != nil:
		return nil, nil, fmt.Errorf("%w: sender %s is detached", rpc.ErrNotSent, t.self.address)
	case peer.handler == nil:
		return nil, nil, fmt.Errorf("%w: connection to %s refused", rpc.ErrNotSent, address)
	}
	return peer, peer.handler, nil
}

func (t *transport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	peer, handler, err := t.connectPeer(ctx, address, len(request))
	if err != nil {
		return nil, err
	}
	responses := make(chan []byte, 1)
	t.network.transmitFrame(t.self, peer, func() {
		go func() {
			response := handler.ServeCall(peer.ctx, bytes.Clone(request))
			t.network.transmitFrame(peer, t.self, func() {
				select {
				case responses <- response:
				default:
				}
			})
		}()
	})
	select {
	case response := <-responses:
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-t.self.ctx.Done():
		return nil, errConnectionReset
	case <-peer.ctx.Done():
		return nil, errConnectionReset
	}
}

func (t *transport) Send(address string, message []byte) {
	if peer, handler, err := t.connectPeer(context.Background(), address, len(message)); err == nil {
		t.network.transmitFrame(t.self, peer, func() { handler.ServeMessage(bytes.Clone(message)) })
	}
}

func (t *transport) OpenStream(ctx context.Context, address string) (rpc.FrameStream, error) {
	peer, handler, err := t.connectPeer(ctx, address, 0)
	if err != nil {
		return nil, err
	}
	client, server := newStreamEnd(ctx, t.network, t.self), newStreamEnd(peer.ctx, t.network, peer)
	client.peer, server.peer = server, client
	go func() {
		defer server.cancel(errConnectionReset)
		handler.ServeStream(server.ctx, server)
	}()
	return client, nil
}
