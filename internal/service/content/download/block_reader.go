package download

import (
	"context"
	"errors"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// BlockReader yields the verified blocks of a whole content in their stored form.
type BlockReader interface {
	io.ReadCloser
	// ReadBlock returns the next block, which is valid until the next call, and the checkpoint at its start. It returns
	// an empty block after the last.
	ReadBlock() (block blob.StoredBlock, start blob.Checkpoint, err error)
}

type blockReader struct {
	layout    blob.Layout
	blocks    *blockIterator
	nextIndex int64
	// first is the encoded first block, which OpenBlocks has read.
	first   []byte
	lastEnd blob.Checkpoint
}

// OpenBlocks is Open for the whole content, which must not be empty. The result is a BlockReader.
func (d *Downloader) OpenBlocks(
	ctx context.Context, content core.Content, refresh func(context.Context) (core.Content, error),
) (io.ReadCloser, error) {
	source := d.newReadSource(content, refresh)
	r := &blockReader{layout: source.layout}
	var err error
	if r.blocks, err = d.openBlockIterator(ctx, source, formEncoded, 0, r.layout.CountBlocks()); err != nil {
		return nil, err
	}
	if r.first, err = r.blocks.readBlock(); err != nil {
		r.blocks.close()
		return nil, err
	}
	return r, nil
}

func (r *blockReader) ReadBlock() (block blob.StoredBlock, start blob.Checkpoint, err error) {
	if r.nextIndex == r.layout.CountBlocks() {
		return block, start, nil
	}
	encoded := r.first
	if r.nextIndex > 0 {
		if encoded, err = r.blocks.readBlock(); err != nil {
			return block, start, err
		}
	}
	start = r.lastEnd
	block, r.lastEnd = r.layout.SplitBlock(r.nextIndex, encoded)
	r.nextIndex++
	return block, start, nil
}

func (*blockReader) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (r *blockReader) Close() error {
	if r.blocks != nil {
		r.blocks.close()
	}
	r.blocks = nil
	return nil
}
