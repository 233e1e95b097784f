package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// rpc.Losses is the only list of lost nodes on which any layer acts. It has its own rows, because it must take effect
// before control has a quorum, and must survive a forced recovery of control.

const (
	// lossKeyPrefix is followed by the IDs of the lost and of the declaring node.
	lossKeyPrefix = "nl"
	lossKeyLimit  = "nm"
)

func (n *Node) loadLosses() error {
	var lost []rpc.Loss
	err := database.Scan(n.db, []byte(lossKeyPrefix), []byte(lossKeyLimit), func(_, value []byte) error {
		lost = append(lost, rpc.Loss{})
		return codec.Decode(value, &lost[len(lost)-1])
	})
	n.Endpoint.Losses().AddDeclarations(lost)
	n.Endpoint.Losses().AddNodes(n.Mirror.ListRecordedLosses())
	return err
}

func (n *Node) saveLosses() error {
	batch := n.db.NewBatch()
	for _, loss := range n.Endpoint.Losses().ListDeclarations() {
		key := lossKeyPrefix + loss.Node.String() + loss.DeclaredBy.String()
		_ = batch.Set([]byte(key), codec.Encode(&loss), nil) // cannot fail without an index
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

// trackLosses adds the losses that control records, and stores those that the node learns of.
func (n *Node) trackLosses(ctx context.Context) {
	losses, savedCount := n.Endpoint.Losses(), 0
	for ctx.Err() == nil {
		_, membersChanged := n.Mirror.ListMembers()
		losses.AddNodes(n.Mirror.ListRecordedLosses())
		lossesChanged := losses.Changed()
		if count := len(losses.ListDeclarations()); count > savedCount {
			n.Volume.ClearEntryCache()
			n.watermark.Reset()
			if err := n.saveLosses(); err != nil {
				n.config.OnFatal(fmt.Errorf("store the lost nodes: %w", err))
			}
			savedCount = count
		}
		select {
		case <-membersChanged:
		case <-lossesChanged:
		case <-ctx.Done():
		}
	}
}
