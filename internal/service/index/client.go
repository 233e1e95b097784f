package index

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Client calls the index shards. It is safe for concurrent use.
type Client struct {
	router     *routing.Router
	claimPolls singleflight.Group
	// waiterCount is the number of running calls of AwaitClaim.
	waiterCount atomic.Int64
	// noticeDebt limits the notices of CommitHedged.
	noticeDebt atomic.Int64
}

// NewClient returns a client that calls through router.
func NewClient(router *routing.Router) *Client { return &Client{router: router} }

// Answer is an entry, or the reason why there is none.
type Answer struct {
	Entry Entry
	Err   error
}

// Lookup returns the current entry of fingerprint, or core.ErrContentMissing.
func (c *Client) Lookup(ctx context.Context, fingerprint core.Fingerprint) (Entry, error) {
	answer := c.LookupEach(ctx, []core.Fingerprint{fingerprint})[0]
	return answer.Entry, answer.Err
}

// LookupEach is Lookup with one request for each shard.
func (c *Client) LookupEach(ctx context.Context, fingerprints []core.Fingerprint) []Answer {
	return c.requestEntries(ctx, lookupQuery.CallBatch, fingerprints)
}

// RenewEntries is LookupEach with a log write that raises each LinkEpoch to the current epoch.
func (c *Client) RenewEntries(ctx context.Context, fingerprints []core.Fingerprint) []Answer {
	return c.requestEntries(ctx, renewEntryCommand.CallBatch, fingerprints)
}

type entryCall = fsm.Call[codec.Empty, Entry]

func (c *Client) requestEntries(
	ctx context.Context, callBatch func(context.Context, *routing.Router, []entryCall), fingerprints []core.Fingerprint,
) []Answer {
	// The saves of a popular content share one call, since each would decode the entry and may encode it.
	calls, callIndexes := make([]entryCall, 0, len(fingerprints)), map[core.Fingerprint]int{}
	for _, fingerprint := range fingerprints {
		if _, isRequested := callIndexes[fingerprint]; !isRequested {
			callIndexes[fingerprint] = len(calls)
			calls = append(calls, entryCall{Header: fsm.Header{Key: EncodeKey(fingerprint)}})
		}
	}
	callBatch(ctx, c.router, calls)
	answers := make([]Answer, len(fingerprints))
	for index, fingerprint := range fingerprints {
		call := &calls[callIndexes[fingerprint]]
		answers[index] = Answer{Entry: call.Response, Err: call.Err}
	}
	return answers
}

// RestoreRefs adds those of refs that their entries lack. No acquisition of one may be queued. A content in
// sizes that has no entry gets one without blobs.
func (c *Client) RestoreRefs(ctx context.Context, refs []Ref, sizes map[core.Fingerprint]int64) error {
	calls := make([]fsm.Call[acquireRequest, codec.Empty], len(refs))
	epoch := c.router.Endpoint().Epochs().Now()
	for index, ref := range refs {
		calls[index].Header = fsm.Header{
			Key: EncodeKey(ref.Fingerprint), ID: core.NewID[core.CommandID](), Epoch: epoch,
		}
		calls[index].Request = acquireRequest{Ref: ref.ID, Path: ref.Path, Commit: commitRequest{Size: sizes[ref.Fingerprint]}}
	}
	restoreRefCommand.CallBatch(ctx, c.router, calls)
	for _, call := range calls {
		if call.Err != nil && !errors.Is(call.Err, core.ErrContentMissing) {
			return call.Err
		}
	}
	return nil
}

// ReleaseRefs removes refs that no link names or can come to name, and reports which are gone. It
// ignores their Path, and their Epoch dates the release for package refsum.
func (c *Client) ReleaseRefs(ctx context.Context, refs []Ref) (isReleased []bool) {
	calls := callRefs(ctx, c.router, refs, releaseRefCommand.CallBatch, releaseSubtreeCommand.CallBatch)
	for index := range calls {
		isReleased = append(isReleased, calls[index].Err == nil)
	}
	return isReleased
}

