package trees

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

const (
	// maxCheckedNodeCount bounds the nodes whose contents are confirmed together.
	maxCheckedNodeCount = 128
	// maxMissingCount ends a check early, and so bounds a MissingError.
	maxMissingCount = 1 << 16
)

// treeCheck implements safety rule 7 for one link. It descends to each subtree for which neither a mark nor a hold
// vouches, requires its child list, and has hosts confirm its contents.
type treeCheck struct {
	*Coordinator
	lease      *Lease // may be nil
	generation uint64
	canUpload  bool

	// exceptions are those of a complete margin report, or nil. They are requested once a mark could spare a probe.
	exceptions         map[core.Fingerprint]bool
	hasRequestedReport bool

	lacksMargin bool
	blobsByNode map[core.NodeID]core.Location
	missing     Missing
}

// checkedNode has the strongest mark that is known of a subtree, or of one above it.
type checkedNode struct {
	summary tree.Summary
	mark    core.TreeMark
	hasList bool
}

// linkTree checks link, and writes it. findEpoch replaces evidence that has become old meanwhile.
func (k *treeCheck) linkTree(
	ctx context.Context, target *volume.Target, link volume.TreeLink, findEpoch func() (core.Epoch, error),
) (_ volume.SaveResult, err error) {
	wasRecent := k.config.Volume.IsRecent(ctx, link.Epoch)
	if err = k.checkTree(ctx, &link); err == nil && wasRecent && !k.config.Volume.IsRecent(ctx, link.Epoch) {
		link.Epoch, err = findEpoch()
	}
	if err != nil {
		return volume.SaveResult{}, err
	}
	return k.config.Volume.LinkTree(ctx, target, link)
}

// checkTree sets the mark and the blobs of link.
func (k *treeCheck) checkTree(ctx context.Context, link *volume.TreeLink) error {
	k.blobsByNode = map[core.NodeID]core.Location{}
	root := tree.Summary{Fingerprint: tree.Fingerprint(link.Fingerprint), NodeSize: link.Size}
	pending := []checkedNode{{summary: root, mark: link.Tree.Mark}}
	for len(pending) > 0 && len(k.missing.Files)+len(k.missing.Nodes) < maxMissingCount {
		remainingCount := max(len(pending)-maxCheckedNodeCount, 0)
		selected, err := k.selectUnverified(ctx, slices.Clone(pending[remainingCount:]))
		if err != nil {
			return err
		}
		children, err := k.confirmNodes(ctx, link.Tree.Group, selected)
		if err != nil {
			return err
		}
		pending = append(pending[:remainingCount], children...)
	}
	if len(k.missing.Files)+len(k.missing.Nodes) > 0 {
		slices.Reverse(k.missing.Nodes)
		return &MissingError{k.missing}
	}
	link.Tree.Mark = core.NewTreeMark(k.generation, !k.lacksMargin)
	link.Blobs = slices.SortedFunc(maps.Values(k.blobsByNode), func(a, b core.Location) int { return cmp.Compare(a.Node, b.Node) })
	return nil
}

func (k *treeCheck) hasMargin(node *checkedNode) bool {
	return node.mark == core.NewTreeMark(k.generation, true)
}

// isCovered reports whether only the exceptions below node need a probe.
func (k *treeCheck) isCovered(ctx context.Context, node *checkedNode) bool {
	if !k.hasMargin(node) || volume.RequiresVerification(ctx) {
		return false
	}
	if !k.hasRequestedReport {
		k.exceptions, k.hasRequestedReport = k.getExceptions(ctx), true
	}
	return k.exceptions != nil
}

// getExceptions returns those of a complete margin report, or nil.
func (c *Coordinator) getExceptions(ctx context.Context) map[core.Fingerprint]bool {
	report, err := c.index.GetMarginReport(ctx)
	if err != nil || !report.IsComplete {
		return nil
	}
	exceptions := make(map[core.Fingerprint]bool, len(report.Exceptions))
	for _, fingerprint := range report.Exceptions {
		exceptions[fingerprint] = true
	}
	return exceptions
}

