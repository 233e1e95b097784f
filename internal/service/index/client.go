package index

import (
	"context"
	"iter"

	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Client calls the index shards. It is safe for concurrent use.
type Client struct {
	router     *shard.Router
	claimPolls singleflight.Group
}

// NewClient returns a client that calls through router.
func NewClient(router *shard.Router) *Client { return &Client{router: router} }

// Lookup returns the current entry of fingerprint, or core.ErrContentMissing.
func (c *Client) Lookup(ctx context.Context, fingerprint core.Fingerprint) (Entry, error) {
	return lookupQuery.Call(ctx, c.router, shard.Header{Key: EncodeKey(fingerprint)}, &codec.Empty{})
}

// AddRef adds ref, as pending, to the entry of its content, or returns core.ErrContentMissing. A
// ref ID is good for one call of AddRef or Commit.
func (c *Client) AddRef(ctx context.Context, ref Ref, md5 core.MD5) (Entry, error) {
	return c.Commit(ctx, ref, core.Content{MD5: md5})
}

// Commit is AddRef that first creates an absent entry with the given size and replicas. The epoch
// of ref must not exceed that of any of the replicas (safety rule 10).
func (c *Client) Commit(ctx context.Context, ref Ref, sealed core.Content) (Entry, error) {
	header := shard.Header{Key: EncodeKey(ref.Fingerprint), ID: core.CommandID(ref.ID), Epoch: ref.Epoch}
	return addRefCommand.Call(ctx, c.router, header, &addRefRequest{Ref: ref.ID, Path: ref.Path, Size: sealed.Size, Replicas: sealed.Replicas, MD5: sealed.MD5})
}

// SetReplicas replaces the replica list of current, or returns core.ErrPrecondition if that is no
// longer the list. To unlist a replica, the caller must have verified two of those that remain. The
// epoch must not exceed that of any blob added.
func (c *Client) SetReplicas(ctx context.Context, current core.Content, replicas []core.Location, epoch core.Epoch) error {
	header := shard.Header{Key: EncodeKey(current.Fingerprint), ID: core.NewID[core.CommandID](), Epoch: epoch}
	_, err := setReplicasCommand.Call(ctx, c.router, header, &setReplicasRequest{Expected: current.Replicas, Replicas: replicas})
	return err
}

// ConfirmRefs ends the pending state of refs that a link was seen to name. A ref for which this
// fails is resolved again.
func (c *Client) ConfirmRefs(ctx context.Context, refs []Ref) {
	confirmRefCommand.CallBatch(ctx, c.router, listRefCalls[codec.Empty](refs))
}

// ReleaseRefs removes refs that no link names or can come to name, and reports which are gone. It
// uses only their Fingerprint and ID.
func (c *Client) ReleaseRefs(ctx context.Context, refs []Ref) (isReleased []bool) {
	calls := listRefCalls[codec.Empty](refs)
	for index := range calls {
		calls[index].Epoch = c.router.Endpoint().Epochs().Now()
	}
	releaseRefCommand.CallBatch(ctx, c.router, calls)
	for index := range calls {
		isReleased = append(isReleased, calls[index].Err == nil)
	}
	return isReleased
}

// FindMissingRefs returns those of refs that the index does not hold for their Path.
func (c *Client) FindMissingRefs(ctx context.Context, refs []Ref) (missing []Ref, _ error) {
	calls := listRefCalls[refValue](refs)
	refQuery.CallBatch(ctx, c.router, calls)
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

func listRefCalls[Response any](refs []Ref) []shard.Call[core.RefID, Response] {
	calls := make([]shard.Call[core.RefID, Response], len(refs))
	for index, ref := range refs {
		calls[index].Header, calls[index].Request = shard.Header{Key: EncodeKey(ref.Fingerprint), Epoch: ref.Epoch}, ref.ID
	}
	return calls
}

// RequestRepairs durably queues a check of the replicas of each fingerprint.
func (c *Client) RequestRepairs(ctx context.Context, fingerprints []core.Fingerprint) (err error) {
	calls := make([]repairCall, len(fingerprints))
	for index, fingerprint := range fingerprints {
		calls[index].Key, calls[index].Request = EncodeKey(fingerprint), core.NewID[core.CommandID]()
	}
	requestRepairCommand.CallBatch(ctx, c.router, calls)
	for index := 0; index < len(calls) && err == nil; index++ {
		err = calls[index].Err
	}
	return err
}

// FenceShards raises the floor of every index shard above epoch. Each shard names the start of the
// next, so a stale shard map cannot omit one.
func (c *Client) FenceShards(ctx context.Context, epoch core.Epoch) (err error) {
	for header := (shard.Header{}); ; {
		if header.Key, err = fenceCommand.Call(ctx, c.router, header, &epoch); err != nil || header.Key == "" {
			return err
		}
	}
}

// ScanEntries yields all entries in fingerprint order.
func (c *Client) ScanEntries(ctx context.Context) iter.Seq2[[]shard.Record[Entry], error] {
	return shard.ScanTable[Entry](ctx, c.router, shard.Index, entryTable)
}

// ScanRefs yields all refs, or only the pending ones.
func (c *Client) ScanRefs(ctx context.Context, onlyPending bool) iter.Seq2[[]Ref, error] {
	table := refTable
	if onlyPending {
		table = pendingTable
	}
	return func(yield func([]Ref, error) bool) {
		for records, err := range shard.ScanTable[refValue](ctx, c.router, shard.Index, table) {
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
func (c *Client) ListNodeBlobs(ctx context.Context, node core.NodeID) iter.Seq2[[]shard.Record[codec.Empty], error] {
	return shard.ScanPartition[codec.Empty](ctx, c.router, shard.Index, nodeTable, uint64(node))
}
