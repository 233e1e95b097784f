package upload

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// The destination of a large body is either a codedStream or the sessions of its replicas. The scheme depends on the size
// after compression, so a body that may be coded gets its destination only after a sample of its blocks is compressed.

// sampleBlockCount covers all sizes at which hard disks get the narrowest code.
const sampleBlockCount = 8

// RequireReplicas makes the next seals create replicas, for an entry that cannot take another encoding.
func (u *Upload) RequireReplicas() { u.requiresReplicas = true }

// estimateSize returns the size of the body, or a lower bound if that is unknown.
func (u *Upload) estimateSize() int64 { return max(u.declaredSize, u.size) }

// chooseCode returns the code of a body with size bytes, and storedSize after compression, if it is coded in its upload.
func (u *Upload) chooseCode(size, storedSize int64) (_ core.Scheme, isCoded bool) {
	uploader := u.uploader
	if u.requiresReplicas || uploader.defersCoding || !uploader.Endpoint.Versions().IsActive(core.Version5) {
		return core.Scheme{}, false
	}
	topology := uploader.topologies.GetTopology()
	if size < topology.GetMinCodedUploadSize() && u.codingCost == 0 && !uploader.hasBacklog() {
		return core.Scheme{}, false
	}
	scheme := topology.ChooseScheme(redundancy.Class{StoredSize: redundancy.RoundSize(storedSize)})
	return scheme, scheme.IsCoded()
}

// mayBeCoded reports whether a body that has not been read yet may get a code.
func (u *Upload) mayBeCoded() bool {
	size := u.declaredSize
	if size == core.UnknownSize {
		size = u.uploader.topologies.GetTopology().GetMinCodedUploadSize()
	}
	_, isCoded := u.chooseCode(size, size)
	return isCoded
}

// startSampling reports whether the body is coded as it arrives, or else from a spool. That keeps a duplicate off the
// network, and needs no memory for stripes while the client sends.
func (u *Upload) startSampling(ctx context.Context) bool {
	if (u.isNew || u.isDirect) && u.reserveCodingMemory(ctx) {
		return true
	}
	// A fragment is never compressed later, so a code would cost a long duplicate all of its compression.
	u.openSpool()
	return u.spool != nil
}

// reserveCodingMemory reports whether the upload holds the memory for a code. It waits only once the whole body has
// arrived, so that a slow client holds none that other requests need.
func (u *Upload) reserveCodingMemory(ctx context.Context) bool {
	if u.codingCost > 0 {
		return true
	}
	size := u.estimateSize()
	scheme, isCoded := u.chooseCode(size, size)
	if !isCoded {
		return false
	}
	cost := u.uploader.estimateCodingCost(scheme, size)
	if u.codingMemory.TryGrow(cost) || u.isComplete && u.codingMemory.Grow(ctx, cost) == nil {
		u.codingCost = cost
	}
	return u.codingCost > 0
}

// estimateCodingCost counts the queued blocks, the stripe that is filled, the one that is sent, and the streams.
func (u *Uploader) estimateCodingCost(scheme core.Scheme, size int64) int64 {
	blockSize := int64(u.Store.BlockSize())
	blockCount, blobCount := (size+blockSize-1)/blockSize, int64(scheme.CountBlobs())
	cellCost := buffer.GetCost(int(min(blockSize, size/int64(scheme.DataCount)+1)))
	heldCount := min(blockCount, sampleBlockCount+pipelineBlockCount-sessionQueueLength) + min(blockCount, blobCount)
	return heldCount*buffer.GetCost(int(blockSize)) + blobCount*(cellCost+blobrpc.StreamCost)
}

// shrinkCodingMemory keeps at most byteCount bytes.
func (u *Upload) shrinkCodingMemory(byteCount int64) {
	u.codingMemory.Shrink(max(u.codingCost-byteCount, 0))
	u.codingCost = min(u.codingCost, byteCount)
}

// sendBlock passes block to the destination or to the sample, and releases it.
func (u *Upload) sendBlock(ctx context.Context, block *buffer.Buffer, end blob.Checkpoint) error {
	u.uploader.Pacers.BulkRate.WaitForBytes(ctx, len(block.Data))
	u.writeTee(block.Data)
	if u.isSampling && !u.reserveCodingMemory(ctx) {
		if err := u.openDestination(ctx); err != nil {
			return err
		}
	}
	op := u.prepareAppend(block, end)
	if !u.isSampling {
		return u.queueAppend(ctx, op)
	}
	if u.sample = append(u.sample, op); len(u.sample) < sampleBlockCount {
		return nil
	}
	return u.openDestination(ctx)
}

func (u *Upload) queueAppend(ctx context.Context, op operation) error {
	if u.coded != nil {
		return u.coded.queueBlock(ctx, op)
	}
	return u.queueOnReplicas(ctx, op)
}

// openDestination ends the sampling, and sends the sample.
func (u *Upload) openDestination(ctx context.Context) error {
	sample := u.sample
	u.sample, u.isSampling = nil, false
	if len(sample) > 0 {
		u.coded = u.openCodedStream(ctx, sample)
	}
	if u.coded == nil {
		u.shrinkCodingMemory(pipelineBlockCount * buffer.GetCost(u.uploader.Store.BlockSize()))
		if err := u.openReplicas(ctx); err != nil {
			return err
		}
	}
	for _, op := range sample {
		if err := u.queueAppend(ctx, op); err != nil {
			return err
		}
	}
	return nil
}

// openCodedStream returns nil if the body needs no code, or if too few hosts accept its fragments.
func (u *Upload) openCodedStream(ctx context.Context, sample []operation) *codedStream {
	var rawSize, storedSize float64
	for _, op := range sample {
		<-op.compressed
		rawSize, storedSize = rawSize+float64(op.command.Size), storedSize+float64(len(op.block.Data))
	}
	size := core.BlobSize{StoredBytes: int64(float64(u.estimateSize()) * (storedSize / rawSize))}
	scheme, isCoded := u.chooseCode(u.estimateSize(), size.StoredBytes)
	if !isCoded {
		return nil
	}
	request := uploadRequest{ExpectedSize: size.Divide(scheme).StoredBytes + 1, IsFragment: true, IsFromClient: true}
	request.IsSmallContent = u.memory != nil
	if u.declaredSize == core.UnknownSize {
		size.StoredBytes = max(size.StoredBytes, u.uploader.Placer.GetStreamSize())
	}
	sessions := u.uploader.openFragmentSessions(ctx, scheme, size, request)
	if sessions == nil {
		return nil
	}
	return u.uploader.startCodedStream(scheme, sessions, u.hasher)
}

func (u *Upload) openReplicas(ctx context.Context) (err error) {
	placer, size := u.uploader.Placer, core.BlobSize{StoredBytes: u.estimateSize()}
	selectNode := placer.NewUploadSelector(size)
	if u.declaredSize == core.UnknownSize {
		size.StoredBytes = max(size.StoredBytes, int64(u.uploader.Store.BlockSize()))
		selectNode = placer.NewStreamSelector(size.StoredBytes)
	}
	sessionCount := redundancy.MinReplicaCount // A probable duplicate gets its third replica only after its seal.
	if u.isNew || u.isDirect {
		sessionCount = placer.CountInitialReplicas(size)
	}
	u.sessions, err = u.uploader.openSessions(ctx, redundancy.MinReplicaCount, sessionCount, size.StoredBytes, selectNode)
	if err != nil {
		return fmt.Errorf("start upload: %w", err)
	}
	return nil
}
