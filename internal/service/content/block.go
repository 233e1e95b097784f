package content

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxCallFraction is BlockSize divided by the largest content that is always read by a call. Larger content
// can be redirected, and normally uses one stream per block, which delays no other traffic.
const maxCallFraction = 16

func (r *blockRequest) getBlockKey() blockKey {
	return blockKey{fingerprint: r.Key.Fingerprint, size: r.Size, index: r.Index}
}

// fetchVerifiedBlock gets a block from one node, which may be this one.
func (d *downloader) fetchVerifiedBlock(
	ctx context.Context, node core.NodeID, request blockRequest,
) (*verifiedBlock, error) {
	encoded, err := d.requestBlock(ctx, node, request)
	if err != nil {
		return nil, err
	}
	return d.decodeBlock(d.getLayout(&request), request.Index, encoded)
}

func (d *downloader) requestBlock(ctx context.Context, node core.NodeID, request blockRequest) (*buffer, error) {
	if node == d.self {
		return d.readLocalBlock(ctx, &request)
	}
	route, block, err := d.exchangeBlock(ctx, node, request)
	if err == nil && len(route.Cachers) > 0 {
		return d.followRedirect(ctx, node, route.Cachers, request)
	}
	return block, err
}

// exchangeBlock returns no block if the route redirects.
func (d *downloader) exchangeBlock(
	ctx context.Context, node core.NodeID, request blockRequest,
) (blockRoute, *buffer, error) {
	switch blockSize := int64(d.store.BlockSize()); {
	case request.Size <= blockSize/maxCallFraction:
		request.Cacher = 0
	case request.Size <= blockSize && !request.IsBackground && d.hasLargeCall.CompareAndSwap(false, true):
		// A node with few requests has no open stream connection, and a handshake takes longer than the
		// transfer of one block. One such call at a time hardly delays a link.
		defer d.hasLargeCall.Store(false)
	default:
		return d.streamBlock(ctx, node, &request)
	}
	response, err := getBlockMethod.Call(ctx, d.endpoint, node, &request)
	if err != nil {
		return blockRoute{}, nil, err
	}
	if response.Route.IsHot {
		d.cache.shareFlight(request.getBlockKey())
	}
	return response.Route, &buffer{data: response.Data}, nil
}

func (d *downloader) streamBlock(
	ctx context.Context, node core.NodeID, request *blockRequest,
) (route blockRoute, block *buffer, err error) {
	stream, err := readBlockMethod.Open(ctx, d.endpoint, node, request)
	if err != nil {
		return route, nil, err
	}
	defer stream.Close()
	if err := stream.ReceiveMessage(&route); err != nil {
		return route, nil, err
	}
	if route.IsHot {
		d.cache.shareFlight(request.getBlockKey())
	}
	if len(route.Cachers) == 0 {
		block, err = receiveBuffer(stream, d.getLayout(request).GetDataSize(request.Index))
	}
	return route, block, err
}
