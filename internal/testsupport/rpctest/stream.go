package rpctest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// streamWindow is the number of frames that a sender may be ahead of the receiver.
const streamWindow = 4

type frame struct {
	kind      byte
	payload   []byte
	arrivesAt time.Time
}

// streamEnd implements rpc.FrameStream. Its ctx ends when it is closed or broken.
type streamEnd struct {
	network  *Network
	owner    *process
	peer     *streamEnd
	ctx      context.Context
	cancel   context.CancelCauseFunc
	incoming chan frame
}

func newStreamEnd(ctx context.Context, network *Network, owner *process) *streamEnd {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(owner.ctx, func() { cancel(errConnectionReset) })
	context.AfterFunc(ctx, func() { stop() })
	return &streamEnd{
		network: network, owner: owner, ctx: ctx, cancel: cancel, incoming: make(chan frame, streamWindow),
	}
}

func (s *streamEnd) SendFrame(kind byte, payload []byte) error {
	if len(payload) > rpc.MaxFrameSize {
		return fmt.Errorf("frame of %d bytes exceeds rpc.MaxFrameSize", len(payload))
	}
	for s.ctx.Err() == nil {
		n := s.network
		n.mu.Lock()
		destination, changed := s.peer.incoming, n.changed
		if s.owner.paused || s.peer.owner.paused || n.blocked[route{s.owner.address, s.peer.owner.address}] {
			destination = nil
		}
		delay, lost := n.sampleDelivery(s.owner, s.peer.owner)
		n.mu.Unlock()
		if lost || s.owner.ctx.Err() != nil {
			s.cancel(errConnectionReset)
			break
		}
		if s.peer.ctx.Err() != nil {
			return errConnectionReset
		}
		select {
		case destination <- frame{kind, bytes.Clone(payload), time.Now().Add(delay)}:
			return nil
		case <-changed:
		case <-s.peer.ctx.Done():
		case <-s.ctx.Done():
		}
	}
	return context.Cause(s.ctx)
}

func (s *streamEnd) ReceiveFrame(buffer []byte) (byte, []byte, error) {
	var next frame
	select {
	case next = <-s.incoming:
	case <-s.ctx.Done():
	case <-s.peer.ctx.Done():
		select {
		case next = <-s.incoming:
		default:
			s.cancel(errConnectionReset)
		}
	}
	if delay := time.Until(next.arrivesAt); delay > 0 {
		core.Sleep(s.ctx, delay)
	}
	if s.ctx.Err() != nil {
		return 0, nil, context.Cause(s.ctx)
	}
	return next.kind, append(buffer[:0], next.payload...), nil
}

func (s *streamEnd) Close() error {
	s.cancel(net.ErrClosed)
	return nil
}
