package fragment

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var (
	getCellMethod  = rpc.NewMethod[cellRequest, cellResponse]("content.GetCell")
	readCellMethod = rpc.NewStreamMethod[codec.Empty]("content.ReadCell")
)

// chunkSize keeps the bytes of a cell in the CPU's cache from the file to the socket. With its header, the
// frame of a chunk fits one system call of the transport.
const chunkSize = 128<<10 - 64

// Loan lends a slice to an attempt that may outlive its hedge. It holds the slice while nobody writes
// to it, so the owner ends the loan by receiving from it.
type Loan chan []byte

// requestCell gets a part of a cell from the host of fragment, which may be this one. The result may be the
// slice of loan, which is optional.
func (s *Set) requestCell(
	ctx context.Context, fragment int, request *cellRequest, loan Loan,
) (*buffer.Buffer, error) {
	request.Key, request.IsBackground, request.IsSequential = s.GetKey(fragment), s.IsBackground, s.IsSequential
	if s.Locations[fragment].IsPlaceholder() {
		return nil, fmt.Errorf("%w: fragment %d of content %s was never sealed", core.ErrContentMissing, fragment, s.Fingerprint)
	}
	node := s.Locations[fragment].Node
	if node == s.Self {
		return s.readLocalCell(ctx, request)
	}
	isSmall := request.Length <= s.Store.BlockSize()/blobrpc.MaxCallFraction || s.IsReadByCalls()
	if isSmall && (s.streamSlots != nil || !s.cellStreams.HasStream(node)) {
		response, err := getCellMethod.Call(ctx, s.Endpoint, node, request)
		if err != nil {
			return nil, err
		}
		return &buffer.Buffer{Data: response.Data}, nil
	}
	if s.streamSlots != nil {
		select {
		case s.streamSlots[fragment] <- struct{}{}:
			defer func() { <-s.streamSlots[fragment] }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var part *buffer.Buffer
	select {
	case destination := <-loan:
		defer func() { loan <- destination }()
		part = &buffer.Buffer{Data: destination}
	default:
		part = buffer.New(request.Length)
	}
	return part, s.cellStreams.SendRequest(ctx, node, request, func(stream *rpc.Stream) (err error) {
		for remaining := slices.Clip(part.Data); err == nil && len(remaining) > 0; {
			var chunk []byte
			chunk, err = stream.ReceiveData(remaining)
			remaining = remaining[copy(remaining, chunk):] // chunk is normally in place
		}
		return err
	})
}

// IsReadByCalls reports whether a client waits for content with one block and small fragments. Its read takes
// one round trip, on connections that are already open.
func (s *Set) IsReadByCalls() bool {
	blockSize := int64(s.Store.BlockSize())
	return !s.IsBackground && s.ContentSize <= blockSize && s.Layout.GetFragmentSize() <= blockSize/4
}

// openCell returns the fragment of request once its disk has loaded the cell. The caller must close it.
func (c *Client) openCell(ctx context.Context, request *cellRequest) (*blob.Reader, error) {
	if cellSize := c.Store.BlockSize(); request.Length < 0 || request.Length > cellSize {
		return nil, fmt.Errorf("%w: Length %d is outside a cell of %d bytes", core.ErrInvalid, request.Length, cellSize)
	}
	reader, err := c.Store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	prefetch := reader.PrefetchBlock
	if request.IsSequential {
		prefetch = reader.PrefetchRun
	}
	if err := prefetch(ctx, request.Stripe, blobrpc.GetDiskPriority(request.IsBackground)); err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}

func (c *Client) getFragmentOffset(request *cellRequest) int64 {
	return request.Stripe*int64(c.Store.BlockSize()) + int64(request.Offset)
}

func (c *Client) readLocalCell(ctx context.Context, request *cellRequest) (*buffer.Buffer, error) {
	if !c.Group.Enter() {
		return nil, core.ErrStopped
	}
	defer c.Group.Leave()
	reader, err := c.openCell(ctx, request)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if !request.Verify {
		part := buffer.New(request.Length)
		return part, reader.ReadFragmentAt(part.Data, c.getFragmentOffset(request))
	}
	cell := buffer.New(reader.Layout().GetDataSize(0))
	if _, err := reader.ReadBlock(request.Stripe, cell.Data); err != nil {
		return nil, err
	}
	if size := reader.Layout().GetDataSize(request.Stripe); size != request.Length {
		return nil, fmt.Errorf("%w: cell %d of blob %s has %d bytes, expected %d",
			core.ErrCorrupt, request.Stripe, request.Key, size, request.Length)
	}
	cell.Data = cell.Data[:request.Length]
	return cell, nil
}

func (c *Client) serveGetCell(ctx context.Context, request *cellRequest) (*cellResponse, error) {
	part, err := c.readLocalCell(ctx, request)
	if err != nil {
		return nil, err
	}
	return &cellResponse{Data: part.Data, pooled: part}, nil
}

// sendCell sends a verified cell as one data frame, and an unverified part as several.
func (c *Client) sendCell(ctx context.Context, request *cellRequest, stream blobrpc.ServerStream) error {
	if !request.Verify {
		return c.sendChunks(ctx, request, stream)
	}
	cell, err := c.readLocalCell(ctx, request)
	if err != nil {
		return err
	}
	defer cell.Release()
	return stream.SendData(cell.Data)
}

func (c *Client) sendChunks(ctx context.Context, request *cellRequest, stream blobrpc.ServerStream) error {
	reader, err := c.openCell(ctx, request)
	if err != nil {
		return err
	}
	defer reader.Close()
	step := min(request.Length, chunkSize)
	if reader.IsOnDisk() { // Each read of a disk takes a goroutine, which costs more than the misses of the cache.
		step = request.Length
	}
	scratch := buffer.New(step)
	defer scratch.Release()
	for offset := 0; offset < request.Length; offset += step {
		chunk := scratch.Data[:min(request.Length-offset, step)]
		if err := reader.ReadFragmentAt(chunk, c.getFragmentOffset(request)+int64(offset)); err != nil {
			return err
		}
		if err := stream.SendData(chunk); err != nil {
			return err
		}
	}
	return nil
}
