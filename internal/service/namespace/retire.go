package namespace

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// RetireNodes makes every shard refuse, permanently, a link whose save has sealed a blob on one of nodes. It
// precedes the index's refusal of such blobs, which would otherwise leave a link without content. It goes from
// left to right, because a merge keeps the retired nodes of the left shard.
func (c Client) RetireNodes(ctx context.Context, nodes []core.NodeID) (err error) {
	for header := (fsm.Header{}); ; {
		header.Key, err = retireCommand.Call(ctx, c.router, header, &retireRequest{Nodes: nodes})
		if err != nil || header.Key == "" {
			return err
		}
	}
}

// applyRetire returns the start of the next shard.
func applyRetire(tx *fsm.Transaction, _ shard.Key, request *retireRequest) (shard.Key, error) {
	var current shardSetting
	tx.GetSetting(&current)
	nodes := slices.Concat(current.RetiredNodes, request.Nodes)
	slices.Sort(nodes)
	current.RetiredNodes = slices.Compact(nodes)
	tx.SetSetting(&current)
	return tx.Descriptor().End, nil
}

// checkNotRetired returns core.ErrFenced if one of sealed is on a retired node. The save then seals again.
func checkNotRetired(reader *fsm.Reader, sealed []core.Location) error {
	if len(sealed) == 0 {
		return nil
	}
	var current decodedSetting
	reader.GetSetting(&current)
	for _, location := range sealed {
		if slices.Contains(current.retiredNodes, location.Node) {
			return fmt.Errorf("%w: the removal of node %s, which sealed a copy, has begun",
				core.ErrFenced, location.Node)
		}
	}
	return nil
}
