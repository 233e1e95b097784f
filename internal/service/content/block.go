package content

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// maxCallFraction is BlockSize divided by the largest content that is read by a call. Larger content
// uses one stream per block, which delays no other traffic and can be redirected.
const maxCallFraction = 16

func (r *blockRequest) getBlockKey() blockKey {
	return blockKey{fingerprint: r.Key.Fingerprint, size: r.Size, index: r.Index}
}

func (s *Service) getLayout(request *blockRequest) blob.Layout {
	return s.store.GetLayout(request.Key.Fingerprint, request.Size)
}

// fetchVerifiedBlock gets a block from one node, which may be this one.
func (s *Service) fetchVerifiedBlock(ctx context.Context, node core.NodeID, request blockRequest) (*buffer, error) {
	block, err := s.requestBlock(ctx, node, request)
	if err != nil {
		return nil, err
	}
	if err := s.getLayout(&request).VerifyBlock(request.Index, block.data); err != nil {
		return nil, err
	}
	return block, nil
}

func (s *Service) requestBlock(ctx context.Context, node core.NodeID, request blockRequest) (*buffer, error) {
	if node == s.self {
		return s.readLocalBlock(&request)
	}
	if request.Size <= int64(s.store.BlockSize()/maxCallFraction) {
		response, err := getBlockMethod.Call(ctx, s.endpoint, node, &request)
		if err != nil {
			return nil, err
		}
		return &buffer{data: response.Data}, nil
	}
	stream, err := readBlockMethod.Open(ctx, s.endpoint, node, &request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var route blockRoute
	if err := stream.ReceiveMessage(&route); err != nil {
		return nil, err
	}
	if route.IsHot {
		s.cache.shareFlight(request.getBlockKey())
	}
	if len(route.Cachers) > 0 {
		return s.followRedirect(ctx, node, route.Cachers, request)
	}
	return receiveBuffer(stream, s.getLayout(&request).GetDataSize(request.Index))
}

func (s *Service) readLocalBlock(request *blockRequest) (*buffer, error) {
	if !s.group.Enter() {
		return nil, core.ErrStopped
	}
	defer s.group.Leave()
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

// serveReadBlock sends a blockRoute and, unless that redirects, the block as a data frame.
func (s *Service) serveReadBlock(ctx context.Context, request *blockRequest, stream serverStream) (err error) {
	var route blockRoute
	if request.Cacher != 0 {
		route = s.redirector.routeRequest(request.getBlockKey(), request.Cacher)
	}
	if err := stream.SendMessage(&route); err != nil || len(route.Cachers) > 0 {
		return err
	}
	var block *buffer
	if request.IsCacheOnly {
		block, err = s.readCachedBlock(ctx, request.getBlockKey())
	} else {
		block, err = s.readLocalBlock(request)
	}
	if err != nil {
		return err
	}
	defer block.release()
	return stream.SendData(block.data)
}