// selectUnverified omits the nodes that need no check. It asks the lease, and then the index.
func (k *treeCheck) selectUnverified(ctx context.Context, nodes []checkedNode) (_ []checkedNode, err error) {
	omitCovered := func() {
		nodes = slices.DeleteFunc(nodes, func(node checkedNode) bool {
			isSkipped := k.isCovered(ctx, &node) && len(k.exceptions) == 0
			if isSkipped {
				coverage.Mark("marked subtree skipped its probes")
			}
			return isSkipped
		})
	}
	if omitCovered(); k.lease != nil && len(nodes) > 0 {
		if nodes, err = k.omitConfirmed(ctx, nodes); err != nil {
			return nil, err
		}
		omitCovered()
	}
	var unmarked []*checkedNode
	for position := range nodes {
		if !k.hasMargin(&nodes[position]) {
			unmarked = append(unmarked, &nodes[position])
		}
	}
	getFingerprint := func(node *checkedNode) core.Fingerprint { return core.Fingerprint(node.summary.Fingerprint) }
	for position, answer := range k.index.LookupSubtrees(ctx, batching.Map(unmarked, getFingerprint)) {
		if node := unmarked[position]; answer.Err == nil {
			node.mark, node.hasList = max(node.mark, answer.Subtree.Mark), true
		} else if !errors.Is(answer.Err, core.ErrContentMissing) {
			return nil, answer.Err
		}
	}
	omitCovered()
	return nodes, nil
}

// omitConfirmed omits the subtrees that this save has had confirmed, if it has begun within the lifetime of a lease.
func (k *treeCheck) omitConfirmed(ctx context.Context, nodes []checkedNode) (remaining []checkedNode, _ error) {
	getTarget := func(node checkedNode) namespace.Target { return newSubtreeTarget(node.summary.Fingerprint) }
	holds, err := k.namespace.FindHolds(ctx, k.lease.key, batching.Map(nodes, getTarget))
	if err != nil {
		return nil, classifyLeaseError(err)
	}
	isRecent := k.epochs.Now() <= holds.Lease.Epoch+leaseEpochCount && !volume.RequiresVerification(ctx)
	for position, state := range holds.States {
		node := nodes[position]
		if node.mark, node.hasList = max(node.mark, state.Mark), state.HasList; state.IsConfirmed && isRecent {
			k.lacksMargin = k.lacksMargin || !k.hasMargin(&node)
		} else {
			remaining = append(remaining, node)
		}
	}
	return remaining, nil
}

// confirmNodes probes the contents that nodes name themselves, and returns their children.
func (k *treeCheck) confirmNodes(ctx context.Context, group core.Path, nodes []checkedNode) (children []checkedNode, _ error) {
	loaded, errs := k.nodes.loadEach(ctx, batching.Map(nodes, func(node checkedNode) tree.Summary { return node.summary }))
	var members []volume.Member
	var owners []int
	for position, node := range loaded {
		checked := &nodes[position]
		if err := errs[position]; err != nil && !isLost(err) {
			return nil, err
		} else if err != nil || !checked.hasList && checked.mark.GetGeneration() != k.generation {
			k.missing.Nodes = append(k.missing.Nodes, checked.summary)
			continue
		}
		isCovered := k.isCovered(ctx, checked)
		for _, content := range append(node.ListContents(), getNodeContent(&node.Summary)) {
			if member := newMember(content); !isCovered || k.exceptions[member.Fingerprint] {
				member.CanUpload, member.IsKept = k.canUpload, true
				members, owners = append(members, member), append(owners, position)
			}
		}
		for _, child := range node.Children {
			children = append(children, checkedNode{summary: child, mark: checked.mark})
		}
	}
	counters.TreeProbes.Add(float64(len(members)))
	for start := 0; start < len(members); start += maxConfirmedCount {
		chunk := members[start:min(start+maxConfirmedCount, len(members))]
		for offset, member := range k.config.Volume.ConfirmMembers(ctx, group, chunk) {
			if err := k.recordMember(&nodes[owners[start+offset]], &member); err != nil {
				return nil, err
			}
		}
	}
	return children, nil
}

func (k *treeCheck) recordMember(owner *checkedNode, member *volume.MemberEvidence) error {
	switch content := (tree.Content{Fingerprint: tree.Fingerprint(member.Fingerprint), Size: member.Size}); {
	case member.Err == nil:
		k.lacksMargin = k.lacksMargin || !member.HasMargin && !k.hasMargin(owner)
		for _, location := range member.Blobs {
			k.blobsByNode[location.Node] = location
		}
	case !errors.Is(member.Err, core.ErrContentMissing):
		return member.Err
	case content.Fingerprint == owner.summary.Fingerprint:
		k.missing.Nodes = append(k.missing.Nodes, owner.summary)
	default:
		k.missing.Files = append(k.missing.Files, content)
	}
	return nil
}
