package upload

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/download"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// maxCopyDelay bounds the pacing of one block of a copy, whose session would end after blobrpc.ProgressTimeout.
const maxCopyDelay = 4 * time.Second

// receiver writes new blobs to the local disk, for this node's sessions and for those of its peers.
type receiver struct {
	*blobrpc.Host
	downloader *download.Downloader
	memory     peerMemory
	// clientUploads has the channels of trackUpload as its keys.
	clientUploads sync.Map
}

// newReceiver returns a receiver and registers its handlers.
func newReceiver(local *blobrpc.Host, downloads *download.Downloader) *receiver {
	r := &receiver{Host: local, downloader: downloads, memory: peerMemory{admission.New(peerLimits)}}
	putMethod.Handle(r.Endpoint, core.GuardHandler(r.Group, r.servePut))
	copyMethod.Handle(r.Endpoint, core.GuardHandler(r.Group, r.serveCopy))
	blobrpc.HandleStream(local, uploadMethod, r.serveUpload)
	return r
}

func (r *receiver) executeOperation(
	ctx context.Context, writer *sessionWriter, op *operation, reportProgress func() error,
) (core.Epoch, error) {
	switch command := &op.command; command.Kind {
	case commandPing:
		return 0, nil
	case commandAppend:
		if command.IsNew {
			writer.BypassPageCache()
		}
		block := blob.StoredBlock{Data: op.block.Data, RawSize: int(command.Size), IsFinal: command.IsFinal}
		return 0, writer.AppendStoredBlock(block, command.Checkpoint)
	case commandSeal, commandSealFragment:
		if err := writer.FlushBlocks(reportProgress); err != nil {
			return 0, err
		}
		return r.vetoSeal(writer.sealAndPin(command))
	case commandVerifyFragment:
		return 0, r.verifyFragment(ctx, command.Key, command.Digest, reportProgress)
	case commandPull:
		writer.BypassPageCache() // a copy is never a duplicate, and should not evict what clients read
		if command.Source.IsPaced {
			writer.RedirectToDisk(disk.Background)
		}
		return 0, r.pullBlocks(ctx, command.Source, func(block blob.StoredBlock, end blob.Checkpoint) error {
			if command.Source.IsPaced {
				r.paceCopy(ctx, command.Source.Content, len(block.Data))
			}
			if err := writer.AppendStoredBlock(block, end); err != nil {
				return err
			}
			return reportProgress()
		})
	default:
		return 0, fmt.Errorf("%w: unknown upload command %d", core.ErrInvalid, command.Kind)
	}
}

func (r *receiver) paceCopy(ctx context.Context, content core.Content, size int) {
	ctx, cancel := context.WithTimeout(ctx, maxCopyDelay)
	defer cancel()
	_, _ = r.Pacers.Repairs.ScheduleBatch(ctx, r.describeCopy(content, size)) // after a timeout, the copy continues
}

// pullBlocks calls consume with each verified block of source, in order and final. It bypasses the cache.
func (r *receiver) pullBlocks(
	ctx context.Context, source pullSource, consume func(block blob.StoredBlock, end blob.Checkpoint) error,
) error {
	layout := r.Store.GetLayout(source.Content.Fingerprint, source.Content.Size)
	output := buffer.New(layout.GetDataSize(0))
	defer output.Release()
	return r.downloader.PullEncodedBlocks(ctx, source.Content, source.IsPaced, func(index int64, encoded []byte) error {
		block, end := layout.SplitBlock(index, encoded)
		if !block.IsFinal {
			block = blob.CompressBlock(block.Data, output.Data)
		}
		return consume(block, end)
	})
}

func (r *receiver) runLocalSession(local *session, request *uploadRequest) error {
	if err := r.checkName(request.ExpectedHost); err != nil {
		return err
	}
	writer, err := r.createWriter(request)
	if err != nil {
		return err
	}
	defer r.closeUnsealed(writer)
	return local.runOperations(func(op *operation, reportProgress func() error) (core.Epoch, error) {
		if op.command.Kind != commandAppend {
			if err := r.Placer.CheckBootID(r.Self, r.BootID); err != nil {
				return 0, err
			}
		}
		return r.executeOperation(local.ctx, writer, op, reportProgress)
	})
}

// checkName refuses a write whose sender has placed it by an outdated membership. If this node's disk
// has moved, the other replica may be on the same machine.
func (r *receiver) checkName(expected string) error {
	if expected != r.Name {
		return fmt.Errorf("%w: node %s runs on host %q, expected %q", core.ErrUnavailable, r.Self, r.Name, expected)
	}
	return nil
}

// vetoSeal passes on the result of a seal, unless the removal of this node has begun. The check follows
// the seal, so a blob that passes has an epoch from before the node knew, which the removal waits for.
func (r *receiver) vetoSeal(epoch core.Epoch, err error) (core.Epoch, error) {
	member, _ := r.Members.GetMember(r.Self)
	if err == nil && (member.Role == core.Retiring || member.Role == core.Removed) {
		return 0, fmt.Errorf("%w: node %s is being removed", core.ErrUnavailable, r.Self)
	}
	return epoch, err
}

func (r *receiver) closeUnsealed(upload io.Closer) {
	if err := upload.Close(); err != nil {
		r.Logger.Warn("unsealed upload was not removed", "error", err)
	}
}

// describeCopy returns the transfer of size bytes of content to a new replica.
func (r *receiver) describeCopy(content core.Content, size int) pacing.Batch {
	nodes := slices.DeleteFunc(core.ListNodes(content.Replicas), func(node core.NodeID) bool {
		return r.Placer.GetMember(node).Liveness != core.Alive
	})
	return pacing.Batch{Count: 1, Size: size, Nodes: nodes, IsCritical: len(nodes) < redundancy.MinReplicaCount}
}
