package content

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// repairBytesPerSecond limits the background copies that one node receives.
const repairBytesPerSecond = 125e6

func (s *Service) servePut(ctx context.Context, request *putRequest) (*putResponse, error) {
	response := putResponse{ID: core.NewID[core.BlobID]()}
	putBlob := func(data []byte, _ blob.Checkpoint) (err error) {
		response.Epoch, err = s.store.Put(blob.Key{Fingerprint: request.Fingerprint, ID: response.ID}, data)
		return err
	}
	if len(request.Data) > 0 {
		return &response, putBlob(request.Data, blob.Checkpoint{})
	}
	if size := request.Source.Content.Size; !s.isSmall(size) {
		return nil, fmt.Errorf("%w: content of %d bytes exceeds SmallLimit %d", core.ErrInvalid, size, s.store.SmallLimit())
	}
	return &response, s.pullBlocks(ctx, request.Source, putBlob)
}

// serveUpload is the remote end of a session.
func (s *Service) serveUpload(ctx context.Context, request *uploadRequest, stream serverStream) error {
	if request.BlockSize != s.store.BlockSize() {
		return fmt.Errorf("%w: upload has BlockSize %d, expected %d", core.ErrUnavailable, request.BlockSize, s.store.BlockSize())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := s.peerMemory.reserveStream(ctx, request.Account, stream); err != nil {
		return err
	}
	writer, err := s.store.CreateWriter(request.ExpectedSize)
	if err != nil {
		return err
	}
	defer s.closeWriter(writer)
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

func (s *Service) receiveOperation(ctx context.Context, account string, stream serverStream) (op operation, err error) {
	if err = stream.ReceiveMessage(&op.command); err == nil && op.command.Kind == commandAppend {
		op.block, op.releaseMemory, err = s.peerMemory.receiveBlock(ctx, account, stream, s.store.BlockSize())
	}
	return op, err
}

func (s *Service) serveOperation(ctx context.Context, writer *blob.Writer, stream serverStream, op operation) error {
	if op.block != nil {
		defer op.releaseMemory()
		defer op.block.release()
	}
	defer stream.extendDeadline()
	epoch, err := s.executeOperation(ctx, writer, &op, func() error {
		stream.extendDeadline()
		return stream.SendMessage(&uploadResponse{IsPartial: true})
	})
	if err != nil || op.command.Kind == commandAppend {
		return err
	}
	return stream.SendMessage(&uploadResponse{Epoch: epoch})
}

func (s *Service) executeOperation(ctx context.Context, writer *blob.Writer, op *operation, reportProgress func() error) (core.Epoch, error) {
	switch command := &op.command; command.Kind {
	case commandPing:
		return 0, nil
	case commandAppend:
		if command.IsNew {
			writer.BypassPageCache()
		}
		return 0, writer.AppendBlock(op.block.data, command.Checkpoint)
	case commandSeal:
		if err := writer.FlushBlocks(reportProgress); err != nil {
			return 0, err
		}
		return writer.Seal(command.Key, command.Size)
	case commandPull:
		writer.BypassPageCache() // a copy is never a duplicate, and should not evict what clients read
		return 0, s.pullBlocks(ctx, command.Source, func(data []byte, end blob.Checkpoint) error {
			if err := writer.AppendBlock(data, end); err != nil {
				return err
			}
			return reportProgress()
		})
	default:
		return 0, fmt.Errorf("%w: unknown upload command %d", core.ErrInvalid, command.Kind)
	}
}

// pullBlocks calls consume with each verified block of source, in order. It bypasses the cache.
func (s *Service) pullBlocks(ctx context.Context, source pullSource, consume func(data []byte, end blob.Checkpoint) error) error {
	ctx, cancel := s.group.BindContext(ctx)
	defer cancel()
	fetcher := s.newFetcher(source.Content, nil)
	layout := fetcher.layout
	blocks, err := openBlockIterator(ctx, fetcher, fetcher.fetchBlock, 0, layout.CountBlocks())
	if err != nil {
		return err
	}
	defer blocks.close()
	for index := range layout.CountBlocks() {
		if source.IsPaced {
			if err := s.repairLimiter.WaitN(ctx, layout.GetDataSize(index)); err != nil {
				return err
			}
		}
		encoded, err := blocks.readBlock()
		if err != nil {
			return err
		}
		if err := consume(layout.SplitBlock(index, encoded)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) closeWriter(writer *blob.Writer) {
	if err := writer.Close(); err != nil {
		s.logger.Warn("unsealed upload was not removed", "error", err)
	}
}