// FindMissingRefs returns those of refs that the index does not hold for their Path.
func (c *Client) FindMissingRefs(ctx context.Context, refs []Ref) (missing []Ref, _ error) {
	calls := callRefs(ctx, c.router, refs, refQuery.CallBatch, subtreeRefQuery.CallBatch)
	for index, ref := range refs {
		if calls[index].Err != nil {
			return nil, calls[index].Err
		}
		if calls[index].Response.Path != ref.Path {
			missing = append(missing, ref)
		}
	}
	return missing, nil
}

// callRefs makes one call for each of refs, with the operation of its kind.
func callRefs[Response any](
	ctx context.Context, router *routing.Router, refs []Ref,
	callEntries, callSubtrees func(context.Context, *routing.Router, []fsm.Call[core.RefID, Response]),
) []fsm.Call[core.RefID, Response] {
	calls := listRefCalls[Response](refs)
	batching.ProcessPartitions(calls, func(index int) bool { return refs[index].IsSubtree },
		func(selected []fsm.Call[core.RefID, Response]) { callSubtrees(ctx, router, selected) },
		func(selected []fsm.Call[core.RefID, Response]) { callEntries(ctx, router, selected) })
	return calls
}

func listRefCalls[Response any](refs []Ref) []fsm.Call[core.RefID, Response] {
	calls := make([]fsm.Call[core.RefID, Response], len(refs))
	for index, ref := range refs {
		calls[index].Header = fsm.Header{Key: EncodeKey(ref.Fingerprint), Epoch: ref.Epoch}
		calls[index].Request = ref.ID
	}
	return calls
}

// RequestRepairs durably queues a check of the replicas of each fingerprint.
func (c *Client) RequestRepairs(ctx context.Context, fingerprints []core.Fingerprint) error {
	calls := make([]repairCall, len(fingerprints))
	for index, fingerprint := range fingerprints {
		calls[index].Key, calls[index].Request = EncodeKey(fingerprint), core.NewID[core.CommandID]()
	}
	requestRepairCommand.CallBatch(ctx, c.router, calls)
	return cmp.Or(fsm.ListErrors(calls)...)
}

// AwaitRepair has the index leader make some content durable, and then returns its listed blobs. The
// repair may have begun before the call. It returns core.ErrContentMissing if no source is left.
func (c *Client) AwaitRepair(ctx context.Context, fingerprint core.Fingerprint) (core.Content, error) {
	for {
		repaired, err := repairQuery.Call(ctx, c.router, fsm.Header{Key: EncodeKey(fingerprint)}, &codec.Empty{})
		if err != nil || len(repaired.ListLocations()) > 0 {
			return repaired, err
		}
	}
}

// ScanEntries yields all entries in fingerprint order.
func (c *Client) ScanEntries(ctx context.Context) iter.Seq2[[]fsm.Record[Entry], error] {
	return fsm.ScanTable[Entry](ctx, c.router, shard.Index, entryTable)
}

// ScanRefs yields all refs, or only the pending ones.
func (c *Client) ScanRefs(ctx context.Context, onlyPending bool) iter.Seq2[[]Ref, error] {
	table := refTable
	if onlyPending {
		table = pendingTable
	}
	return func(yield func([]Ref, error) bool) {
		for records, err := range fsm.ScanTable[refValue](ctx, c.router, shard.Index, table) {
			refs := make([]Ref, len(records))
			for index, record := range records {
				refs[index] = newRef(record.Row, record.Value)
			}
			if !yield(refs, err) {
				return
			}
		}
	}
}

// ListNodeBlobs yields the blobs that entries list on node, in fingerprint order. A record's ID is
// the blob ID.
func (c *Client) ListNodeBlobs(ctx context.Context, node core.NodeID) iter.Seq2[[]fsm.Record[codec.Empty], error] {
	return fsm.ScanPartition[codec.Empty](ctx, c.router, shard.Index, nodeTable, uint64(node))
}
