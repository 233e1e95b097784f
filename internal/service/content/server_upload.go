package content

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

func (s *peerServer) servePut(ctx context.Context, request *putRequest) (*putResponse, error) {
	if err := s.checkName(request.ExpectedHost); err != nil {
		return nil, err
	}
	response := putResponse{ID: core.NewID[core.BlobID]()}
	putBlob := func(block blob.StoredBlock, _ blob.Checkpoint) (err error) {
		key := blob.Key{Fingerprint: request.Fingerprint, ID: response.ID}
		response.Epoch, err = s.vetoSeal(s.store.PutBlock(key, block))
		return err
	}
	if len(request.Data) > 0 {
		s.pacers.congestion.recordRequest()
		block := blob.StoredBlock{Data: request.Data, RawSize: request.RawSize, IsFinal: true}
		return &response, putBlob(block, blob.Checkpoint{})
	}
	if size := request.Source.Content.Size; !s.isSmall(size) {
		return nil, fmt.Errorf("%w: content of %d bytes exceeds SmallLimit %d",
			core.ErrInvalid, size, s.store.SmallLimit())
	}
	return &response, s.receiver.pullBlocks(ctx, request.Source, putBlob)
}

// serveUpload is the remote end of a session.
func (s *peerServer) serveUpload(ctx context.Context, request *uploadRequest, stream serverStream) error {
	if err := s.checkName(request.ExpectedHost); err != nil {
		return err
	}
	if request.BlockSize != s.store.BlockSize() {
		return fmt.Errorf("%w: upload has BlockSize %d, expected %d",
			core.ErrUnavailable, request.BlockSize, s.store.BlockSize())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := s.memory.reserveStream(ctx, request.Account, stream); err != nil {
		return err
	}
	writer, err := s.receiver.createWriter(request)
	if err != nil {
		return err
	}
	defer s.closeUnsealed(writer)
	// The next blocks are received and decrypted while this goroutine waits for the disk.
	operations := make(chan operation, 1)
	go func() {
		defer close(operations)
		for ctx.Err() == nil {
			op, err := s.receiveOperation(ctx, request.Account, stream)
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
		if err := s.serveOperation(ctx, writer, stream, op); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (s *peerServer) receiveOperation(
	ctx context.Context, account string, stream serverStream,
) (op operation, err error) {
	if err = stream.ReceiveMessage(&op.command); err == nil && op.command.Kind == commandAppend {
		op.block, op.releaseMemory, err = s.memory.receiveBlock(ctx, account, stream, s.store.BlockSize())
	}
	return op, err
}

func (s *peerServer) serveOperation(ctx context.Context, writer *blob.Writer, stream serverStream, op operation) error {
	if op.block != nil {
		defer op.releaseMemory()
		defer op.block.release()
	}
	defer stream.extendDeadline()
	epoch, err := s.receiver.executeOperation(ctx, writer, &op, func() error {
		stream.extendDeadline()
		return stream.SendMessage(&uploadResponse{IsPartial: true})
	})
	if err != nil || op.command.Kind == commandAppend {
		return err
	}
	return stream.SendMessage(&uploadResponse{Epoch: epoch})
}
