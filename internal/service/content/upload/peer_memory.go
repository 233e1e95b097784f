package upload

import (
	"context"
	"fmt"
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// peerLimits bounds the blocks (MemoryBytes) and the streams (OptionalBytes) of uploads from peers.
var peerLimits = admission.Limits{RequestCount: math.MaxInt32, MemoryBytes: 64 << 20, OptionalBytes: 160 << 20}

// peerMemory is the part of the node's request memory that is set aside for uploads from peers. If
// they competed with the node's clients, two full nodes would wait for each other. A block holds its
// memory only until it is written, so a stalled client holds none here.
type peerMemory struct{ controller *admission.Controller }

// reserveStream reserves blobrpc.StreamCost until ctx ends. After a refusal, the sender chooses another host.
func (p peerMemory) reserveStream(ctx context.Context, account string, stream blobrpc.ServerStream) error {
	ctx, request := p.controller.StartRequest(ctx, stream, 0)
	context.AfterFunc(ctx, request.Finish)
	if err := admission.Admit(ctx, account); err != nil {
		return err
	}
	if reservation := admission.NewReservation(ctx); !reservation.TryGrow(blobrpc.StreamCost) {
		return fmt.Errorf("%w: the host receives too many uploads from its peers", core.ErrOverloaded)
	}
	return nil
}

// receiveBlock waits for the memory of a block, and then reads it from stream. The reservation lasts
// until release is called or ctx ends. Each block is a request of its own, which holds nothing while
// it waits.
func (p peerMemory) receiveBlock(
	ctx context.Context, account string, stream blobrpc.ServerStream, size int,
) (block *buffer.Buffer, release func(), err error) {
	ctx, request := p.controller.StartRequest(ctx, stream, 0)
	stop := context.AfterFunc(ctx, request.Finish)
	if err := admission.Admit(ctx, account); err != nil {
		return nil, nil, err
	}
	reservation := admission.NewReservation(ctx)
	if err := reservation.Grow(ctx, buffer.GetCost(size)); err != nil {
		return nil, nil, err
	}
	request.BeginTransfer()
	defer request.EndTransfer()
	block, err = buffer.Receive(stream.Stream, size)
	return block, func() {
		stop()
		request.Finish()
	}, err
}

// GetPeerMemoryUsage returns the memory that uploads from peers hold.
func (u *Uploader) GetPeerMemoryUsage() admission.Usage {
	return u.receiver.memory.controller.GetUsage()
}
