package index

import (
	"cmp"
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file has the commands that repair subtrees after a forced recovery, and the audit of their rows.

// Registration names a child list of the subtree Node.
type Registration struct {
	Node  core.Fingerprint
	Group core.Path
	List  core.RefID
}

func (c *Client) newRecoveryHeader(node core.Fingerprint) fsm.Header {
	return fsm.Header{Key: EncodeKey(node), ID: core.NewID[core.CommandID](), Epoch: c.router.Endpoint().Epochs().Now()}
}

// RestoreSubtreeRefs is RestoreRefs for subtrees. It creates a missing one without a child list.
func (c *Client) RestoreSubtreeRefs(ctx context.Context, refs []Ref) error {
	calls := batching.Map(refs, func(ref Ref) fsm.Call[acquireSubtreeRequest, codec.Empty] {
		// A child ref that counts as a root ref only delays the removal.
		request := acquireSubtreeRequest{Ref: ref.ID, Path: ref.Path, IsRoot: true}
		return fsm.Call[acquireSubtreeRequest, codec.Empty]{Header: c.newRecoveryHeader(ref.Fingerprint), Request: request}
	})
	restoreSubtreeRefCommand.CallBatch(ctx, c.router, calls)
	return cmp.Or(fsm.ListErrors(calls)...)
}

func applyRestoreSubtreeRef(tx *fsm.Transaction, key shard.Key, request *acquireSubtreeRequest) (codec.Empty, error) {
	if tx.Has(fsm.Row{Table: subtreeRefTable, Key: key, ID: request.Ref}) {
		return codec.Empty{}, nil
	}
	return applyAcquireSubtree(tx, key, request)
}

// RegisterLists registers each of lists, or queues its drop, unless either has happened. Their acquisitions must have
// been delivered, and no drop may be delivered meanwhile.
func (c *Client) RegisterLists(ctx context.Context, lists []Registration) error {
	calls := batching.Map(lists, func(list Registration) fsm.Call[listRegistration, codec.Empty] {
		request := listRegistration{Group: list.Group, List: list.List}
		return fsm.Call[listRegistration, codec.Empty]{Header: c.newRecoveryHeader(list.Node), Request: request}
	})
	registerListCommand.CallBatch(ctx, c.router, calls)
	return cmp.Or(fsm.ListErrors(calls)...)
}

func applyRegisterList(tx *fsm.Transaction, key shard.Key, request *listRegistration) (codec.Empty, error) {
	if subtree, _ := getSubtree(&tx.Reader, key); subtree.List != request.List && Drops.Get(&tx.Reader, key, request.List) == nil {
		updateSubtree(tx, key, func(subtree *Subtree) { subtree.registerList(tx, key, *request) })
	}
	return codec.Empty{}, nil
}

// UnregisterLists sets Subtree.IsDamaged where the registered list is that of lists, which is gone or zero.
func (c *Client) UnregisterLists(ctx context.Context, lists []Registration) error {
	calls := batching.Map(lists, func(list Registration) fsm.Call[core.RefID, codec.Empty] {
		return fsm.Call[core.RefID, codec.Empty]{Header: c.newRecoveryHeader(list.Node), Request: list.List}
	})
	unregisterListCommand.CallBatch(ctx, c.router, calls)
	return cmp.Or(fsm.ListErrors(calls)...)
}

func applyUnregisterList(tx *fsm.Transaction, key shard.Key, list *core.RefID) (codec.Empty, error) {
	if subtree, exists := getSubtree(&tx.Reader, key); exists && subtree.List == *list {
		updateSubtree(tx, key, func(subtree *Subtree) {
			*subtree = Subtree{RefCount: subtree.RefCount, ReleaseEpoch: subtree.ReleaseEpoch, IsDamaged: true}
		})
	}
	return codec.Empty{}, nil
}

// FindDamagedSubtrees is FindWrongRefCounts for the subtrees with the keys from first up to end, which may be "". It also
// returns those that have refs and Subtree.IsDamaged.
func FindDamagedSubtrees(reader *fsm.Reader, first, end shard.Key) (damaged []shard.Key) {
	for row, value := range reader.Scan(fsm.Row{Table: subtreeTable, Key: first}) {
		if end != "" && row.Key >= end {
			break
		}
		var subtree Subtree
		reader.Decode(value, &subtree)
		var refCount int64
		for ref := range reader.Scan(fsm.Row{Table: subtreeRefTable, Key: row.Key}) {
			if ref.Key != row.Key {
				break
			}
			refCount++
		}
		if current, _ := getSubtree(reader, row.Key); current == subtree && (refCount != subtree.RefCount || subtree.IsDamaged && refCount > 0) {
			damaged = append(damaged, row.Key)
		}
	}
	return damaged
}
