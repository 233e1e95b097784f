package blobrpc

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// positionPageLength keys take a host a few milliseconds.
const positionPageLength = 1024

var (
	positionsMethod = rpc.NewMethod[KeysRequest, positionsResponse]("content.GetPositions")
	prefetchMethod  = rpc.NewMethod[KeysRequest, codec.Empty]("content.Prefetch")
)

// FetchPositions returns the position of each of keys on node. The result ends early if a call fails.
func (h *Host) FetchPositions(ctx context.Context, node core.NodeID, keys []blob.Key) (positions []blob.Position) {
	for page := range slices.Chunk(keys, positionPageLength) {
		callCtx, cancel := context.WithTimeout(ctx, hedge.StallDelay)
		response, err := positionsMethod.Call(callCtx, h.Endpoint, node, &KeysRequest{Keys: page})
		if cancel(); err != nil || len(response.Positions) != len(page) {
			break
		}
		for _, found := range response.Positions {
			positions = append(positions, blob.Position{
				Disk: disk.ID(found.Disk), Extent: found.Extent, Offset: found.Offset,
			})
		}
	}
	return positions
}

func (h *Host) servePositions(_ context.Context, request *KeysRequest) (*positionsResponse, error) {
	response := &positionsResponse{}
	for _, key := range request.Keys {
		found, err := h.Store.GetPosition(key)
		if err != nil {
			return nil, err
		}
		response.Positions = append(response.Positions, position{uint64(found.Disk), found.Extent, found.Offset})
	}
	return response, nil
}

// PrefetchBlobs has node load keys from its disks into its page cache. It is only a hint, and so reports no error.
func (h *Host) PrefetchBlobs(ctx context.Context, node core.NodeID, keys []blob.Key) {
	ctx, cancel := context.WithTimeout(ctx, hedge.BackgroundDiskDelay)
	defer cancel()
	_, _ = prefetchMethod.Call(ctx, h.Endpoint, node, &KeysRequest{Keys: keys})
}

func (h *Host) servePrefetch(ctx context.Context, request *KeysRequest) (*codec.Empty, error) {
	ctx, cancel := h.Group.BindContext(ctx)
	defer cancel()
	return &codec.Empty{}, h.Store.PrefetchBlobs(ctx, request.Keys)
}
