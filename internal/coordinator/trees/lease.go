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

// leaseEpochCount is the lifetime of a lease: 2 minutes by default.
const leaseEpochCount = 12

// ErrLeaseEnded means that a lease has expired or was closed. The save or the read must start again.
var ErrLeaseEnded = fmt.Errorf("%w: the lease of the tree has ended", core.ErrUnavailable)

// LeaseID names a lease on every node. It consists of hexadecimal digits.
type LeaseID string

// Lease keeps its base and all that it has staged. It is safe for concurrent use.
type Lease struct {
	ID LeaseID
	// Path is the target of a save, and empty for a read.
	Path core.Path
	// Base is the tree that the lease has held from its start, or nil.
	Base *Version

	coordinator *Coordinator
	key         namespace.LeaseKey
	// generation is zero for a read.
	generation uint64
}

// LeaseRequest begins a save.
type LeaseRequest struct {
	// Owner is the ID of the token. No other can resume the lease.
	Owner string
	// Path is the target. If BasePath names a tree, the save may name its nodes and files, and shares its group.
	Path, BasePath core.Path
	// TotalSize, unless it is core.UnknownSize, lets a quota refuse the save before its upload.
	TotalSize int64
}

// OpenLease begins a save.
func (c *Coordinator) OpenLease(ctx context.Context, request LeaseRequest) (lease *Lease, _ error) {
	if err := request.Path.Validate(); err != nil {
		return nil, err
	}
	if err := c.config.Volume.CheckQuota(ctx, request.Path, request.TotalSize); err != nil {
		return nil, err
	}
	err := c.retryFenced(ctx, func(ctx context.Context) (err error) {
		value := namespace.Lease{Owner: request.Owner, Path: request.Path}
		if value.Generation, err = c.getGeneration(); err != nil {
			return err
		}
		if value.Base, err = c.findReadableBase(ctx, request.BasePath); err != nil {
			return err
		}
		if value.Base != nil {
			if lease, err = c.writeLease(ctx, value.Base.Tree.Group, value); !errors.Is(err, core.ErrTooLarge) {
				return err
			}
		}
		lease, err = c.writeLease(ctx, namespace.NewGroup(), value)
		return err
	})
	return lease, err
}

// findReadableBase ignores a tree that has lost its root node, so that a save can replace it.
func (c *Coordinator) findReadableBase(ctx context.Context, path core.Path) (*core.File, error) {
	base, err := c.findBase(ctx, path)
	if base == nil {
		return nil, err
	}
	if _, err = c.nodes.loadRoot(ctx, getRootContent(base)); isLost(err) {
		return nil, nil
	}
	return base, err
}

// OpenTree begins a read of the tree at path, which stays readable if it is overwritten or deleted.
func (c *Coordinator) OpenTree(ctx context.Context, owner string, path core.Path) (lease *Lease, _ error) {
	err := c.retryFenced(ctx, func(ctx context.Context) error {
		file, err := c.statTree(ctx, path)
		if err == nil { // A group of its own spreads the readers of a popular tree over the shards.
			lease, err = c.writeLease(ctx, namespace.NewGroup(), namespace.Lease{Owner: owner, Base: &file})
		}
		return err
	})
	return lease, err
}

func (c *Coordinator) writeLease(ctx context.Context, group core.Path, value namespace.Lease) (*Lease, error) {
	lease := c.newLease(namespace.NewLeaseKey(group), &value)
	call := lease.newStageCall(c.epochs.Now(), nil)
	if base := value.Base; base != nil {
		epoch, err := c.findLinkEpoch(ctx, base)
		if errors.Is(err, core.ErrContentMissing) {
			return nil, core.ErrFenced
		} else if err != nil {
			return nil, err
		}
		hold := namespace.Hold{Target: newSubtreeTarget(tree.Fingerprint(base.Fingerprint)), Mark: base.Tree.Mark}
		call = lease.newStageCall(epoch, []namespace.StagedItem{{Hold: hold}})
	}
	if err := c.namespace.OpenLease(ctx, call, value); err != nil {
		return nil, refuseUnknown(err)
	}
	return lease, nil
}

func (c *Coordinator) newLease(key namespace.LeaseKey, value *namespace.Lease) *Lease {
	lease := &Lease{ID: LeaseID(key.String()), Path: value.Path, coordinator: c, key: key, generation: value.Generation}
	if value.Base != nil {
		lease.Base = &Version{File: *value.Base, coordinator: c, lease: lease}
	}
	return lease
}

