package trees

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// ErrLeaseEnded means that a lease has expired or was closed. The save or the read must start again.
var ErrLeaseEnded = fmt.Errorf("%w: the lease of the tree has ended", core.ErrUnavailable)

// Lease keeps its base and all that it has staged. It expires unless it stages or is renewed every 12 epochs.
type Lease struct {
	// Base is the link of the tree that the lease has held from its start. Its Tree is nil if there is none.
	Base core.File

	coordinator *Coordinator
	key         namespace.LeaseKey
	nodes       *nodeCache
}

// OpenLease begins a save. If basePath names a tree, the save shares its nodes and its group.
func (c *Coordinator) OpenLease(ctx context.Context, basePath core.Path) (*Lease, error) {
	return c.openLease(ctx, basePath, false)
}

// OpenTree begins a read of the tree at path, which stays readable if it is overwritten or deleted.
func (c *Coordinator) OpenTree(ctx context.Context, path core.Path) (*Lease, error) {
	return c.openLease(ctx, path, true)
}

func (c *Coordinator) openLease(ctx context.Context, basePath core.Path, requiresBase bool) (*Lease, error) {
	var lease *Lease
	err := c.retryFenced(ctx, func() error {
		base, err := c.resolveTree(ctx, basePath)
		if err != nil && (requiresBase || !isAbsent(err)) {
			return err
		}
		id := core.NewID[core.RefID]()
		lease = &Lease{coordinator: c, nodes: c.newNodeCache()}
		lease.key = namespace.LeaseKey{Group: namespace.NewGroup(), ID: binary.BigEndian.Uint64(id[:])}
		if err == nil {
			lease.Base, lease.key.Group = base.File, base.File.Tree.Group
		}
		if err := c.namespace.OpenLease(ctx, lease.key, c.getLeaseLifetime()); err != nil || lease.Base.Tree == nil {
			return refuseUnknown(err)
		}
		if err = lease.holdBase(ctx, base.TreeEpoch); err != nil {
			_ = lease.Close(ctx) // Otherwise it expires.
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return lease, nil
}

func (l *Lease) holdBase(ctx context.Context, epoch core.Epoch) error {
	root := l.Base.Fingerprint
	epochs, err := l.coordinator.refreshEvidence(ctx, []core.Fingerprint{root}, map[core.Fingerprint]core.Epoch{root: epoch})
	if err != nil {
		return err
	}
	return l.sendStage(ctx, epochs[root], []namespace.StagedItem{{Target: namespace.Target{Fingerprint: root, IsSubtree: true}}})
}

func (l *Lease) sendStage(ctx context.Context, epoch core.Epoch, items []namespace.StagedItem) error {
	c := l.coordinator
	return classifyLeaseError(c.namespace.Stage(ctx, l.key, c.getLeaseLifetime(), epoch, items))
}

func classifyLeaseError(err error) error {
	if errors.Is(err, core.ErrNotFound) {
		return ErrLeaseEnded
	}
	return refuseUnknown(err)
}

// Renew postpones the expiry.
func (l *Lease) Renew(ctx context.Context) error {
	return l.coordinator.retryFenced(ctx, func() error { return l.sendStage(ctx, l.coordinator.epochs.Now(), nil) })
}

// Close releases all that only the lease keeps. After an error, the expiry does that.
func (l *Lease) Close(ctx context.Context) error {
	return refuseUnknown(l.coordinator.namespace.CloseLease(ctx, l.key))
}

// NewBaseReader returns a reader of Base, whose Tree must not be nil.
func (l *Lease) NewBaseReader(ctx context.Context) (*tree.Reader, error) {
	root, err := l.nodes.loadNode(ctx, tree.Fingerprint(l.Base.Fingerprint), l.Base.Size)
	if err != nil {
		return nil, l.classifyMiss(ctx, err)
	}
	return tree.NewReader(root, func(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, error) {
		nodes, err := l.nodes.loadNodes(ctx, summaries)
		return nodes, l.classifyMiss(ctx, err)
	})
}

// OpenFile reads the file of Base at path, which is relative to its root directory.
func (l *Lease) OpenFile(ctx context.Context, path string) (io.ReadCloser, error) {
	reader, err := l.NewBaseReader(ctx)
	if err != nil {
		return nil, err
	}
	member, err := reader.Lookup(ctx, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: tree %q has no member %q", core.ErrNotFound, l.Base.Path, path)
	case err != nil:
		return nil, err
	case member.Type != tree.File:
		return nil, fmt.Errorf("%w: member %q of tree %q is not a file", core.ErrInvalid, path, l.Base.Path)
	}
	wholeFile := volume.Range{Length: member.Size}
	opened, err := l.coordinator.config.Volume.OpenMember(ctx, core.Fingerprint(member.Fingerprint), wholeFile)
	return opened, l.classifyMiss(ctx, err)
}

// classifyMiss turns core.ErrContentMissing for something that the lease holds into ErrLeaseEnded or core.ErrCorrupt.
func (l *Lease) classifyMiss(ctx context.Context, err error) error {
	if !errors.Is(err, core.ErrContentMissing) {
		return err
	}
	if _, err := l.coordinator.namespace.FindHolds(ctx, l.key, nil); err != nil {
		return classifyLeaseError(err)
	}
	return fmt.Errorf("%w: no intact replica of a member of tree %q is reachable (%s)", core.ErrCorrupt, l.Base.Path, err.Error())
}
