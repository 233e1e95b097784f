package namespace

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"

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

// NewLeaseKey returns the key of a new lease in group.
func NewLeaseKey(group core.Path) LeaseKey {
	id := core.NewID[core.RefID]()
	return LeaseKey{Group: group, ID: binary.BigEndian.Uint64(id[:])}
}

// String returns hexadecimal digits.
func (k LeaseKey) String() string { return fmt.Sprintf("%016x%s", k.ID, k.Group[len(groupPrefix):]) }

// ParseLeaseKey undoes LeaseKey.String.
func ParseLeaseKey(text string) (_ LeaseKey, isValid bool) {
	const idSize = 8
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != idSize+len(core.RefID{}) {
		return LeaseKey{}, false
	}
	return LeaseKey{Group: formatGroup(core.RefID(decoded[idSize:])), ID: binary.BigEndian.Uint64(decoded)}, true
}

// StageCall writes holds, and lets the lease expire after Lifetime whole epochs.
type StageCall struct {
	Lease    LeaseKey
	Lifetime core.Epoch
	// Epoch is the lowest of the evidence for Items, and Generation that of the lease. core.ErrFenced means that one of
	// them is too old.
	Epoch      core.Epoch
	Generation uint64
	Items      []StagedItem
}

func (s *StageCall) encode(value Lease) (fsm.Header, *stageRequest) {
	value.Generation = s.Generation
	return fsm.Header{Key: shard.Key(s.Lease.Group), ID: core.NewID[core.CommandID](), Epoch: s.Epoch},
		&stageRequest{Lease: s.Lease.ID, Lifetime: s.Lifetime, Value: value, Items: s.Items}
}

// OpenLease is Stage for a result of NewLeaseKey. It returns core.ErrTooLarge if the group takes no more leases.
func (c Client) OpenLease(ctx context.Context, call StageCall, value Lease) error {
	header, request := call.encode(value)
	request.MaxListCount = 1 << 18 // No shard can split a group.
	_, err := openLeaseCommand.Call(ctx, c.router, header, request)
	return err
}

// Stage performs call.
func (c Client) Stage(ctx context.Context, call StageCall) error {
	header, request := call.encode(Lease{})
	_, err := stageCommand.Call(ctx, c.router, header, request)
	return err
}

// CloseLease ends the lease, if it exists.
func (c Client) CloseLease(ctx context.Context, lease LeaseKey) error {
	header := fsm.Header{Key: shard.Key(lease.Group)}
	_, err := closeLeaseCommand.Call(ctx, c.router, header, &closeLeaseRequest{Lease: lease.ID})
	return err
}

// FindHolds returns the lease, and the state of each of targets.
func (c Client) FindHolds(ctx context.Context, lease LeaseKey, targets []Target) (Holds, error) {
	const maxTargetCount = 8192 // It bounds one query.
	count := min(len(targets), maxTargetCount)
	request := &holdRequest{Lease: lease.ID, Targets: targets[:count]}
	holds, err := holdQuery.Call(ctx, c.router, fsm.Header{Key: shard.Key(lease.Group)}, request)
	if err != nil || count == len(targets) {
		return holds, err
	}
	remaining, err := c.FindHolds(ctx, lease, targets[count:])
	holds.States = append(holds.States, remaining.States...)
	return holds, err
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

// ScanGroupHolds is ScanHolds for one group.
func (c Client) ScanGroupHolds(ctx context.Context, group core.Path) iter.Seq2[[]fsm.Record[Hold], error] {
	return fsm.ScanKey[Hold](ctx, c.router, shard.Namespace, fsm.Row{Table: holdTable, Key: shard.Key(group)})
}

// ScanGroupLists is ScanLists for one group.
func (c Client) ScanGroupLists(ctx context.Context, group core.Path) iter.Seq2[[]fsm.Record[ChildList], error] {
	return fsm.ScanKey[ChildList](ctx, c.router, shard.Namespace, fsm.Row{Table: listTable, Key: shard.Key(group)})
}
