package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// Save points target at the tree of nodes, which has each node after its children, and so the root last. The tree that
// basePath names, if any, spares the work on the nodes that they share. openFile may be nil.
func (c *Coordinator) Save(
	ctx context.Context, target volume.Target, basePath core.Path, nodes []*tree.Node, openFile FileOpener,
) (core.File, error) {
	if len(nodes) == 0 {
		return core.File{}, fmt.Errorf("%w: the tree has no nodes", core.ErrInvalid)
	}
	root, cache := nodes[len(nodes)-1], c.newNodeCache()
	cache.addNodes(nodes...)
	errChanged := errors.New("the base has another root")
	file, isLinkSent, err := c.copyTree(ctx, basePath, cache, openFile, func(base core.File) (volume.Target, error) {
		if base.Fingerprint != core.Fingerprint(root.Fingerprint) {
			return volume.Target{}, errChanged
		}
		return target, nil
	})
	if isLinkSent || !errors.Is(err, errChanged) && !isAbsent(err) {
		return file, err
	}
	lease, err := c.OpenLease(ctx, basePath)
	if err != nil {
		return core.File{}, err
	}
	defer lease.Close(ctx) // After a failure the lease expires.
	lease.nodes = cache
	var changed []*tree.Node
	for _, node := range nodes {
		if isShared, err := lease.isInBase(ctx, node.Summary); err != nil {
			return core.File{}, err
		} else if !isShared {
			changed = append(changed, node)
		}
	}
	if err := lease.Stage(ctx, changed, openFile); err != nil {
		return core.File{}, err
	}
	return lease.Publish(ctx, target, root, openFile)
}

// Publish points target at root, which the lease or the cluster must have. openFile may be nil.
func (l *Lease) Publish(
	ctx context.Context, target volume.Target, root *tree.Node, openFile FileOpener,
) (file core.File, _ error) {
	if err := root.CheckRoot(); err != nil {
		return file, classifyFormatError(err)
	}
	c, fingerprint := l.coordinator, core.Fingerprint(root.Fingerprint)
	link, err := c.probeTree(ctx, l.nodes, root, l.key.Group, openFile)
	if err != nil {
		return file, err
	}
	err = c.retryFenced(ctx, func() error {
		epochs, err := l.findSubtrees(ctx, []tree.Summary{root.Summary})
		if err != nil {
			return err
		}
		var exists bool
		if link.Epoch, exists = epochs[fingerprint]; !exists {
			return fmt.Errorf("%w: root node %s is not staged", core.ErrContentMissing, fingerprint)
		}
		file, err = c.config.Volume.LinkTree(ctx, &target, link)
		return err
	})
	return file, err
}

// Copy links the tree at source at another path. chooseTarget runs for each version of source that it tries, after the
// link of the previous one has certainly failed.
func (c *Coordinator) Copy(
	ctx context.Context, source core.Path, chooseTarget func(core.File) (volume.Target, error),
) (core.File, error) {
	file, _, err := c.copyTree(ctx, source, c.newNodeCache(), nil, chooseTarget)
	return file, err
}

// copyTree takes no lease: the read of source is its evidence. isLinkSent means that err is the result of a link.
func (c *Coordinator) copyTree(
	ctx context.Context, source core.Path, nodes *nodeCache, openFile FileOpener,
	chooseTarget func(core.File) (volume.Target, error),
) (file core.File, isLinkSent bool, err error) {
	var link volume.TreeLink
	var damagedRef core.RefID
	err = c.retryFenced(ctx, func() error {
		isLinkSent = false
		resolved, err := c.resolveTree(ctx, source)
		if err != nil {
			return err
		}
		read := &resolved.File
		target, err := chooseTarget(*read)
		if err != nil {
			return err
		}
		link, err = c.probeLinkedTree(ctx, nodes, read, openFile)
		switch {
		case errors.Is(err, core.ErrContentMissing) && read.Ref == damagedRef:
			return fmt.Errorf("%w: no intact replica of a member of tree %q is reachable (%s)",
				core.ErrCorrupt, source, err.Error())
		case errors.Is(err, core.ErrContentMissing):
			damagedRef = read.Ref
			return core.ErrFenced // The tree may have been deleted since it was resolved.
		case err != nil:
			return err
		}
		known := map[core.Fingerprint]core.Epoch{read.Fingerprint: resolved.TreeEpoch}
		if known, err = c.refreshEvidence(ctx, []core.Fingerprint{read.Fingerprint}, known); err != nil {
			return err
		}
		link.Epoch, isLinkSent = known[read.Fingerprint], true
		file, err = c.config.Volume.LinkTree(ctx, &target, link)
		return err
	})
	return file, isLinkSent, err
}

func (c *Coordinator) probeLinkedTree(
	ctx context.Context, nodes *nodeCache, file *core.File, openFile FileOpener,
) (volume.TreeLink, error) {
	root, err := nodes.loadNode(ctx, tree.Fingerprint(file.Fingerprint), file.Size)
	if err != nil {
		return volume.TreeLink{}, err
	}
	return c.probeTree(ctx, nodes, root, file.Tree.Group, openFile)
}

// probeTree has hosts confirm each file and node below root (safety rule 7), and stores those again that they lack. It
// returns the link without its epoch.
func (c *Coordinator) probeTree(
	ctx context.Context, cache *nodeCache, root *tree.Node, group core.Path, openFile FileOpener,
) (volume.TreeLink, error) {
	blobsByNode := map[core.NodeID]core.Location{}
	for nodes, pending := []*tree.Node{root}, []tree.Summary{}; len(nodes) > 0; {
		for _, node := range nodes {
			pending = append(pending, node.Children...)
		}
		for _, evidence := range c.config.Volume.EnsureMembers(ctx, group, listMembers(nodes, openFile)) {
			if evidence.Err != nil {
				return volume.TreeLink{}, evidence.Err
			}
			for _, location := range evidence.Blobs {
				blobsByNode[location.Node] = location
			}
		}
		remainingCount := max(len(pending)-maxStagedNodeCount, 0)
		var err error
		if nodes, err = cache.loadNodes(ctx, pending[remainingCount:]); err != nil {
			return volume.TreeLink{}, err
		}
		pending = pending[:remainingCount]
	}
	return volume.TreeLink{
		Fingerprint: core.Fingerprint(root.Fingerprint), Size: root.NodeSize,
		Tree:  core.Tree{Group: group, TotalSize: root.TotalSize, EntryCount: root.EntryCount, FileCount: root.FileCount},
		Blobs: slices.SortedFunc(maps.Values(blobsByNode), func(a, b core.Location) int { return cmp.Compare(a.Node, b.Node) }),
	}, nil
}
