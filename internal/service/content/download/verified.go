package download

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// verifiedBlock is a block that matches its content's hash.
type verifiedBlock struct {
	encoded *buffer.Buffer
	// decoded holds the content bytes of a compressed block. Those of a raw block start encoded.
	decoded *buffer.Buffer
}

// decodeBlock verifies encoded block index, and takes over the caller's reference to it.
func (d *Downloader) decodeBlock(layout blob.Layout, index int64, encoded *buffer.Buffer) (*verifiedBlock, error) {
	block := &verifiedBlock{encoded: encoded}
	var output []byte
	if layout.IsCompressed(index, encoded.Data) {
		d.decodeSlots <- struct{}{}
		defer func() { <-d.decodeSlots }()
		block.decoded = buffer.New(layout.GetDataSize(index))
		output = block.decoded.Data
	}
	if _, err := layout.DecodeBlock(index, encoded.Data, output); err != nil {
		block.release()
		return nil, err
	}
	return block, nil
}

func (b *verifiedBlock) release() {
	b.encoded.Release()
	b.decoded.Release()
}

// keepForm returns the encoded block, or else a buffer that starts with the content bytes. It releases
// the other form, so that a read holds one buffer for each block.
func (b *verifiedBlock) keepForm(isEncoded bool) *buffer.Buffer {
	if isEncoded || b.decoded == nil {
		b.decoded.Release()
		return b.encoded
	}
	b.encoded.Release()
	return b.decoded
}

// retain adds a reference, and returns b, which may be nil.
func (b *verifiedBlock) retain() *verifiedBlock {
	if b != nil {
		if b.encoded.Retain(); b.decoded != nil {
			b.decoded.Retain()
		}
	}
	return b
}

// retainCompact is retain for the cache. It copies a form that is small, or leaves much of its buffer unused.
func (b *verifiedBlock) retainCompact() *verifiedBlock {
	retainForm := func(form *buffer.Buffer) *buffer.Buffer {
		switch {
		case form == nil:
			return nil
		case len(form.Data) < max(buffer.MinAlignedSize, cap(form.Data)*15/16):
			return &buffer.Buffer{Data: slices.Clone(form.Data)}
		}
		return form.Retain()
	}
	return &verifiedBlock{encoded: retainForm(b.encoded), decoded: retainForm(b.decoded)}
}

func (b *verifiedBlock) countBytes() int {
	if b.decoded == nil {
		return len(b.encoded.Data)
	}
	return len(b.encoded.Data) + len(b.decoded.Data)
}
