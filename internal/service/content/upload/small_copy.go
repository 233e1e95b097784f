package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// maxConcurrentCopies bounds the packs of one ReplicateSmall that are in progress.
const maxConcurrentCopies = 8

// maxPacedRepairsPerBlock makes each replacement in a pack count as at least 4 KiB, for its rows in the index and the catalogs.
const maxPacedRepairsPerBlock = 256

var copyMethod = rpc.NewMethod[copyRequest, putResponse]("content.Copy")

// SmallCopy asks for a further replica of small content.
type SmallCopy struct {
	Content core.Content
	// Keep and Excluded are those of Replicate.
	Keep     []core.Location
	Excluded []core.NodeID
	// Added is the new, pending blob, and Epoch its epoch. Both stay zero after a failure.
	Added core.Location
	Epoch core.Epoch
}

// ReplicateSmall is ReplicateInBackground for many contents. Those with the same target share
// a call and an fsync. It tries only one target, so the caller must handle the failures singly.
func (u *Uploader) ReplicateSmall(ctx context.Context, copies []*SmallCopy) {
	copiesByTarget := map[core.NodeID][]*SmallCopy{}
	for _, current := range copies {
		size := core.BlobSize{StoredBytes: current.Content.Size, IsSmall: true}
		selectNode := u.Placer.NewWriteSelector(size, nil, current.Keep, current.Excluded...)
		if target, ok := selectNode(nil); ok {
			copiesByTarget[target] = append(copiesByTarget[target], current)
		}
	}
	type pack struct {
		target core.NodeID
		copies []*SmallCopy
	}
	var packs []pack
	getSize := func(current *SmallCopy) int64 { return current.Content.Size }
	for target, targeted := range copiesByTarget {
		for part := range batching.SplitBySize(targeted, int64(u.Store.BlockSize()), getSize) {
			packs = append(packs, pack{target, part})
		}
	}
	batching.ProcessAll(packs, maxConcurrentCopies, func(current pack) {
		u.copyPack(ctx, current.target, current.copies)
	})
}

func (u *Uploader) copyPack(ctx context.Context, target core.NodeID, copies []*SmallCopy) {
	contents := batching.Map(copies, func(current *SmallCopy) core.Content { return current.Content })
	pacer, transfer := u.Pacers.SmallCopies, pacing.Batch{Count: 1}
	for _, current := range copies {
		described := u.receiver.describeCopy(current.Content, int(current.Content.Size))
		if len(core.SubtractLocations(current.Content.Replicas, current.Keep)) > 0 {
			pacer, described.Size = u.Pacers.SmallRepairs, max(described.Size, u.Store.BlockSize()/maxPacedRepairsPerBlock)
		}
		transfer.Size += described.Size
		transfer.Nodes, transfer.IsCritical = append(transfer.Nodes, described.Nodes...), transfer.IsCritical || described.IsCritical
	}
	slices.Sort(transfer.Nodes)
	transfer.Nodes = slices.Compact(transfer.Nodes)
	if _, err := pacer.ScheduleBatch(ctx, transfer); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	blobs, err := u.requestCopies(ctx, target, &copyRequest{Contents: contents, IsPaced: true})
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		u.Peers.RecordFailure(target, err)
	}
	for position, sealed := range blobs {
		copies[position].Added, copies[position].Epoch = sealed.location, sealed.epoch
	}
}

// requestCopies has node pull and store all contents of request.
func (u *Uploader) requestCopies(ctx context.Context, node core.NodeID, request *copyRequest) ([]sealedBlob, error) {
	request.ExpectedHost = u.Placer.GetRegisteredHost(node)
	response, err := copyMethod.Call(ctx, u.Endpoint, node, request)
	if err != nil {
		return nil, blobrpc.ClassifyWriteError(err)
	}
	return u.listBlobs(response, node, request.ExpectedHost, len(request.Contents))
}

// serveCopy pulls the contents with one call for each source, and any that this misses singly, with failover.
func (r *receiver) serveCopy(ctx context.Context, request *copyRequest) (*putResponse, error) {
	if err := r.checkName(request.ExpectedHost); err != nil {
		return nil, err
	}
	blobs := make([]smallBlob, len(request.Contents))
	for position, content := range request.Contents {
		if !r.IsSmall(content.Size) {
			return nil, fmt.Errorf("%w: content of %d bytes exceeds SmallLimit %d",
				core.ErrInvalid, content.Size, r.Store.SmallLimit())
		}
		blobs[position] = smallBlob{Fingerprint: content.Fingerprint, RawSize: int(content.Size)}
	}
	if len(blobs) > 1 { // a lone content gains nothing, and may be urgent
		for position, block := range r.downloader.PullSmall(ctx, request.Contents) {
			if blobs[position].Data = block.Frames; block.Frames == nil && block.Data != nil {
				blobs[position].Data = blob.CompressBlock(block.Data, nil).Data
			}
		}
	}
	for position, content := range request.Contents {
		if blobs[position].Data != nil {
			continue
		}
		source := pullSource{Content: content, IsPaced: request.IsPaced}
		err := r.pullBlocks(ctx, source, func(block blob.StoredBlock, _ blob.Checkpoint) error {
			blobs[position].Data = slices.Clone(block.Data)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return r.storeBlobs(blobs)
}
