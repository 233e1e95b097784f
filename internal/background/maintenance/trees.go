package maintenance

import (
	"context"
	"errors"
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// NewTreeRef returns the ref id that a hold, a child list or a link at key has on target.
func NewTreeRef(key shard.Key, id core.RefID, target namespace.Target, epoch core.Epoch) index.Ref {
	return index.Ref{Fingerprint: target.Fingerprint, ID: id, Path: core.Path(key), Epoch: epoch, IsSubtree: target.IsSubtree}
}

// DeliverTreeAcquisitions is the multiraft.Delivery of namespace.TreeAcquisitions. It registers a child list only once
// the index has all of its refs, because the lists that this makes surplus may have the only other ones.
func (s *Service) DeliverTreeAcquisitions(ctx context.Context, rows []fsm.Record[namespace.TreeAcquisition]) []bool {
	var roots []index.TreeAcquisition
	var positions []int
	for position, hasChildRefs := range s.acquireChildRefs(ctx, rows) {
		if row := &rows[position]; hasChildRefs {
			ref := NewTreeRef(row.Key, row.ID, row.Value.Target, row.Value.Epoch)
			roots = append(roots, index.TreeAcquisition{Ref: ref, IsRoot: true, List: row.Value.List, Mark: row.Value.Mark})
			positions = append(positions, position)
		}
	}
	isDone := make([]bool, len(rows))
	for resultIndex, isAcquired := range deliverToIndex(ctx, s, roots, s.index.AcquireTreeRefs) {
		isDone[positions[resultIndex]] = isAcquired
	}
	return isDone
}

// acquireChildRefs reports the rows that have no list, or whose list's own refs the index has acknowledged.
func (s *Service) acquireChildRefs(ctx context.Context, rows []fsm.Record[namespace.TreeAcquisition]) []bool {
	isDone := make([]bool, len(rows))
	var lists []namespace.ListRefsCall
	var listPositions []int
	for position, row := range rows {
		if isDone[position] = row.Value.List == (core.RefID{}); !isDone[position] {
			lists = append(lists, namespace.ListRefsCall{Header: fsm.Header{Key: row.Key}, Request: row.Value.List})
			listPositions = append(listPositions, position)
		}
	}
	readCtx, cancel := context.WithTimeout(routing.WithMaxDelay(ctx, 0), deliveryTimeout)
	defer cancel()
	namespace.NewClient(s.config.Router).ReadLists(readCtx, lists)
	var children []index.TreeAcquisition
	var childPositions []int
	for itemIndex, position := range listPositions {
		list := &lists[itemIndex]
		// The drop of a surplus list can overtake the acknowledgement of an earlier delivery.
		isDone[position] = list.Err == nil || errors.Is(list.Err, core.ErrNotFound)
		for _, own := range list.Response.Own {
			ref := NewTreeRef(list.Key, own.ID, own.Target, rows[position].Value.Epoch)
			children, childPositions = append(children, index.TreeAcquisition{Ref: ref}), append(childPositions, position)
		}
	}
	// A batch of rows can have over 100,000 refs, more than a few shards apply within the timeout of one delivery.
	const refsPerShard = 1024
	chunkSize := refsPerShard * max(s.config.Router.Map().EstimateCount(shard.Index), 4)
	for start := 0; start < len(children); start += chunkSize {
		for offset, isAcquired := range deliverToIndex(ctx, s, children[start:min(start+chunkSize, len(children))], s.index.AcquireTreeRefs) {
			if !isAcquired {
				isDone[childPositions[start+offset]] = false
			}
		}
	}
	return isDone
}

// DeliverTreeReleases is the multiraft.Delivery of namespace.TreeReleases.
func (s *Service) DeliverTreeReleases(ctx context.Context, rows []fsm.Record[namespace.TreeRelease]) []bool {
	refs := batching.Map(rows, func(row fsm.Record[namespace.TreeRelease]) index.Ref {
		return NewTreeRef(row.Key, row.ID, row.Value.Target, row.Value.Epoch)
	})
	return deliverToIndex(ctx, s, refs, s.index.ReleaseRefs)
}

// deliverDrops is the multiraft.Delivery of index.Drops.
func (s *Service) deliverDrops(ctx context.Context, rows []fsm.Record[core.Path]) []bool {
	if s.config.IsReclaimSuspended() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, routing.GetMaxDelay(ctx)+deliveryTimeout)
	defer cancel()
	calls := batching.Map(rows, func(row fsm.Record[core.Path]) namespace.DropCall {
		return namespace.DropCall{Header: fsm.Header{Key: shard.Key(row.Value)}, Request: row.ID}
	})
	return namespace.NewClient(s.config.Router).DropLists(ctx, calls)
}

// getSubtreeReclaimEpoch ignores ReclaimDelay, for which the files of a subtree wait afterwards.
func (s *Service) getSubtreeReclaimEpoch() core.Epoch {
	if s.config.IsReclaimSuspended() {
		return 0
	}
	return math.MaxUint64
}
