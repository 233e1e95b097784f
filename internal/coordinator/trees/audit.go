package trees

import (
	"context"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// ListDifference is a child list whose refs are not those that the bytes of its node name.
type ListDifference struct {
	Node core.Fingerprint
	// Missing are children without a ref, and Surplus are refs on no child.
	Missing, Surplus []namespace.Target
}

// CompareLists compares each of lists with the bytes of its node. It skips a list that is dropped, and a node that it cannot
// read, which the audits of entries and blobs report.
func (c *Coordinator) CompareLists(
	ctx context.Context, lists []fsm.Record[namespace.ChildList],
) (differences []ListDifference, _ error) {
	calls := batching.Map(lists, func(list fsm.Record[namespace.ChildList]) namespace.ListRefsCall {
		return namespace.ListRefsCall{Header: fsm.Header{Key: list.Key}, Request: list.ID}
	})
	c.namespace.ReadLists(ctx, calls)
	var members []volume.Member
	var targetsByNode [][]namespace.Target
	for position, call := range calls {
		if errors.Is(call.Err, core.ErrNotFound) {
			continue
		} else if call.Err != nil {
			return nil, call.Err
		}
		node := lists[position].Value.Node
		targets := batching.Map(slices.Concat(call.Response.Own, call.Response.Borrowed),
			func(ref namespace.UsedRef) namespace.Target { return ref.Target })
		// The ref on the node's own bytes has their size.
		own := slices.IndexFunc(targets, func(target namespace.Target) bool { return target.Fingerprint == node && !target.IsSubtree })
		if own < 0 {
			differences = append(differences, ListDifference{Node: node, Missing: []namespace.Target{{Fingerprint: node}}})
			continue
		}
		members = append(members, volume.Member{Fingerprint: node, Size: targets[own].Size})
		targetsByNode = append(targetsByNode, targets)
	}
	for position, outcome := range c.config.Volume.ReadMembers(ctx, members, false) { // The cache is left to the requests.
		node, err := decodeNode(&outcome)
		if err != nil {
			continue
		}
		children, targets := listChildren(node, node.ListContents()), targetsByNode[position]
		missing, surplus := subtractTargets(children, targets), subtractTargets(targets, children)
		if len(missing)+len(surplus) > 0 {
			differences = append(differences, ListDifference{core.Fingerprint(node.Fingerprint), missing, surplus})
		}
	}
	return differences, context.Cause(ctx)
}

func subtractTargets(targets, removed []namespace.Target) []namespace.Target {
	return slices.DeleteFunc(slices.Clone(targets), func(target namespace.Target) bool { return slices.Contains(removed, target) })
}
