package maintenance

import (
	"context"
	"errors"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func isTreeRef(ref index.Ref) bool { return ref.IsSubtree || namespace.IsGroup(ref.Path) }

// selectAcquiredTreeRefs is selectAcquiredRefs for those of refs that isTreeRef accepts.
func selectAcquiredTreeRefs(ctx context.Context, router *routing.Router, refs []index.Ref) (acquired []index.Ref, _ error) {
	var treeRefs []index.Ref
	var paths []core.Path
	var ids []core.RefID
	for _, ref := range refs {
		if isTreeRef(ref) {
			treeRefs, paths, ids = append(treeRefs, ref), append(paths, ref.Path), append(ids, ref.ID)
		}
	}
	if len(treeRefs) == 0 {
		return nil, nil
	}
	isAcquired, err := namespace.NewClient(router).FindAcquiredTreeRefs(ctx, paths, ids)
	for position, ref := range treeRefs {
		if isAcquired[position] {
			acquired = append(acquired, ref)
		}
	}
	return acquired, err
}

// ListHeldRefs returns the refs of holds.
func ListHeldRefs(holds []fsm.Record[namespace.Hold]) []index.Ref {
	return batching.Map(holds, func(hold fsm.Record[namespace.Hold]) index.Ref {
		return NewTreeRef(hold.Key, hold.ID, hold.Value.Target, 0)
	})
}

// ListChildRefs returns the own refs of lists that are in use.
func ListChildRefs(lists []fsm.Record[namespace.ChildList]) (refs []index.Ref) {
	for _, list := range lists {
		for _, ref := range list.Value.ListLiveRefs(list.ID) {
			refs = append(refs, NewTreeRef(list.Key, ref.ID, ref.Target, 0))
		}
	}
	return refs
}

// FindLostLists returns those of subtrees whose registered list is dropped or gone.
func FindLostLists(
	ctx context.Context, router *routing.Router, subtrees []fsm.Record[index.Subtree],
) (lost []fsm.Record[index.Subtree], _ error) {
	var calls []namespace.ListRefsCall
	var registered []fsm.Record[index.Subtree]
	for _, record := range subtrees {
		if subtree := &record.Value; subtree.List != (core.RefID{}) {
			calls = append(calls, namespace.ListRefsCall{Header: fsm.Header{Key: shard.Key(subtree.Group)}, Request: subtree.List})
			registered = append(registered, record)
		}
	}
	namespace.NewClient(router).ReadLists(ctx, calls)
	for position, call := range calls {
		if call.Err == nil {
			continue
		} else if !errors.Is(call.Err, core.ErrNotFound) {
			return nil, call.Err
		}
		// The subtree may have been reclaimed since it was read.
		current := index.NewClient(router).LookupSubtrees(ctx, []core.Fingerprint{index.DecodeKey(registered[position].Key)})[0]
		if current.Err != nil && !errors.Is(current.Err, core.ErrContentMissing) {
			return nil, current.Err
		}
		if current.Subtree.List == call.Request {
			lost = append(lost, registered[position])
		}
	}
	return lost, nil
}

// FindDanglingGroupRefs is FindDanglingRefs for the holds and lists of group.
func FindDanglingGroupRefs(ctx context.Context, router *routing.Router, group core.Path) ([]index.Ref, error) {
	var refs []index.Ref
	client := namespace.NewClient(router)
	for holds, err := range client.ScanGroupHolds(ctx, group) {
		if refs = append(refs, ListHeldRefs(holds)...); err != nil {
			return nil, err
		}
	}
	dangling, err := FindDanglingRefs(ctx, router, refs)
	for lists, scanErr := range client.ScanGroupLists(ctx, group) {
		if err = errors.Join(err, scanErr); err != nil || len(dangling) > 0 {
			break
		}
		dangling, err = FindDanglingRefs(ctx, router, ListChildRefs(lists))
	}
	return dangling, err
}
