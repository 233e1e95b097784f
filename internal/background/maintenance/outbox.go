package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// deliveryTimeout outlasts an election at an index shard.
const deliveryTimeout = 3 * time.Second

// DeliverAcquisitions is the multiraft.Delivery of namespace.Acquisitions.
func (s *Service) DeliverAcquisitions(ctx context.Context, rows []fsm.Record[namespace.Acquisition]) []bool {
	acquisitions := make([]index.Acquisition, len(rows))
	for position, row := range rows {
		ref := index.Ref{
			Fingerprint: row.Value.Content.Fingerprint, ID: row.ID, Path: core.Path(row.Key), Epoch: row.Value.Epoch,
		}
		acquisitions[position] = index.Acquisition{Ref: ref, Sealed: row.Value.Content}
	}
	return deliverToIndex(ctx, s, acquisitions, s.index.AcquireRefs)
}

// DeliverReleases is the multiraft.Delivery of namespace.Releases.
func (s *Service) DeliverReleases(ctx context.Context, rows []fsm.Record[namespace.Release]) []bool {
	refs := make([]index.Ref, len(rows))
	for position, row := range rows {
		refs[position] = index.Ref{Fingerprint: row.Value.Fingerprint, ID: row.ID, Epoch: row.Value.Epoch}
	}
	return deliverToIndex(ctx, s, refs, s.index.ReleaseRefs)
}

// deliverToIndex passes items to send, except those of failing index shards, and reports which are done.
func deliverToIndex[Item interface{ GetKey() shard.Key }](
	ctx context.Context, s *Service, items []Item, send func(context.Context, []Item) []bool,
) []bool {
	findShard := func(item Item) shard.Descriptor {
		descriptor, _ := s.config.Router.Map().Lookup(shard.Index, item.GetKey())
		return descriptor
	}
	selected, positions := make([]Item, 0, len(items)), make([]int, 0, len(items))
	for position, item := range items {
		if !s.failingShards.isFailing(findShard(item).ID) {
			selected, positions = append(selected, item), append(positions, position)
		}
	}
	sendCtx, cancel := context.WithTimeout(ctx, routing.GetMaxDelay(ctx)+deliveryTimeout)
	defer cancel()
	isDone := make([]bool, len(items))
	for resultIndex, isSent := range send(sendCtx, selected) {
		isDone[positions[resultIndex]] = isSent
		if isSent {
			continue
		}
		failed := findShard(selected[resultIndex])
		s.failingShards.recordFailure(ctx, failed.ID, func() bool {
			_, err := fsm.Describe(ctx, s.config.Router, shard.Index, failed.Start)
			return err == nil
		})
	}
	return isDone
}

// runDeletions is the Task that delivers index.Deletions.
func (s *Service) runDeletions(ctx context.Context, leader *multiraft.Leader) {
	isAbsent := func(node core.NodeID) bool { return !s.isAlive(node) && !s.isRemoved(node) }
	multiraft.NewNodeOutboxTask(index.Deletions, func(ctx context.Context, rows []fsm.Record[core.NodeID]) []bool {
		return s.deliverDeletions(ctx, rows, leader.GetStatus().Descriptor.Generation)
	}, isAbsent)(ctx, leader)
}

// deliverDeletions performs the index's outbox rows, by blob ID (safety rule 6). The rows for a node
// that is down wait until it returns or is removed.
func (s *Service) deliverDeletions(ctx context.Context, rows []fsm.Record[core.NodeID], generation uint64) []bool {
	if s.config.IsReclaimSuspended() {
		return nil
	}
	positionsByNode := map[core.NodeID][]int{}
	mayBeNeeded := s.findNeededDeletions(ctx, rows)
	for position, row := range rows {
		if !mayBeNeeded[position] {
			positionsByNode[row.Value] = append(positionsByNode[row.Value], position)
		}
	}
	isDone := make([]bool, len(rows))
	var deletions sync.WaitGroup
	for node, positions := range positionsByNode {
		deletions.Go(func() {
			var keys []blob.Key
			for _, position := range positions {
				keys = append(keys, blob.Key{Fingerprint: index.DecodeKey(rows[position].Key), ID: rows[position].ID})
			}
			isDeleted := s.deleteBlobs(ctx, node, keys, generation)
			for _, position := range positions {
				isDone[position] = isDeleted
			}
		})
	}
	deletions.Wait()
	return isDone
}

// findNeededDeletions reports the rows that must wait, because their content has refs and its hosts confirm too few
// of the listed blobs. A row can be days old. Its node restores the content in its audit (last_copy.go).
func (s *Service) findNeededDeletions(ctx context.Context, rows []fsm.Record[core.NodeID]) []bool {
	var fingerprints []core.Fingerprint
	var positions []int
	mayBeNeeded := make([]bool, len(rows))
	for position, row := range rows {
		switch {
		case s.isRemoved(row.Value):
		case s.isAlive(row.Value) && !s.failingNodes.isFailing(row.Value):
			fingerprints, positions = append(fingerprints, index.DecodeKey(row.Key)), append(positions, position)
		default:
			mayBeNeeded[position] = true // The node may return before the delivery.
		}
	}
	lookupCtx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var probed []core.Content
	var probedPositions []int
	for resultIndex, entry := range s.index.LookupAll(lookupCtx, fingerprints) {
		if entry != nil && entry.RefCount == 0 {
			continue
		}
		if mayBeNeeded[positions[resultIndex]] = true; entry == nil {
			continue
		}
		// The prediction spares the other rows the timeout of a probe to dead nodes.
		stored := entry.ToContent(fingerprints[resultIndex])
		if redundancy.PredictProbe(s.config.Members, stored).CombinePresence() == core.Present {
			probed, probedPositions = append(probed, stored), append(probedPositions, positions[resultIndex])
		}
	}
	isReadable := s.probeReadability(ctx, probed)
	for itemIndex, position := range probedPositions {
		mayBeNeeded[position] = !isReadable[probed[itemIndex].Fingerprint]
	}
	return mayBeNeeded
}

// deleteBlobs reports whether the blobs are gone from node.
func (s *Service) deleteBlobs(ctx context.Context, node core.NodeID, keys []blob.Key, generation uint64) bool {
	if s.isRemoved(node) {
		// A node that was removed for the loss of its address can return. The audit at its start removes
		// these blobs only if that start comes after they were unlisted.
		refreshCtx, cancel := context.WithTimeout(ctx, deliveryTimeout)
		defer cancel()
		return s.config.RefreshMembers(refreshCtx) == nil && s.isRemoved(node)
	}
	if s.failingNodes.isFailing(node) || !s.isAlive(node) {
		return false
	}
	if s.config.Content.DeleteUnlisted(ctx, node, keys, generation) == nil {
		return true
	}
	s.failingNodes.recordFailure(ctx, node, func() bool {
		return !s.isAlive(node) || s.config.Content.Delete(ctx, node, nil) == nil
	})
	return false
}

func (s *Service) isRemoved(node core.NodeID) bool {
	member, _ := s.config.Members.GetMember(node)
	return member.Role == core.Removed
}

func (s *Service) isAlive(node core.NodeID) bool {
	member, _ := s.config.Members.GetMember(node)
	return member.Liveness == core.Alive
}
