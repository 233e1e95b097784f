package download

import (
	"context"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// maxConcurrentPacks bounds the calls of one PullSmall.
const maxConcurrentPacks = 16

var getSmallMethod = rpc.NewMethod[blobrpc.KeysRequest, smallResponse]("content.GetSmall")

// SmallContent is a whole, verified content. Nobody may change its bytes. The zero value stands for a failure.
type SmallContent struct {
	Data []byte
	// Frames is the stored form of Data, or nil if that is raw.
	Frames []byte
}

func newSmallContent(block *verifiedBlock) SmallContent {
	switch {
	case block == nil:
		return SmallContent{}
	case block.decoded == nil:
		return SmallContent{Data: block.encoded.Data}
	}
	return SmallContent{Data: block.decoded.Data, Frames: block.encoded.Data}
}

// ReadSmall is PullSmall for a client, and uses the cache.
func (d *Downloader) ReadSmall(ctx context.Context, contents []core.Content) []SmallContent {
	d.Pacers.Congestion.RecordRequest()
	getKey := func(content core.Content) blockKey {
		return blockKey{Fingerprint: content.Fingerprint, Size: content.Size}
	}
	blocks := batching.Map(contents, func(content core.Content) *verifiedBlock {
		return d.Cache.getBlock(getKey(content))
	})
	for _, position := range d.fetchSmall(ctx, contents, blocks) {
		d.Cache.addBlock(getKey(contents[position]), blocks[position])
	}
	return batching.Map(blocks, newSmallContent)
}

// PullSmall reads small contents from their nearest replicas, with one call for up to a block from each host. It
// neither hedges nor fails over: the caller reads singly what is coded, damaged or late.
func (d *Downloader) PullSmall(ctx context.Context, contents []core.Content) []SmallContent {
	blocks := make([]*verifiedBlock, len(contents))
	d.fetchSmall(ctx, contents, blocks)
	return batching.Map(blocks, newSmallContent)
}

// smallPack is the blobs that one call reads from node, by their positions among the contents.
type smallPack struct {
	node      core.NodeID
	positions []int
}

// fetchSmall sets those of blocks that are nil, as far as it can, and returns their positions.
func (d *Downloader) fetchSmall(ctx context.Context, contents []core.Content, blocks []*verifiedBlock) (fetched []int) {
	positionsByNode := map[core.NodeID][]int{}
	for position, content := range contents {
		if blocks[position] != nil {
			continue
		}
		if node, ok := d.Placer.NewReadSelector(content.Replicas)(nil); ok {
			positionsByNode[node], fetched = append(positionsByNode[node], position), append(fetched, position)
		}
	}
	var packs []smallPack
	getSize := func(position int) int64 { return contents[position].Size }
	for node, positions := range positionsByNode {
		for part := range batching.SplitBySize(positions, int64(d.Store.BlockSize()), getSize) {
			packs = append(packs, smallPack{node, part})
		}
	}
	batching.ProcessAll(packs, maxConcurrentPacks, func(pack smallPack) {
		for resultIndex, encoded := range d.requestPack(ctx, pack, contents) {
			position := pack.positions[resultIndex]
			blocks[position] = d.decodeSmall(contents[position], encoded)
		}
	})
	return slices.DeleteFunc(fetched, func(position int) bool { return blocks[position] == nil })
}

// requestPack returns the encoded block of each content of pack, or nothing if the host fails.
func (d *Downloader) requestPack(ctx context.Context, pack smallPack, contents []core.Content) [][]byte {
	keys := batching.Map(pack.positions, func(position int) blob.Key {
		replicas := contents[position].Replicas
		replicaIndex := slices.IndexFunc(replicas, func(replica core.Location) bool { return replica.Node == pack.node })
		return blob.Key{Fingerprint: contents[position].Fingerprint, ID: replicas[replicaIndex].Blob}
	})
	ctx, cancel := context.WithTimeout(ctx, hedge.MaxDelay)
	defer cancel()
	response, err := getSmallMethod.Call(ctx, d.Endpoint, pack.node, &blobrpc.KeysRequest{Keys: keys})
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		d.Peers.RecordFailure(pack.node, err)
	}
	if err != nil || len(response.Blocks) != len(keys) {
		return nil
	}
	return response.Blocks
}

// decodeSmall returns a block that is not pooled, or nil unless encoded matches the hash of content.
func (d *Downloader) decodeSmall(content core.Content, encoded []byte) *verifiedBlock {
	if len(encoded) == 0 {
		return nil
	}
	layout := d.Store.GetLayout(content.Fingerprint, content.Size)
	block := &verifiedBlock{encoded: &buffer.Buffer{Data: encoded}}
	var output []byte
	if layout.IsCompressed(0, encoded) {
		output = make([]byte, content.Size)
		block.decoded = &buffer.Buffer{Data: output}
	}
	if _, err := layout.DecodeBlock(0, encoded, output); err != nil {
		return nil
	}
	return block
}

// serveGetSmall answers with an empty block for a blob that it cannot read.
func (s *blockServer) serveGetSmall(ctx context.Context, request *blobrpc.KeysRequest) (*smallResponse, error) {
	return &smallResponse{Blocks: batching.Map(request.Keys, func(key blob.Key) []byte {
		block, err := s.readLocalBlock(ctx, &blockRequest{Key: key})
		if err != nil {
			return nil
		}
		defer block.Release()
		return slices.Clone(block.Data)
	})}, nil
}