// ResumeLease returns ErrLeaseEnded also if id is unknown, or belongs to another owner.
func (c *Coordinator) ResumeLease(ctx context.Context, owner string, id LeaseID) (*Lease, error) {
	if err := c.requireVersion(); err != nil {
		return nil, err
	}
	key, isValid := namespace.ParseLeaseKey(string(id))
	if !isValid {
		return nil, fmt.Errorf("%w: %.80q is not the ID of a lease", core.ErrInvalid, id)
	}
	holds, err := c.namespace.FindHolds(ctx, key, nil)
	if err != nil {
		return nil, classifyLeaseError(err)
	} else if holds.Lease.Owner != owner {
		return nil, ErrLeaseEnded
	}
	return c.newLease(key, &holds.Lease), nil
}

func classifyLeaseError(err error) error {
	if errors.Is(err, core.ErrNotFound) {
		return ErrLeaseEnded
	}
	return refuseUnknown(err)
}

// GetLifetime returns the time after which a lease expires, unless it stages or is renewed.
func (l *Lease) GetLifetime() time.Duration { return leaseEpochCount * l.coordinator.epochs.Interval() }

func (l *Lease) newStageCall(epoch core.Epoch, items []namespace.StagedItem) namespace.StageCall {
	return namespace.StageCall{Lease: l.key, Lifetime: leaseEpochCount, Epoch: epoch, Generation: l.generation, Items: items}
}

func (l *Lease) sendStage(ctx context.Context, epoch core.Epoch, items []namespace.StagedItem) error {
	return classifyLeaseError(l.coordinator.namespace.Stage(ctx, l.newStageCall(epoch, items)))
}

// checkSave returns an error unless the lease belongs to a save that can continue.
func (l *Lease) checkSave() error {
	if l.generation == 0 {
		return fmt.Errorf("%w: lease %s was opened for a read, not for a save", core.ErrInvalid, l.ID)
	}
	generation, err := l.coordinator.getGeneration()
	if err == nil && generation > l.generation {
		return ErrLeaseEnded
	}
	return err
}

// findHolds returns recent evidence. The logged epoch of an idle shard needs a command to become that.
func (l *Lease) findHolds(ctx context.Context, targets []namespace.Target) (namespace.Holds, error) {
	c := l.coordinator
	holds, err := c.namespace.FindHolds(ctx, l.key, targets)
	if err == nil && !c.config.Volume.IsRecent(ctx, holds.Epoch) {
		if err = l.sendStage(ctx, c.epochs.Now(), nil); err == nil {
			holds, err = c.namespace.FindHolds(ctx, l.key, targets)
		}
	}
	return holds, classifyLeaseError(err)
}

// Renew postpones the expiry. For a reader, it is a read of the link under a retention rule.
func (l *Lease) Renew(ctx context.Context) error {
	c := l.coordinator
	err := c.retryFenced(ctx, func(ctx context.Context) error {
		if l.generation != 0 {
			if err := l.checkSave(); err != nil {
				return err
			}
		}
		return l.sendStage(ctx, c.epochs.Now(), nil)
	})
	if err == nil && l.generation != 0 && c.config.Volume.HasQuota(l.Path) {
		var holds namespace.Holds
		if holds, err = l.findHolds(ctx, nil); err == nil {
			err = l.chargeQuota(ctx, &holds.Lease, 0, 0)
		}
	}
	if err == nil && l.generation == 0 {
		current, statErr := c.config.Volume.Stat(volume.KeepLastRead(ctx), l.Base.File.Path)
		if statErr == nil && current.Ref == l.Base.File.Ref {
			_ = c.config.Volume.RecordRead(ctx, current) // The lease keeps the tree, and the next renewal tries again.
		}
	}
	return err
}

// KeepAlive renews the lease until stop is called.
func (l *Lease) KeepAlive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for core.Sleep(ctx, l.GetLifetime()/4) {
			if errors.Is(l.Renew(ctx), ErrLeaseEnded) {
				return
			}
		}
	}()
	return cancel
}

// Close releases all that only the lease keeps. After an error, the expiry does that.
func (l *Lease) Close(ctx context.Context) error {
	err := l.coordinator.namespace.CloseLease(ctx, l.key)
	if err == nil && l.generation != 0 {
		err = l.coordinator.config.Volume.RemoveCharge(ctx, l.getCharge())
	}
	return refuseUnknown(err)
}
