package content

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var (
	getCellMethod  = rpc.NewMethod[cellRequest, blockResponse]("content.GetCell")
	readCellMethod = rpc.NewStreamMethod[codec.Empty]("content.ReadCell")
)

// chunkSize keeps the bytes of a cell in the CPU's cache from the file to the socket. With its header, the
// frame of a chunk fits one system call of the transport.
const chunkSize = 128<<10 - 64

// bufferLoan lends a slice to an attempt that may outlive its hedge. It holds the slice while nobody writes
// to it, so the owner ends the loan by receiving from it.
type bufferLoan chan []byte

// requestCell gets a part of a cell from the host of fragment, which may be this one. The result may be the
// slice of loan, which is optional.
func (s *fragmentSet) requestCell(
	ctx context.Context, fragment int, request *cellRequest, loan bufferLoan,
) (*buffer, error) {
	request.Key, request.IsBackground = s.getKey(fragment), s.isBackground
	node := s.locations[fragment].Node
	if node == s.self {
		return s.readLocalCell(ctx, request)
	}
	isSmall := request.Length <= s.store.BlockSize()/maxCallFraction || s.isReadByCalls()
	if isSmall && !s.cellStreams.hasStream(node) {
		response, err := getCellMethod.Call(ctx, s.endpoint, node, request)
		if err != nil {
			return nil, err
		}
		return &buffer{data: response.Data}, nil
	}
	var part *buffer
	select {
	case destination := <-loan:
		defer func() { loan <- destination }()
		part = &buffer{data: destination}
	default:
		part = newBuffer(request.Length)
	}
	return part, s.streamCell(ctx, node, request, part.data)
}

// isReadByCalls reports whether a client waits for content with one block and small fragments. Its read takes
// one round trip, on connections that are already open.
func (s *fragmentSet) isReadByCalls() bool {
	blockSize := int64(s.store.BlockSize())
	return !s.isBackground && s.contentSize <= blockSize && s.layout.GetFragmentSize() <= blockSize/4
}

// openCell returns the fragment of request once its disk has loaded the cell. The caller must close it.
func (h *host) openCell(ctx context.Context, request *cellRequest) (*blob.Reader, error) {
	if cellSize := h.store.BlockSize(); request.Length < 0 || request.Length > cellSize {
		return nil, fmt.Errorf("%w: Length %d is outside a cell of %d bytes", core.ErrInvalid, request.Length, cellSize)
	}
	reader, err := h.store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	if err := reader.PrefetchBlock(ctx, request.Stripe, getDiskPriority(request.IsBackground)); err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

func (h *host) getFragmentOffset(request *cellRequest) int64 {
	return request.Stripe*int64(h.store.BlockSize()) + int64(request.Offset)
}

func (h *host) readLocalCell(ctx context.Context, request *cellRequest) (*buffer, error) {
	if !h.group.Enter() {
		return nil, core.ErrStopped
	}
	defer h.group.Leave()
	reader, err := h.openCell(ctx, request)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if !request.Verify {
		part := newBuffer(request.Length)
		return part, reader.ReadFragmentAt(part.data, h.getFragmentOffset(request))
	}
	cell := newBuffer(reader.Layout().GetDataSize(0))
	if _, err := reader.ReadBlock(request.Stripe, cell.data); err != nil {
		return nil, err
	}
	if size := reader.Layout().GetDataSize(request.Stripe); size != request.Length {
		return nil, fmt.Errorf("%w: cell %d of blob %s has %d bytes, expected %d",
			core.ErrCorrupt, request.Stripe, request.Key, size, request.Length)
	}
	cell.data = cell.data[:request.Length]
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

// serveReadCell answers each cellRequest on stream, until one fails.
func (s *peerServer) serveReadCell(ctx context.Context, _ *codec.Empty, stream serverStream) error {
	for ; ; stream.extendDeadline() {
		var request cellRequest
		if err := stream.ReceiveMessage(&request); err != nil {
			return err
		}
		if err := s.sendCell(ctx, &request, stream); err != nil {
			return err
		}
	}
}

// sendCell sends a verified cell as one data frame, and an unverified part as several.
func (s *peerServer) sendCell(ctx context.Context, request *cellRequest, stream serverStream) error {
	if !request.Verify {
		return s.sendChunks(ctx, request, stream)
	}
	cell, err := s.readLocalCell(ctx, request)
	if err != nil {
		return err
	}
	defer cell.release()
	return stream.SendData(cell.data)
}

func (s *peerServer) sendChunks(ctx context.Context, request *cellRequest, stream serverStream) error {
	reader, err := s.openCell(ctx, request)
	if err != nil {
		return err
	}
	defer reader.Close()
	scratch := newBuffer(min(request.Length, chunkSize))
	defer scratch.release()
	for offset := 0; offset < request.Length; offset += chunkSize {
		chunk := scratch.data[:min(request.Length-offset, chunkSize)]
		if err := reader.ReadFragmentAt(chunk, s.getFragmentOffset(request)+int64(offset)); err != nil {
			return err
		}
		if err := stream.SendData(chunk); err != nil {
			return err
		}
	}
	return nil
}
