package download

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

var findSmallMethod = rpc.NewMethod[findRequest, smallResponse]("content.FindSmall").RequireVersion(core.Version5)

// FindSmall is PullSmall without the replicas: it asks hosts[i] whether it has one of contents[i]. That spares the lookup
// of content whose host the caller can guess. It requires core.Version5, and does not use the cache.
func (d *Downloader) FindSmall(ctx context.Context, contents []core.Content, hosts []core.NodeID) []SmallContent {
	d.Pacers.Congestion.RecordRequest()
	positionsByNode := map[core.NodeID][]int{}
	for position, node := range hosts {
		if node != 0 {
			positionsByNode[node] = append(positionsByNode[node], position)
		}
	}
	var packs []smallPack
	getSize := func(position int) int64 { return contents[position].Size }
	for node, positions := range positionsByNode {
		for part := range batching.SplitBySize(positions, int64(d.Store.BlockSize()), getSize) {
			packs = append(packs, smallPack{node, part})
		}
	}
	found := make([]SmallContent, len(contents))
	batching.ProcessAll(packs, maxConcurrentPacks, func(pack smallPack) {
		request := &findRequest{batching.Map(pack.positions, func(position int) core.Fingerprint { return contents[position].Fingerprint })}
		callCtx, cancel := context.WithTimeout(ctx, hedge.MaxDelay)
		defer cancel()
		response, err := findSmallMethod.Call(callCtx, d.Endpoint, pack.node, request)
		if err != nil && ctx.Err() == nil {
			d.Peers.RecordFailure(pack.node, err)
		}
		for index := 0; err == nil && index < min(len(response.Blocks), len(pack.positions)); index++ {
			position := pack.positions[index]
			found[position] = newSmallContent(d.decodeSmall(contents[position], response.Blocks[index]))
		}
	})
	return found
}

// serveFindSmall answers with an empty block for a content of which it cannot read a replica.
func (s *blockServer) serveFindSmall(_ context.Context, request *findRequest) (*smallResponse, error) {
	blocks, err := s.Store.ReadFromSegments(request.Fingerprints)
	return &smallResponse{Blocks: blocks}, err
}
