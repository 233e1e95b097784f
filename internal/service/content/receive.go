package content

import (
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// maxCopyDelay bounds the pacing of one block of a copy, whose session would end after progressTimeout.
const maxCopyDelay = 4 * time.Second

// receiver writes new blobs to the local disk, for this node's sessions and for those of its peers.
type receiver struct {
	*host
	downloader *downloader
}

func (r *receiver) executeOperation(
	ctx context.Context, writer *blob.Writer, op *operation, reportProgress func() error,
) (core.Epoch, error) {
	switch command := &op.command; command.Kind {
	case commandPing:
		return 0, nil
	case commandAppend:
		if command.IsNew {
			writer.BypassPageCache()
		}
		block := blob.StoredBlock{Data: op.block.data, RawSize: int(command.Size), IsFinal: command.IsFinal}
		return 0, writer.AppendStoredBlock(block, command.Checkpoint)
	case commandSeal, commandSealFragment:
		if err := writer.FlushBlocks(reportProgress); err != nil {
			return 0, err
		}
		if command.Kind == commandSealFragment {
			writer.SetFragmentSaving(command.SavedBytes)
			return r.vetoSeal(writer.SealFragment(command.Key, command.Digest, command.Size))
		}
		return r.vetoSeal(writer.Seal(command.Key, command.Size))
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
	_, _ = r.pacers.repairs.scheduleBatch(ctx, r.describeCopy(content, size)) // after a timeout, the copy continues
}

// pullBlocks calls consume with each verified block of source, in order and final. It bypasses the cache.
func (r *receiver) pullBlocks(
	ctx context.Context, source pullSource, consume func(block blob.StoredBlock, end blob.Checkpoint) error,
) error {
	layout := r.store.GetLayout(source.Content.Fingerprint, source.Content.Size)
	output := newBuffer(layout.GetDataSize(0))
	defer output.release()
	return r.pullEncodedBlocks(ctx, source, func(index int64, encoded []byte) error {
		block, end := layout.SplitBlock(index, encoded)
		if !block.IsFinal {
			block = blob.CompressBlock(block.Data, output.data)
		}
		return consume(block, end)
	})
}

func (r *receiver) pullEncodedBlocks(
	ctx context.Context, source pullSource, consume func(index int64, encoded []byte) error,
) error {
	ctx, cancel := r.group.BindContext(ctx)
	defer cancel()
	fetcher := r.downloader.newFetcher(source.Content, nil, source.IsPaced)
	layout := fetcher.layout
	blocks, err := r.downloader.openBlockIterator(ctx, fetcher, formEncoded, 0, layout.CountBlocks())
	if err != nil {
		return err
	}
	defer blocks.close()
	if source.IsPaced {
		blocks.maxDepth = pacedReadaheadDepth
	}
	for index := range layout.CountBlocks() {
		encoded, err := blocks.readBlock()
		if err != nil {
			return err
		}
		if err := consume(index, encoded); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) createWriter(request *uploadRequest) (*blob.Writer, error) {
	writer, err := r.store.CreateWriter(request.ExpectedSize)
	switch {
	case err != nil:
	case request.IsSmallContent:
		writer.KeepResident()
	case request.IsFragment:
		writer.RedirectToDisk(disk.Background)
	}
	return writer, err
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
		return r.executeOperation(local.ctx, writer, op, reportProgress)
	})
}
