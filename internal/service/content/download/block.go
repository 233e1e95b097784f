package download

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

func (r *blockRequest) getBlockKey() blockKey {
	return blockKey{Fingerprint: r.Key.Fingerprint, Size: r.Size, Index: r.Index}
}

// fetchVerifiedBlock gets a block from one node, which may be this one.
func (d *Downloader) fetchVerifiedBlock(
	ctx context.Context, node core.NodeID, request blockRequest,
) (*verifiedBlock, error) {
	encoded, err := d.requestBlock(ctx, node, request)
	if err != nil {
		return nil, err
	}
	return d.decodeBlock(d.getLayout(&request), request.Index, encoded)
}

func (d *Downloader) requestBlock(ctx context.Context, node core.NodeID, request blockRequest) (*buffer.Buffer, error) {
	if node == d.Self {
		return d.readLocalBlock(ctx, &request)
	}
	route, block, err := d.exchangeBlock(ctx, node, request)
	if err == nil && len(route.Cachers) > 0 {
		return d.followRedirect(ctx, node, route.Cachers, request)
	}
	return block, err
}

// exchangeBlock returns no block if the route redirects.
func (d *Downloader) exchangeBlock(
	ctx context.Context, node core.NodeID, request blockRequest,
) (blockRoute, *buffer.Buffer, error) {
	switch blockSize := int64(d.Store.BlockSize()); {
	case request.Size <= blockSize/blobrpc.MaxCallFraction:
		request.Cacher = 0
	case request.Size <= blockSize && !request.IsBackground && d.hasLargeCall.CompareAndSwap(false, true):
		// A node with few requests has no open stream connection, and a handshake takes longer than the
		// transfer of one block. One such call at a time hardly delays a link.
		defer d.hasLargeCall.Store(false)
	default:
		return d.streamBlock(ctx, node, &request)
	}
	response, err := getBlockMethod.Call(ctx, d.Endpoint, node, &request)
	if err != nil {
		return blockRoute{}, nil, err
	}
	if response.Route.IsHot {
		d.Cache.shareFlight(request.getBlockKey())
	}
	return response.Route, &buffer.Buffer{Data: response.Data}, nil
}

func (d *Downloader) streamBlock(
	ctx context.Context, node core.NodeID, request *blockRequest,
) (route blockRoute, block *buffer.Buffer, err error) {
	stream, err := readBlockMethod.Open(ctx, d.Endpoint, node, request)
	if err != nil {
		return route, nil, err
	}
	defer stream.Close()
	if err := stream.ReceiveMessage(&route); err != nil {
		return route, nil, err
	}
	if route.IsHot {
		d.Cache.shareFlight(request.getBlockKey())
	}
	if len(route.Cachers) == 0 {
		block, err = buffer.Receive(stream, d.getLayout(request).GetDataSize(request.Index))
	}
	return route, block, err
}

func (d *Downloader) getLayout(request *blockRequest) blob.Layout {
	return d.Store.GetLayout(request.Key.Fingerprint, request.Size)
}

func (d *Downloader) readLocalBlock(ctx context.Context, request *blockRequest) (*buffer.Buffer, error) {
	if !d.Group.Enter() {
		return nil, core.ErrStopped
	}
	defer d.Group.Leave()
	reader, err := d.Store.OpenReader(request.Key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := reader.PrefetchBlock(ctx, request.Index, blobrpc.GetDiskPriority(request.IsBackground)); err != nil {
		return nil, err
	}
	readBlock := reader.ReadUnverifiedBlock
	if request.Verify {
		readBlock = reader.ReadBlock
	}
	block := buffer.New(reader.Layout().GetDataSize(0))
	if block.Data, err = readBlock(request.Index, block.Data); err != nil {
		return nil, err
	}
	return block, nil
}
