package upload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// pipelineBlockCount is the number of blocks that a pipeline holds beside the one being read: one
// before the hash, one in it, the sessions' queues, and one being written. The queued blocks are
// compressed in parallel.
const pipelineBlockCount = sessionQueueLength + 3

// MaxUnsentBlockCount is the number of blocks that a pipeline holds before their compression.
const MaxUnsentBlockCount = 3

// streamBody sends the body to its destination: one block at a time, until there is memory for a
// pipeline. first is a block that was already read, or nil.
func (u *Upload) streamBody(ctx context.Context, source *bodyReader, first *buffer.Buffer) (err error) {
	u.hasher = blob.NewContentHasher(source.blockSize)
	consume := func(block *buffer.Buffer) error { return u.hashAndStoreBlock(ctx, block) }
	if first != nil {
		err = consume(first)
	}
	pipelineCost := pipelineBlockCount * buffer.GetCost(source.blockSize)
	if source.declaredSize != core.UnknownSize {
		pipelineCost = min(pipelineCost, source.declaredSize)
	}
	for err == nil && !source.isAtEnd {
		if u.hasPipeline = u.codingCost > 0 || u.reservation.TryGrow(pipelineCost); u.hasPipeline {
			err = u.runPipeline(ctx, source)
		} else {
			u.waitForAppends(ctx)
			err = u.forwardBlock(ctx, source, consume)
		}
	}
	u.fingerprint, u.declaredSize, u.isComplete = u.hasher.GetFingerprint(), u.size, true
	return err
}

// runPipeline sends the rest of the body: this goroutine reads, a second hashes, and each session writes.
func (u *Upload) runPipeline(ctx context.Context, source *bodyReader) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	blocks, hashed := make(chan *buffer.Buffer, 1), make(chan struct{})
	go func() {
		defer close(hashed)
		for block := range blocks {
			if ctx.Err() != nil {
				block.Release()
			} else if err := u.hashAndStoreBlock(ctx, block); err != nil {
				cancel(err)
			}
		}
	}()
	// net/http cancels ctx before a failed read of a body returns, so readErr may not be its cause.
	var readErr error
	for readErr == nil && !source.isAtEnd && ctx.Err() == nil {
		readErr = u.forwardBlock(ctx, source, func(block *buffer.Buffer) error {
			blocks <- block
			return nil
		})
	}
	if readErr != nil {
		cancel(readErr)
	}
	close(blocks)
	<-hashed
	return cmp.Or(readErr, context.Cause(ctx))
}

// forwardBlock reads the next block of source and, unless it is empty, hands it to consume.
func (u *Upload) forwardBlock(ctx context.Context, source *bodyReader, consume func(*buffer.Buffer) error) error {
	u.uploader.Pacers.Bulk.WaitForPermit(ctx)
	block, err := source.readBlock()
	if err != nil || len(block.Data) == 0 {
		block.Release()
		return err
	}
	return consume(block)
}

// hashAndStoreBlock hashes block, passes it to the destination or to the spool, and releases it.
func (u *Upload) hashAndStoreBlock(ctx context.Context, block *buffer.Buffer) error {
	hashBlock := func() blob.Checkpoint {
		end := u.hasher.HashBlock(block.Data)
		if u.size += int64(len(block.Data)); u.prefixHash.IsZero() {
			u.prefixHash = u.hasher.GetFingerprint()
		}
		return end
	}
	if !u.hasSpooled && u.mayWasteCompression(block) {
		u.openSpool()
	}
	if u.spool != nil {
		return u.spoolBlock(ctx, block, hashBlock)
	}
	return u.sendBlock(ctx, block, hashBlock())
}

// mayWasteCompression reports whether block is slow to compress and may belong to a duplicate.
func (u *Upload) mayWasteCompression(block *buffer.Buffer) bool {
	return !u.isNew && hasCompressibleSample(block.Data)
}

// prepareAppend starts the compression of block, unless that could delay a duplicate. The store then
// compresses a replica's block after the seal. The result has the caller's reference to block.
func (u *Upload) prepareAppend(block *buffer.Buffer, end blob.Checkpoint) operation {
	op := operation{command: uploadCommand{Kind: commandAppend, Checkpoint: end, Size: int64(len(block.Data))}}
	op.block, op.command.IsNew = block, u.isNew || u.isDirect
	compressor, index := u.uploader.compressor, u.appendCount
	if u.isSampling || u.coded != nil || !compressor.isDeferred && (compressor.hasSpareCore() || !u.mayWasteCompression(block)) {
		var frames *buffer.Buffer
		if u.takeFrames != nil {
			frames = u.takeFrames(index * int64(u.uploader.Store.BlockSize()))
		}
		op.command.IsFinal, op.compressed = true, compressor.startCompression(block, frames, u.hasher, index)
	}
	u.appendCount++
	return op
}

// queueOnReplicas queues op on every session and releases its block. It drops the sessions that have failed or
// stalled, which Seal replaces, and returns an error if none remains.
func (u *Upload) queueOnReplicas(ctx context.Context, op operation) error {
	block := op.block
	defer block.Release()
	for index := 0; index < len(u.sessions); {
		target := u.sessions[index]
		op.block, op.result = block.Retain(), make(chan core.Epoch, 1)
		select {
		case target.queue <- op:
			target.lastAppend = op.result
			index++
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(hedge.StallDelay):
			u.cancelIfOvertaken(target, func(other *session) bool { return len(other.queue) == 0 })
		case <-target.ctx.Done():
			err := fmt.Errorf("upload to node %s: %w", target.node, target.getError())
			u.uploader.Peers.RecordFailure(target.node, err)
			if u.sessions = slices.Delete(u.sessions, index, index+1); len(u.sessions) == 0 {
				return err
			}
			u.uploader.Logger.Warn("upload continues without a host", "error", err)
		}
	}
	return nil
}

// waitForAppends returns once no session holds a block, or when ctx ends.
func (u *Upload) waitForAppends(ctx context.Context) {
	for _, target := range u.sessions {
		for target.lastAppend != nil {
			select {
			case <-target.lastAppend:
				target.lastAppend = nil
			case <-target.ctx.Done():
				target.lastAppend = nil
			case <-time.After(hedge.StallDelay):
				u.cancelIfOvertaken(target, (*session).hasAppended)
			case <-ctx.Done():
				return
			}
		}
	}
}

// cancelIfOvertaken ends a slow session if a live one is idle. If every host is behind, the cause is
// load, which a replacement would increase.
func (u *Upload) cancelIfOvertaken(slow *session, isIdle func(*session) bool) {
	for _, other := range u.sessions {
		if other != slow && other.ctx.Err() == nil && isIdle(other) {
			slow.cancel(errSessionStalled)
		}
	}
}
