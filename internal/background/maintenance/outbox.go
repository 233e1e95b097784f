package maintenance

import (
	"context"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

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
	isDone := make([]bool, len(rows))
	var deletions sync.WaitGroup
	for node, positions := range positionsByNode {
		deletions.Go(func() {
			var keys []blob.Key
			for _, position := range positions {
				keys = append(keys, blob.Key{Fingerprint: index.DecodeKey(rows[position].Key), ID: rows[position].ID})
			}
			isDeleted := s.deleteBlobs(ctx, node, keys)
			for _, position := range positions {
				isDone[position] = isDeleted
			}
		})
	}
	deletions.Wait()
	return isDone
}

// deleteBlobs reports whether the blobs are gone from node. After a failure it skips node until that
// completes an empty deletion, so that the node's timeouts do not delay the rows for other nodes.
func (s *Service) deleteBlobs(ctx context.Context, node core.NodeID, keys []blob.Key) bool {
	if member, _ := s.config.Members.GetMember(node); member.Role == core.Removed {
		return true
	}
	if _, isFailing := s.failingNodes.Load(node); isFailing || !s.isAlive(node) {
		return false
	}
	if s.config.Content.Delete(ctx, node, keys) == nil {
		return true
	}
	if _, isFailing := s.failingNodes.LoadOrStore(node, nil); !isFailing {
		go s.waitForDeletions(ctx, node)
	}
	return false
}

// waitForDeletions removes node from failingNodes once it accepts deletions or is no longer alive.
func (s *Service) waitForDeletions(ctx context.Context, node core.NodeID) {
	defer s.failingNodes.Delete(node)
	for core.Sleep(ctx, retryInterval) && s.isAlive(node) {
		if s.config.Content.Delete(ctx, node, nil) == nil {
			return
		}
	}
}

func (s *Service) isAlive(node core.NodeID) bool {
	member, _ := s.config.Members.GetMember(node)
	return member.Liveness == core.Alive
}
