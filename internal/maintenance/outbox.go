package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/blob"
	"github.com/wutong-build/dedupvol/internal/codec"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/index"
	"github.com/wutong-build/dedupvol/internal/shard"
)

const deletionTimeout = 10 * time.Second

// deliverReleases performs the namespace's outbox rows.
func (s *Service) deliverReleases(ctx context.Context, rows []shard.OutboxRow) []bool {
	refs := make([]index.Ref, len(rows))
	for position, row := range rows {
		refs[position].ID = row.ID
		if err := codec.Decode(row.Payload, &refs[position].Fingerprint); err != nil {
			s.logFailure(ctx, "release refs", err)
			return nil
		}
	}
	return s.index.ReleaseRefs(ctx, refs)
}

// deliverDeletions performs the index's outbox rows, by blob ID (safety rule 6). The rows for a node
// that is down wait until it returns or is removed.
func (s *Service) deliverDeletions(ctx context.Context, rows []shard.OutboxRow) []bool {
	if s.config.IsReclaimSuspended() {
		return nil
	}
	positionsByNode := map[core.NodeID][]int{}
	for position, row := range rows {
		var node core.NodeID
		if err := codec.Decode(row.Payload, &node); err != nil {
			s.logFailure(ctx, "delete blobs", err)
			return nil
		}
		positionsByNode[node] = append(positionsByNode[node], position)
	}
	ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	isDone := make([]bool, len(rows))
	var deletions sync.WaitGroup
	for node, positions := range positionsByNode {
		deletions.Go(func() {
			var keys []blob.Key
			for _, position := range positions {
				keys = append(keys, blob.Key{Fingerprint: index.DecodeKey(rows[position].Key), ID: rows[position].ID})
			}
			member, _ := s.config.Members.GetMember(node)
			isDeleted := member.Role == core.Removed || (member.Liveness == core.Alive && s.config.Content.Delete(ctx, node, keys) == nil)
			for _, position := range positions {
				isDone[position] = isDeleted
			}
		})
	}
	deletions.Wait()
	return isDone
}
