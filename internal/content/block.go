package content

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/blob"
	"github.com/wutong-build/dedupvol/internal/core"
)

// maxCallBlockSize is the largest block that is read by a call. A larger one uses a stream, which
// delays no other traffic and is received without a copy.
const maxCallBlockSize = 64 << 10

// fetchVerifiedBlock gets a block from one node, which may be this one.
func (s *Service) fetchVerifiedBlock(ctx context.Context, node core.NodeID, layout blob.Layout, request blockRequest) (*buffer, error) {
	block, err := s.requestBlock(ctx, node, layout.GetDataSize(request.Index), &request)
	if err != nil {
		return nil, err
	}
	return block, layout.VerifyBlock(request.Index, block.data)
}

func (s *Service) requestBlock(ctx context.Context, node core.NodeID, size int, request *blockRequest) (*buffer, error) {
	if node == s.self {
		return s.readLocalBlock(request)
	}
	if size <= min(maxCallBlockSize, s.store.BlockSize()/2) {
		response, err := getBlockMethod.Call(ctx, s.endpoint, node, request)
		if err != nil {
			return nil, err
		}
		return &buffer{data: response.Data}, nil
	}
	stream, err := readBlockMethod.Open(ctx, s.endpoint, node, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	block, err := receiveBuffer(stream, size)
	if err != nil {
		return nil, err
	}
	if _, err := stream.ReceiveData(nil); !errors.Is(err, io.EOF) {
		return nil, errors.Join(fmt.Errorf("stream of block %d did not end", request.Index), err)
	}
	return block, nil
}

func (s *Service) readLocalBlock(request *blockRequest) (*buffer, error) {
	if !s.beginTask() {
		return nil, errClosed
	}
	defer s.tasks.Done()
	reader, err := s.store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	readBlock := reader.ReadUnverifiedBlock
	if request.Verify {
		readBlock = reader.ReadBlock
	}
	block := newBuffer(reader.Layout().GetDataSize(0))
	if block.data, err = readBlock(request.Index, block.data); err != nil {
		return nil, err
	}
	return block, nil
}

func (s *Service) serveGetBlock(_ context.Context, request *blockRequest) (*blockResponse, error) {
	block, err := s.readLocalBlock(request)
	if err != nil {
		return nil, err
	}
	defer block.release()
	return &blockResponse{Data: slices.Clone(block.data)}, nil
}

func (s *Service) serveReadBlock(_ context.Context, request *blockRequest, stream serverStream) error {
	block, err := s.readLocalBlock(request)
	if err != nil {
		return err
	}
	defer block.release()
	return stream.SendData(block.data)
}
