package trees

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// maxStagedNodeCount bounds the nodes of one command.
const maxStagedNodeCount = 64

// Stage verifies nodes, stores what the cluster lacks of them and of their files, and holds them. A node must follow
// those of its children that neither the lease nor the cluster has. openFile may be nil. A missing file or child gives
// core.ErrContentMissing.
func (l *Lease) Stage(ctx context.Context, nodes []*tree.Node, openFile FileOpener) error {
	l.nodes.addNodes(nodes...)
	for chunk := range slices.Chunk(nodes, maxStagedNodeCount) {
		if err := l.coordinator.retryFenced(ctx, func() error { return l.stageChunk(ctx, chunk, openFile) }); err != nil {
			return err
		}
	}
	return nil
}

func (l *Lease) stageChunk(ctx context.Context, nodes []*tree.Node, openFile FileOpener) error {
	var summaries []tree.Summary
	for _, node := range nodes {
		summaries = append(append(summaries, node.Children...), node.Summary)
	}
	subtreeEpochs, err := l.findSubtrees(ctx, summaries)
	if err != nil {
		return err
	}
	epoch := core.Epoch(math.MaxUint64)
	// useSubtree reports whether the command can name the subtree, and lowers epoch to its evidence.
	isStaged := map[tree.Fingerprint]bool{}
	useSubtree := func(fingerprint tree.Fingerprint) bool {
		evidenceEpoch, exists := subtreeEpochs[core.Fingerprint(fingerprint)]
		if exists {
			epoch = min(epoch, evidenceEpoch)
		}
		return exists || isStaged[fingerprint]
	}
	var items []namespace.StagedItem
	var newNodes []*tree.Node
	for _, node := range nodes {
		item := namespace.StagedItem{Target: namespace.Target{Fingerprint: core.Fingerprint(node.Fingerprint), IsSubtree: true}}
		if isStaged[node.Fingerprint] {
			continue
		}
		if !useSubtree(node.Fingerprint) {
			for _, child := range node.Children {
				if !useSubtree(child.Fingerprint) {
					return fmt.Errorf("%w: node %s names the unknown node %s",
						core.ErrContentMissing, node.Fingerprint, child.Fingerprint)
				}
			}
			if err := l.addList(ctx, &item, node); err != nil {
				return err
			}
			newNodes = append(newNodes, node)
		}
		items, isStaged[node.Fingerprint] = append(items, item), true
	}
	for _, evidence := range l.coordinator.config.Volume.EnsureMembers(ctx, l.key.Group, listMembers(newNodes, openFile)) {
		if evidence.Err != nil {
			return evidence.Err
		}
		epoch = min(epoch, evidence.Epoch)
	}
	return l.sendStage(ctx, epoch, items)
}

// addList verifies node against its children, and gives item its child list. volume.EnsureMembers verifies the sizes of
// its files.
func (l *Lease) addList(ctx context.Context, item *namespace.StagedItem, node *tree.Node) error {
	children, err := l.nodes.loadNodes(ctx, node.Children)
	if errors.Is(err, core.ErrContentMissing) { // The watermark has passed the evidence for a child.
		return fmt.Errorf("%w: a child of node %s is gone (%s)", core.ErrFenced, node.Fingerprint, err.Error())
	} else if err != nil {
		return err
	}
	sizes, subtrees := map[tree.Fingerprint]int64{}, map[tree.Fingerprint]tree.Summary{}
	item.List, item.Children = namespace.NewListID(), []namespace.Target{{Fingerprint: item.Target.Fingerprint}}
	for _, file := range node.ListContents() {
		sizes[file.Fingerprint] = file.Size
		item.Children = append(item.Children, namespace.Target{Fingerprint: core.Fingerprint(file.Fingerprint)})
	}
	for _, child := range children {
		subtrees[child.Fingerprint] = child.Summary
		item.Children = append(item.Children, namespace.Target{Fingerprint: core.Fingerprint(child.Fingerprint), IsSubtree: true})
	}
	if err := node.Verify(sizes, subtrees); err != nil {
		return classifyFormatError(err)
	}
	for _, path := range []string{node.FirstPath, node.LastPath} {
		replaced, exists, err := l.findBaseNode(ctx, node.Level, path)
		if err != nil {
			return err
		}
		if exists && !slices.Contains(item.ReplacedNodes, replaced) {
			item.ReplacedNodes = append(item.ReplacedNodes, replaced)
		}
	}
	return nil
}

// findBaseNode returns the node of the base at level whose range has path.
func (l *Lease) findBaseNode(ctx context.Context, level int, path string) (_ core.Fingerprint, exists bool, _ error) {
	if l.Base.Tree == nil {
		return core.Fingerprint{}, false, nil
	}
	reader, err := l.NewBaseReader(ctx)
	if err != nil {
		return core.Fingerprint{}, false, err
	}
	found, err := reader.FindNode(ctx, level, path)
	if errors.Is(err, fs.ErrNotExist) {
		return core.Fingerprint{}, false, nil
	}
	return core.Fingerprint(found.Fingerprint), err == nil, err
}

func (l *Lease) isInBase(ctx context.Context, summary tree.Summary) (bool, error) {
	found, exists, err := l.findBaseNode(ctx, summary.Level, summary.FirstPath)
	return exists && found == core.Fingerprint(summary.Fingerprint), err
}

// findSubtrees returns the epoch of the evidence for each of summaries that exists: a hold, the base, or the index.
func (l *Lease) findSubtrees(ctx context.Context, summaries []tree.Summary) (map[core.Fingerprint]core.Epoch, error) {
	fingerprints := batching.Map(summaries, func(summary tree.Summary) core.Fingerprint {
		return core.Fingerprint(summary.Fingerprint)
	})
	epochs, err := l.coordinator.namespace.FindHolds(ctx, l.key, append(fingerprints, l.Base.Fingerprint))
	if err != nil {
		return nil, classifyLeaseError(err)
	}
	if baseEpoch, isBaseHeld := epochs[l.Base.Fingerprint]; isBaseHeld {
		for position, summary := range summaries {
			if isShared, err := l.isInBase(ctx, summary); err != nil {
				return nil, err
			} else if isShared {
				epochs[fingerprints[position]] = baseEpoch
			}
		}
	}
	return l.coordinator.refreshEvidence(ctx, fingerprints, epochs)
}
