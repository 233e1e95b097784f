package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// restoreTrees follows restoreRefs. When it returns nil during a suspension, in which no tree is saved or reclaimed:
//   - The index has the refs of each hold and child list.
//   - Each list is registered, or its drop is queued, and each registered list exists.
//   - Each subtree with refs has a list, unless the bytes of its node are lost. It is then marked as damaged.
func (s *Service) restoreTrees(ctx context.Context) error {
	if !s.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		return nil
	}
	for range tree.MaxDepth + 2 {
		if err := s.restoreGroupRefs(ctx); err != nil || !s.config.IsReclaimSuspended() {
			return err
		}
		if hasChanged, err := s.restoreLists(ctx); err != nil || !hasChanged {
			return err
		}
		// The new lists are delivered, but only the next round restores their refs on lost entries.
		if err := s.config.Watermark.WaitUntilAbove(ctx, s.epochs.Now()); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: the child lists of trees keep changing", core.ErrUnavailable)
}

// restoreGroupRefs also offers each list for registration, in case the index has lost that.
func (s *Service) restoreGroupRefs(ctx context.Context) error {
	client := namespace.NewClient(s.config.Router)
	for holds, err := range client.ScanHolds(ctx) {
		sizes := map[core.Fingerprint]int64{}
		for _, hold := range holds {
			addSize(sizes, hold.Value.Target)
		}
		if err := cmp.Or(err, s.restoreDanglingRefs(ctx, ListHeldRefs(holds), sizes)); err != nil {
			return err
		}
	}
	for lists, err := range client.ScanLists(ctx) {
		sizes := map[core.Fingerprint]int64{}
		for _, list := range lists {
			for _, ref := range list.Value.Refs {
				addSize(sizes, ref.Target)
			}
		}
		if err := cmp.Or(err, s.restoreDanglingRefs(ctx, ListChildRefs(lists), sizes)); err != nil {
			return err
		}
		if err := s.registerLists(ctx, lists); err != nil {
			return err
		}
	}
	return nil
}

func addSize(sizes map[core.Fingerprint]int64, target namespace.Target) {
	if !target.IsSubtree {
		sizes[target.Fingerprint] = target.Size
	}
}

func (s *Service) registerLists(ctx context.Context, lists []fsm.Record[namespace.ChildList]) error {
	if !s.config.IsReclaimSuspended() {
		return nil
	}
	getNode := func(list fsm.Record[namespace.ChildList]) core.Fingerprint { return list.Value.Node }
	var calls []namespace.ListRefsCall
	var candidates []index.Registration
	for position, answer := range s.index.LookupSubtrees(ctx, batching.Map(lists, getNode)) {
		if answer.Err != nil && !errors.Is(answer.Err, core.ErrContentMissing) {
			return answer.Err
		}
		if list := &lists[position]; !list.Value.IsDropped && answer.Subtree.List != list.ID {
			calls = append(calls, namespace.ListRefsCall{Header: fsm.Header{Key: list.Key}, Request: list.ID})
			candidates = append(candidates, index.Registration{Node: list.Value.Node, Group: core.Path(list.Key), List: list.ID})
		}
	}
	namespace.NewClient(s.config.Router).ReadLists(ctx, calls)
	var unregistered []index.Registration
	for position, call := range calls {
		if call.Err == nil && !call.Response.IsQueued {
			unregistered = append(unregistered, candidates[position])
		} else if call.Err != nil && !errors.Is(call.Err, core.ErrNotFound) {
			return call.Err
		}
	}
	return s.index.RegisterLists(ctx, unregistered)
}

// restoreLists replaces the lists that are gone, from the bytes of their nodes.
func (s *Service) restoreLists(ctx context.Context) (hasChanged bool, _ error) {
	for subtrees, err := range s.index.ScanSubtrees(ctx) {
		lost, findErr := FindLostLists(ctx, s.config.Router, subtrees)
		if err := cmp.Or(err, findErr); err != nil {
			return false, err
		}
		hasChanged = hasChanged || len(lost) > 0 // Another list of the node may be waiting for its registration.
		lost = slices.Concat(lost, slices.DeleteFunc(subtrees, func(subtree fsm.Record[index.Subtree]) bool {
			return subtree.Value.List != core.RefID{} || subtree.Value.RefCount == 0
		}))
		var registrations []index.Registration
		var nodes []core.Fingerprint
		for _, subtree := range lost {
			node := index.DecodeKey(subtree.Key)
			if registrations = append(registrations, index.Registration{Node: node, List: subtree.Value.List}); subtree.Value.RefCount > 0 {
				nodes = append(nodes, node)
			}
		}
		if err := s.index.UnregisterLists(ctx, registrations); err != nil {
			return false, err
		}
		stagedCount, err := s.config.Trees.RestageNodes(ctx, nodes)
		if err != nil {
			return false, err
		}
		hasChanged = hasChanged || stagedCount > 0
	}
	return hasChanged, nil
}
