package trees

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// closeTimeout bounds the delay of an acknowledgement by the group of its lease, which expires otherwise.
const closeTimeout = time.Second

// ErrBaseDiffers refuses a save without a lease, unless its base has the same root.
var ErrBaseDiffers = fmt.Errorf("%w: the base is not a tree with this root", core.ErrContentMissing)

// MissingError lists the nodes and files of a tree that are not staged, or that too few hosts have.
type MissingError struct{ Missing }

func (e *MissingError) Error() string {
	example := ""
	if len(e.Files) > 0 {
		example = e.Files[0].Fingerprint.String()
	} else if len(e.Nodes) > 0 {
		example = e.Nodes[0].Fingerprint.String()
	}
	return fmt.Sprintf("%s: the tree lacks %d files and %d nodes, such as %s", core.ErrContentMissing, len(e.Files), len(e.Nodes), example)
}

func (e *MissingError) Unwrap() error { return core.ErrContentMissing }

// PublishRequest ends a save.
type PublishRequest struct {
	Target volume.Target
	// Root is the root node. Lease must hold it or, if that is empty, the tree at BasePath must have it.
	Root     tree.Content
	Owner    string
	Lease    LeaseID
	BasePath core.Path
}

// Publish points the target at a tree, and then closes the lease. Its refusals before the link leave the idempotency key
// unused.
func (c *Coordinator) Publish(ctx context.Context, request PublishRequest) (volume.SaveResult, error) {
	target := &request.Target
	if err := c.config.Volume.ValidateTarget(target); err != nil {
		return volume.SaveResult{}, err
	}
	if request.Lease == "" {
		return c.publishBase(ctx, &request)
	}
	var result volume.SaveResult
	lease, err := c.ResumeLease(ctx, request.Owner, request.Lease)
	if err == nil {
		result, err = lease.publishRoot(ctx, target, request.Root)
	}
	if errors.Is(err, ErrLeaseEnded) { // An earlier attempt may have closed it.
		return c.config.Volume.GetIdempotentTreeResult(ctx, target, core.Fingerprint(request.Root.Fingerprint), err)
	}
	if err == nil {
		closeCtx, cancel := context.WithTimeout(ctx, closeTimeout)
		defer cancel()
		_ = lease.Close(closeCtx)
	}
	return result, err
}

func (c *Coordinator) publishBase(ctx context.Context, request *PublishRequest) (volume.SaveResult, error) {
	if _, err := c.getGeneration(); err != nil {
		return volume.SaveResult{}, err
	}
	base, err := c.findBase(ctx, request.BasePath)
	if err != nil {
		return volume.SaveResult{}, err
	} else if base == nil || getRootContent(base) != request.Root {
		return volume.SaveResult{}, ErrBaseDiffers
	}
	result, err := c.linkAgain(ctx, &request.Target, base, true)
	if _, isMissing := errors.AsType[*MissingError](err); !isMissing && errors.Is(err, core.ErrContentMissing) {
		err = ErrBaseDiffers
	}
	return result, err
}

// Relink points target at the tree of source, which is a link or a trashed one. It returns core.ErrContentMissing if the
// tree has been reclaimed, or has lost a member.
func (c *Coordinator) Relink(ctx context.Context, target *volume.Target, source *core.File) (volume.SaveResult, error) {
	if err := c.config.Volume.ValidateTarget(target); err != nil {
		return volume.SaveResult{}, err
	}
	return c.linkAgain(ctx, target, source, false)
}

func (c *Coordinator) linkAgain(
	ctx context.Context, target *volume.Target, source *core.File, canUpload bool,
) (result volume.SaveResult, _ error) {
	err := c.retryFenced(ctx, func(ctx context.Context) (err error) {
		check := &treeCheck{Coordinator: c, canUpload: canUpload}
		if check.generation, err = c.getGeneration(); err != nil {
			return err
		}
		link := volume.TreeLink{Fingerprint: source.Fingerprint, Size: source.Size, Tree: *source.Tree}
		findEpoch := func() (core.Epoch, error) { return c.findLinkEpoch(ctx, source) }
		if link.Epoch, err = findEpoch(); err == nil {
			result, err = check.linkTree(ctx, target, link, findEpoch)
		}
		return err
	})
	return result, err
}

func (l *Lease) publishRoot(ctx context.Context, target *volume.Target, root tree.Content) (result volume.SaveResult, _ error) {
	defer l.KeepAlive(ctx)()
	c := l.coordinator
	err := c.retryFenced(ctx, func(ctx context.Context) error {
		if err := l.checkSave(); err != nil {
			return err
		} else if target.Path != l.Path {
			return fmt.Errorf("%w: lease %s was opened for path %q, not for %q", core.ErrInvalid, l.ID, l.Path, target.Path)
		}
		holds, err := l.findHolds(ctx, []namespace.Target{newSubtreeTarget(root.Fingerprint)})
		if err != nil {
			return err
		}
		link, err := l.describeTree(ctx, root, holds.States[0])
		if err != nil {
			return err
		}
		link.Epoch = holds.Epoch
		check := &treeCheck{Coordinator: c, lease: l, generation: l.generation, canUpload: true}
		result, err = check.linkTree(ctx, target, link, func() (core.Epoch, error) {
			holds, err := l.findHolds(ctx, nil)
			return holds.Epoch, err
		})
		return err
	})
	return result, err
}

// describeTree returns the link of root, without its epoch.
func (l *Lease) describeTree(ctx context.Context, root tree.Content, state namespace.HoldState) (link volume.TreeLink, _ error) {
	missingErr := &MissingError{Missing{Nodes: []tree.Summary{{Fingerprint: root.Fingerprint, NodeSize: root.Size}}}}
	if !state.IsHeld {
		return link, missingErr
	}
	node, err := l.coordinator.nodes.loadRoot(ctx, root)
	switch {
	case isLost(err):
		return link, missingErr
	case err != nil:
		return link, err
	case node.NodeSize != root.Size:
		return link, fmt.Errorf("%w: root node %s has %d bytes, not %d", core.ErrSizeMismatch, root.Fingerprint, node.NodeSize, root.Size)
	}
	return volume.TreeLink{
		Fingerprint: core.Fingerprint(root.Fingerprint), Size: root.Size,
		Tree: core.Tree{
			Group: l.key.Group, TotalSize: node.TotalSize, EntryCount: node.EntryCount, FileCount: node.FileCount, Mark: state.Mark,
		},
	}, ClassifyFormatError(node.CheckRoot())
}
