package index

import (
	"context"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// SubtreeAnswer is a subtree with a registered child list, or the reason why there is none.
type SubtreeAnswer struct {
	Subtree Subtree
	Err     error
}

type subtreeCall = fsm.Call[codec.Empty, Subtree]

// LookupSubtrees answers core.ErrContentMissing for a subtree without a registered child list.
func (c *Client) LookupSubtrees(ctx context.Context, fingerprints []core.Fingerprint) []SubtreeAnswer {
	return c.requestSubtrees(ctx, subtreeQuery.CallBatch, fingerprints)
}

// RenewSubtrees is LookupSubtrees with a log write that raises each ReleaseEpoch to the current epoch.
func (c *Client) RenewSubtrees(ctx context.Context, fingerprints []core.Fingerprint) []SubtreeAnswer {
	return c.requestSubtrees(ctx, renewSubtreeCommand.CallBatch, fingerprints)
}

func (c *Client) requestSubtrees(
	ctx context.Context, callBatch func(context.Context, *routing.Router, []subtreeCall), fingerprints []core.Fingerprint,
) []SubtreeAnswer {
	calls := batching.Map(fingerprints, func(fingerprint core.Fingerprint) subtreeCall {
		return subtreeCall{Header: fsm.Header{Key: EncodeKey(fingerprint)}}
	})
	callBatch(ctx, c.router, calls)
	return batching.Map(calls, func(call subtreeCall) SubtreeAnswer { return SubtreeAnswer{call.Response, call.Err} })
}

// TreeAcquisition is a ref of a hold, of a child list or of a tree's link. The other fields require Ref.IsSubtree.
type TreeAcquisition struct {
	Ref
	// IsRoot means that a link or a hold has the ref.
	IsRoot bool
	// List, if nonzero, is a child list in the group Ref.Path whose own refs the index has acknowledged.
	List core.RefID
	Mark core.TreeMark
}

// AcquireTreeRefs is AcquireRefs for refs of either kind, which name no blobs.
func (c *Client) AcquireTreeRefs(ctx context.Context, acquisitions []TreeAcquisition) []bool {
	type delivery struct {
		TreeAcquisition
		isDone bool
	}
	acquireSubtrees := func(selected []delivery) {
		calls := make([]fsm.Call[acquireSubtreeRequest, codec.Empty], len(selected))
		for index, sent := range selected {
			calls[index].Header = fsm.Header{Key: sent.GetKey(), ID: core.CommandID(sent.ID), Epoch: sent.Epoch}
			calls[index].Request = acquireSubtreeRequest{
				Ref: sent.ID, Path: sent.Path, IsRoot: sent.IsRoot, List: sent.List, Mark: sent.Mark,
			}
		}
		acquireSubtreeCommand.CallBatch(ctx, c.router, calls)
		for index := range calls {
			selected[index].isDone = calls[index].IsAnswered
		}
	}
	acquireFiles := func(selected []delivery) {
		files := batching.Map(selected, func(sent delivery) Acquisition { return Acquisition{Ref: sent.Ref} })
		for index, isDone := range c.AcquireRefs(ctx, files) {
			selected[index].isDone = isDone
		}
	}
	deliveries := batching.Map(acquisitions, func(sent TreeAcquisition) delivery { return delivery{TreeAcquisition: sent} })
	batching.ProcessPartitions(deliveries, func(index int) bool { return acquisitions[index].IsSubtree },
		acquireSubtrees, acquireFiles)
	return batching.Map(deliveries, func(sent delivery) bool { return sent.isDone })
}

// ScanSubtrees yields all subtrees in fingerprint order, also those without a child list.
func (c *Client) ScanSubtrees(ctx context.Context) iter.Seq2[[]fsm.Record[Subtree], error] {
	return fsm.ScanTable[Subtree](ctx, c.router, shard.Index, subtreeTable)
}

// ScanSubtreeRefs yields the refs of all subtrees in fingerprint order.
func (c *Client) ScanSubtreeRefs(ctx context.Context) iter.Seq2[[]Ref, error] {
	return func(yield func([]Ref, error) bool) {
		for records, err := range fsm.ScanTable[subtreeRefValue](ctx, c.router, shard.Index, subtreeRefTable) {
			refs := batching.Map(records, func(record fsm.Record[subtreeRefValue]) Ref {
				return newSubtreeRef(record.Key, record.ID, record.Value.Path, record.Value.Epoch)
			})
			if !yield(refs, err) {
				return
			}
		}
	}
}

// ListSubtreeRefs is ListRefs for all refs of one subtree.
func (c *Client) ListSubtreeRefs(ctx context.Context, node core.Fingerprint) (refs []Ref, _ error) {
	first := fsm.Row{Table: subtreeRefTable, Key: EncodeKey(node)}
	for records, err := range fsm.ScanKey[subtreeRefValue](ctx, c.router, shard.Index, first) {
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			refs = append(refs, newSubtreeRef(record.Key, record.ID, record.Value.Path, record.Value.Epoch))
		}
	}
	return refs, nil
}
