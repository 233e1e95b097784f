package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// newTreeDamageError keeps reclamation suspended, because nothing restores a tree yet. See journal/tree-operations.md.
func newTreeDamageError(format string, args ...any) error {
	return fmt.Errorf("%w: a directory tree is incomplete, and cannot be restored: %s",
		core.ErrInvalid, fmt.Sprintf(format, args...))
}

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

// FindLostLists returns the nodes of those of subtrees whose registered list is dropped or gone.
func FindLostLists(
	ctx context.Context, router *routing.Router, subtrees []fsm.Record[index.Subtree],
) (lost []core.Fingerprint, _ error) {
	var calls []namespace.ListRefsCall
	var nodes []core.Fingerprint
	for _, record := range subtrees {
		if subtree := &record.Value; subtree.List != (core.RefID{}) {
			calls = append(calls, namespace.ListRefsCall{Header: fsm.Header{Key: shard.Key(subtree.Group)}, Request: subtree.List})
			nodes = append(nodes, index.DecodeKey(record.Key))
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
		current := index.NewClient(router).LookupSubtrees(ctx, nodes[position:position+1])[0]
		if current.Err != nil && !errors.Is(current.Err, core.ErrContentMissing) {
			return nil, current.Err
		}
		if current.Subtree.List == call.Request {
			lost = append(lost, nodes[position])
		}
	}
	return lost, nil
}

// verifyTrees requires that each hold and child list has its refs, and each subtree in use its list. restoreRefs covers
// the links.
func (s *Service) verifyTrees(ctx context.Context) error {
	client := namespace.NewClient(s.config.Router)
	for holds, err := range client.ScanHolds(ctx) {
		if err := cmp.Or(err, s.verifyTreeRefs(ctx, ListHeldRefs(holds))); err != nil {
			return err
		}
	}
	for lists, err := range client.ScanLists(ctx) {
		if err := cmp.Or(err, s.verifyTreeRefs(ctx, ListChildRefs(lists))); err != nil {
			return err
		}
	}
	for subtrees, err := range s.index.ScanSubtrees(ctx) {
		lost, findErr := FindLostLists(ctx, s.config.Router, subtrees)
		if err := cmp.Or(err, findErr); err != nil {
			return err
		}
		for _, subtree := range subtrees {
			if subtree.Value.RefCount > 0 && subtree.Value.List == (core.RefID{}) {
				lost = append(lost, index.DecodeKey(subtree.Key))
			}
		}
		if len(lost) > 0 {
			return newTreeDamageError("subtree %s has no child list", lost[0])
		}
	}
	return nil
}

func (s *Service) verifyTreeRefs(ctx context.Context, refs []index.Ref) error {
	dangling, err := FindDanglingRefs(ctx, s.config.Router, refs)
	return cmp.Or(err, refuseTreeRefs(dangling))
}

// refuseTreeRefs returns an error if one of dangling belongs to a tree.
func refuseTreeRefs(dangling []index.Ref) error {
	if position := slices.IndexFunc(dangling, isTreeRef); position >= 0 {
		return newTreeDamageError("the index lacks the ref of %q on %s", dangling[position].Path, dangling[position].Fingerprint)
	}
	return nil
}
