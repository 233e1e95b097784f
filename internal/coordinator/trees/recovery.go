package trees

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// maxRestagedNodeCount bounds the nodes of one command of RestageNodes.
const maxRestagedNodeCount = maxStagedRefCount / tree.MaxFanout

// RestageNodes writes a child list for each of nodes whose bytes are readable, and returns their number. The suspension
// of reclamation replaces all evidence, and the lists get no mark.
func (c *Coordinator) RestageNodes(ctx context.Context, nodes []core.Fingerprint) (stagedCount int, _ error) {
	for chunk := range slices.Chunk(nodes, maxRestagedNodeCount) {
		loaded, err := c.loadByFingerprints(ctx, chunk)
		if err != nil {
			return 0, err
		}
		var items []namespace.StagedItem
		for _, node := range loaded {
			if node != nil {
				hold := namespace.Hold{Target: newSubtreeTarget(node.Fingerprint)}
				items = append(items, namespace.StagedItem{Hold: hold, List: namespace.NewListID(), Children: listChildren(node, node.ListContents())})
			}
		}
		if stagedCount += len(items); len(items) > 0 {
			if err := c.retryFenced(ctx, func(ctx context.Context) error { return c.stageUnverified(ctx, items) }); err != nil {
				return 0, err
			}
		}
	}
	return stagedCount, nil
}

func (c *Coordinator) stageUnverified(ctx context.Context, items []namespace.StagedItem) error {
	lease := c.newLease(namespace.NewLeaseKey(namespace.NewGroup()), &namespace.Lease{})
	call := lease.newStageCall(c.epochs.Now(), items)
	if c.config.GetGeneration() != 0 {
		return fmt.Errorf("%w: another command has resumed reclamation meanwhile", core.ErrUnavailable)
	}
	if err := c.namespace.OpenLease(ctx, call, namespace.Lease{}); err != nil {
		return refuseUnknown(err)
	}
	return lease.Close(ctx)
}

// loadByFingerprints returns nil for a node whose bytes are lost.
func (c *Coordinator) loadByFingerprints(ctx context.Context, fingerprints []core.Fingerprint) ([]*tree.Node, error) {
	var summaries []tree.Summary
	var positions []int
	for position, answer := range c.index.LookupEach(ctx, fingerprints) {
		if answer.Err == nil {
			summary := tree.Summary{Fingerprint: tree.Fingerprint(fingerprints[position]), NodeSize: answer.Entry.Size}
			summaries, positions = append(summaries, summary), append(positions, position)
		} else if !errors.Is(answer.Err, core.ErrContentMissing) {
			return nil, answer.Err
		}
	}
	nodes := make([]*tree.Node, len(fingerprints))
	loaded, errs := c.nodes.loadEach(ctx, summaries)
	for itemIndex, err := range errs {
		if nodes[positions[itemIndex]] = loaded[itemIndex]; err != nil && !isLost(err) {
			return nil, fmt.Errorf("read node %s of a tree: %w", summaries[itemIndex].Fingerprint, err)
		}
	}
	return nodes, nil
}
