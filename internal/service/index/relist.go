package index

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Relisting replaces the blobs that an entry lists. To unlist any, the caller must have verified a
// complete scheme among those that remain.
type Relisting struct {
	// Expected has the blobs that the entry must list, and Content those that it gets.
	Expected, Content core.Content
	// StoredSize, if nonzero, is recorded as Entry.StoredSize.
	StoredSize int64
	// IsFinal means that Content is a complete scheme and nothing else. Otherwise a repair is queued.
	IsFinal bool
	// Epoch must not exceed that of any blob added.
	Epoch core.Epoch
}

// Relist applies change, or returns core.ErrPrecondition if the entry no longer lists change.Expected.
func (c *Client) Relist(ctx context.Context, change Relisting) error {
	return c.RelistAll(ctx, []Relisting{change})[0]
}

// RelistAll is Relist for each of changes, with one log write for each shard.
func (c *Client) RelistAll(ctx context.Context, changes []Relisting) []error {
	calls := make([]fsm.Call[relistRequest, codec.Empty], len(changes))
	for index, change := range changes {
		key := EncodeKey(change.Expected.Fingerprint)
		calls[index].Header = fsm.Header{Key: key, ID: core.NewID[core.CommandID](), Epoch: change.Epoch}
		calls[index].Request = relistRequest{
			ExpectedReplicas: change.Expected.Replicas, ExpectedEncoding: change.Expected.Encoding,
			Replicas: change.Content.Replicas, Encoding: change.Content.Encoding,
			StoredSize: change.StoredSize, IsFinal: change.IsFinal,
		}
	}
	relistCommand.CallBatch(ctx, c.router, calls)
	return fsm.ListErrors(calls)
}

// blobLister applies the commands that list and unlist blobs.
type blobLister struct {
	sums   *sumCaches
	claims *claimTable
}

// applyRelist implements safety rule 9: the blobs that the caller verified are all still listed, so no
// other command has queued their deletion.
func (l blobLister) applyRelist(tx *fsm.Transaction, key shard.Key, request *relistRequest) (codec.Empty, error) {
	entry, exists := getEntry(&tx.Reader, key)
	current := entry.ToContent(DecodeKey(key))
	expected := core.Content{Replicas: request.ExpectedReplicas, Encoding: request.ExpectedEncoding}
	if !exists || !current.HasSameBlobs(expected) {
		coverage.Mark("replica list changed under a repair")
		return codec.Empty{}, fmt.Errorf("%w: the blobs of %s have changed", core.ErrPrecondition, current.Fingerprint)
	}
	before := entry.ListLocations()
	entry.Replicas, entry.Encoding = request.Replicas, request.Encoding
	entry.StoredSize = cmp.Or(request.StoredSize, entry.StoredSize)
	after := entry.ListLocations()
	added := core.SubtractLocations(after, before)
	if len(omitRetiredNodes(&tx.Reader, added)) < len(added) {
		return codec.Empty{}, fmt.Errorf("%w: the removal of the node of a new blob has begun", core.ErrFenced)
	}
	l.relistBlobs(tx, key, before, after)
	setEntry(tx, key, &entry)
	updateDegradedRow(tx, key, current, entry.ToContent(current.Fingerprint))
	if !request.IsFinal {
		newest := slices.Concat(after, added)
		requestRepair(tx, key, newest[len(newest)-1].Blob)
	}
	return codec.Empty{}, nil
}

// relistBlobs updates nodeTable and queues the deletion of the blobs that are no longer listed.
func (l blobLister) relistBlobs(tx *fsm.Transaction, key shard.Key, before, after []core.Location) {
	makeRow := func(location core.Location) fsm.Row {
		return fsm.Row{Table: nodeTable, Partition: uint64(location.Node), Key: key, ID: location.Blob}
	}
	for _, location := range core.SubtractLocations(before, after) {
		tx.Delete(makeRow(location))
		l.sums.recordChange(tx, key, location, -1)
		Deletions.Enqueue(tx, key, location.Blob, &location.Node)
	}
	for _, location := range core.SubtractLocations(after, before) {
		tx.Set(makeRow(location), &codec.Empty{})
		l.sums.recordChange(tx, key, location, 1)
	}
}
