package content

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
)

// maxCallFraction is BlockSize divided by the largest content that is read by a call. Larger content
// uses one stream per block, which delays no other traffic and can be redirected.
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
	if request.Size <= int64(d.store.BlockSize()/maxCallFraction) {
		response, err := getBlockMethod.Call(ctx, d.endpoint, node, &request)
		if err != nil {
			return nil, err
		}
		return &buffer{data: response.Data}, nil
	}
	stream, err := readBlockMethod.Open(ctx, d.endpoint, node, &request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var route blockRoute
	if err := stream.ReceiveMessage(&route); err != nil {
		return nil, err
	}
	if route.IsHot {
		d.cache.shareFlight(request.getBlockKey())
	}
	if len(route.Cachers) > 0 {
		return d.followRedirect(ctx, node, route.Cachers, request)
	}
	return receiveBuffer(stream, d.getLayout(&request).GetDataSize(request.Index))
}
