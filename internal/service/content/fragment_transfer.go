package content

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

var (
	getCellMethod  = rpc.NewMethod[cellRequest, blockResponse]("content.GetCell")
	readCellMethod = rpc.NewStreamMethod[cellRequest]("content.ReadCell")
)

// requestCell gets a part of a cell from one node, which may be this one.
func (h *host) requestCell(ctx context.Context, node core.NodeID, request *cellRequest) (*buffer, error) {
	if node == h.self {
		return h.readLocalCell(ctx, request)
	}
	if request.Length <= h.store.BlockSize()/maxCallFraction {
		response, err := getCellMethod.Call(ctx, h.endpoint, node, request)
		if err != nil {
			return nil, err
		}
		return &buffer{data: response.Data}, nil
	}
	stream, err := readCellMethod.Open(ctx, h.endpoint, node, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return receiveBuffer(stream, request.Length)
}

func (h *host) readLocalCell(ctx context.Context, request *cellRequest) (*buffer, error) {
	if !h.group.Enter() {
		return nil, core.ErrStopped
	}
	defer h.group.Leave()
	cellSize := h.store.BlockSize()
	if request.Length < 0 || request.Length > cellSize {
		return nil, fmt.Errorf("%w: Length %d is outside a cell of %d bytes", core.ErrInvalid, request.Length, cellSize)
	}
	reader, err := h.store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := reader.PrefetchBlock(ctx, request.Stripe, getDiskPriority(request.IsBackground)); err != nil {
		return nil, err
	}
	if !request.Verify {
		part := newBuffer(request.Length)
		return part, reader.ReadFragmentAt(part.data, request.Stripe*int64(cellSize)+int64(request.Offset))
	}
	cell := newBuffer(reader.Layout().GetDataSize(0))
	if _, err := reader.ReadBlock(request.Stripe, cell.data); err != nil {
		return nil, err
	}
	cell.data = cell.data[:reader.Layout().GetDataSize(request.Stripe)]
	return cell, nil
}

func (s *peerServer) serveGetCell(ctx context.Context, request *cellRequest) (*blockResponse, error) {
	part, err := s.readLocalCell(ctx, request)
	if err != nil {
		return nil, err
	}
	defer part.release()
	return &blockResponse{Data: slices.Clone(part.data)}, nil
}

func (s *peerServer) serveReadCell(ctx context.Context, request *cellRequest, stream serverStream) error {
	part, err := s.readLocalCell(ctx, request)
	if err != nil {
		return err
	}
	defer part.release()
	return stream.SendData(part.data)
}
