package upload

import (
	"context"
	"fmt"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

var uploadMethod = rpc.NewStreamMethod[uploadRequest]("content.Upload")

// serveUpload is the remote end of a session.
func (r *receiver) serveUpload(ctx context.Context, request *uploadRequest, stream blobrpc.ServerStream) error {
	if err := r.checkName(request.ExpectedHost); err != nil {
		return err
	}
	if request.BlockSize != r.Store.BlockSize() {
		return fmt.Errorf("%w: upload has BlockSize %d, expected %d",
			core.ErrUnavailable, request.BlockSize, r.Store.BlockSize())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := r.memory.reserveStream(ctx, request.Account, stream); err != nil {
		return err
	}
	writer, err := r.createWriter(request)
	if err != nil {
		return err
	}
	defer r.closeUnsealed(writer)
	endWaits := r.trackUpload(request)
	defer endWaits()
	// The next blocks are received and decrypted while this goroutine waits for the disk.
	operations := make(chan operation, 1)
	go func() {
		defer close(operations)
		for ctx.Err() == nil {
			op, err := r.receiveOperation(ctx, request.Account, stream)
			if err != nil {
				cancel(err)
				return
			}
			select {
			case operations <- op:
			case <-ctx.Done():
			}
		}
	}()
	for op := range operations {
		if op.command.Kind == commandPull { // A copy between hosts can be repeated.
			endWaits()
		}
		if err := r.serveOperation(ctx, writer, stream, op); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// trackUpload makes WaitForReceivedUploads wait until the first call of endWaits, unless the upload is a fragment of
// stored content.
func (r *receiver) trackUpload(request *uploadRequest) (endWaits func()) {
	if request.IsFragment && !request.IsFromClient {
		return func() {}
	}
	ended := make(chan struct{})
	r.clientUploads.Store(ended, nil)
	return sync.OnceFunc(func() {
		r.clientUploads.Delete(ended)
		close(ended)
	})
}

// WaitForReceivedUploads returns once the bodies that peers are now sending to this node have ended.
func (u *Uploader) WaitForReceivedUploads(ctx context.Context) error {
	var current []chan struct{}
	for ended := range u.receiver.clientUploads.Range {
		current = append(current, ended.(chan struct{}))
	}
	for _, ended := range current {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *receiver) receiveOperation(
	ctx context.Context, account string, stream blobrpc.ServerStream,
) (op operation, err error) {
	if err = stream.ReceiveMessage(&op.command); err == nil && op.command.Kind == commandAppend {
		op.block, op.releaseMemory, err = r.memory.receiveBlock(ctx, account, stream, r.Store.BlockSize())
	}
	return op, err
}

func (r *receiver) serveOperation(
	ctx context.Context, writer *sessionWriter, stream blobrpc.ServerStream, op operation,
) error {
	if op.block != nil {
		defer op.releaseMemory()
		defer op.block.Release()
	}
	defer stream.ExtendDeadline()
	epoch, err := r.executeOperation(ctx, writer, &op, func() error {
		stream.ExtendDeadline()
		return stream.SendMessage(&uploadResponse{IsPartial: true})
	})
	if err != nil || op.command.Kind == commandAppend {
		return err
	}
	return stream.SendMessage(&uploadResponse{Epoch: epoch, BootID: r.BootID})
}
