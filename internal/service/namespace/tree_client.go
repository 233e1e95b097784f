package namespace

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// LeaseKey identifies a lease. The methods that take one return core.ErrNotFound once it has ended.
type LeaseKey struct {
	Group core.Path
	ID    uint64
}

func (k LeaseKey) newHeader(epoch core.Epoch) fsm.Header {
	return fsm.Header{Key: shard.Key(k.Group), ID: core.NewID[core.CommandID](), Epoch: epoch}
}

// OpenLease writes a lease that expires after lifetime. lease.ID must be random, and new for each call.
func (c Client) OpenLease(ctx context.Context, lease LeaseKey, lifetime time.Duration) error {
	header := lease.newHeader(c.router.Endpoint().Epochs().Now())
	_, err := openLeaseCommand.Call(ctx, c.router, header, &leaseRequest{Lease: lease.ID, Lifetime: lifetime})
	return err
}

// Stage writes items, and renews the lease. epoch is the lowest of their evidence, and core.ErrFenced means that it is
// too old.
func (c Client) Stage(
	ctx context.Context, lease LeaseKey, lifetime time.Duration, epoch core.Epoch, items []StagedItem,
) error {
	request := &stageRequest{Lease: lease.ID, Lifetime: lifetime, Items: items}
	_, err := stageCommand.Call(ctx, c.router, lease.newHeader(epoch), request)
	return err
}

// CloseLease ends the lease, if it exists.
func (c Client) CloseLease(ctx context.Context, lease LeaseKey) error {
	header := fsm.Header{Key: shard.Key(lease.Group)}
	_, err := closeLeaseCommand.Call(ctx, c.router, header, &closeLeaseRequest{Lease: lease.ID})
	return err
}

// FindHolds returns the epoch of the evidence for each of subtrees that the lease holds.
func (c Client) FindHolds(
	ctx context.Context, lease LeaseKey, subtrees []core.Fingerprint,
) (map[core.Fingerprint]core.Epoch, error) {
	request := &holdRequest{Lease: lease.ID, Subtrees: subtrees}
	response, err := holdQuery.Call(ctx, c.router, fsm.Header{Key: shard.Key(lease.Group)}, request)
	if err != nil {
		return nil, err
	}
	epochs := map[core.Fingerprint]core.Epoch{}
	for index, isHeld := range response.IsHeld {
		if isHeld {
			epochs[subtrees[index]] = response.Epoch
		}
	}
	return epochs, nil
}

// ListRefsCall reads the child list Request of the group Key. Its answer is no evidence.
type ListRefsCall = fsm.Call[core.RefID, ListRefs]

// ReadLists performs calls. A list that is dropped or gone gets core.ErrNotFound.
func (c Client) ReadLists(ctx context.Context, calls []ListRefsCall) {
	listRefsQuery.CallBatch(ctx, c.router, calls)
}

// DropCall drops the child list Request of the group Key. The index must not have it registered, now or later.
type DropCall = fsm.Call[core.RefID, codec.Empty]

// DropLists performs calls, and reports which are done.
func (c Client) DropLists(ctx context.Context, calls []DropCall) (isDone []bool) {
	dropListCommand.CallBatch(ctx, c.router, calls)
	return batching.Map(calls, func(call DropCall) bool { return call.Err == nil })
}

// FindAcquiredTreeRefs reports which of refs a hold, a list or a tree's link has at the corresponding path, without a
// queued acquisition.
func (c Client) FindAcquiredTreeRefs(ctx context.Context, paths []core.Path, refs []core.RefID) ([]bool, error) {
	type refCall = fsm.Call[core.RefID, refState]
	calls := make([]refCall, len(paths))
	for index, path := range paths {
		calls[index].Key, calls[index].Request = shard.Key(path), refs[index]
	}
	treeRefQuery.CallBatch(ctx, c.router, calls)
	return batching.Map(calls, func(call refCall) bool { return call.Response.IsAcquired }), cmp.Or(fsm.ListErrors(calls)...)
}

// ScanLeases yields all leases.
func (c Client) ScanLeases(ctx context.Context) iter.Seq2[[]fsm.Record[Lease], error] {
	return fsm.ScanTable[Lease](ctx, c.router, shard.Namespace, leaseTable)
}

// ScanHolds yields all holds. A record's ID is that of the ref.
func (c Client) ScanHolds(ctx context.Context) iter.Seq2[[]fsm.Record[Hold], error] {
	return fsm.ScanTable[Hold](ctx, c.router, shard.Namespace, holdTable)
}

// ScanLists yields all child lists, also the dropped ones that are still lenders.
func (c Client) ScanLists(ctx context.Context) iter.Seq2[[]fsm.Record[ChildList], error] {
	return fsm.ScanTable[ChildList](ctx, c.router, shard.Namespace, listTable)
}
