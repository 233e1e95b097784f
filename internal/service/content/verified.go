package content

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// verifiedBlock is a block that matches its content's hash.
type verifiedBlock struct {
	encoded *buffer
	// decoded holds the content bytes of a compressed block. Those of a raw block start encoded.
	decoded *buffer
}

// decodeBlock verifies encoded block index, and takes over the caller's reference to it.
func (d *downloader) decodeBlock(layout blob.Layout, index int64, encoded *buffer) (*verifiedBlock, error) {
	block := &verifiedBlock{encoded: encoded}
	var output []byte
	if layout.IsCompressed(index, encoded.data) {
		d.decodeSlots <- struct{}{}
		defer func() { <-d.decodeSlots }()
		block.decoded = newBuffer(layout.GetDataSize(index))
		output = block.decoded.data
	}
	if _, err := layout.DecodeBlock(index, encoded.data, output); err != nil {
		block.release()
		return nil, err
	}
	return block, nil
}

func (b *verifiedBlock) release() {
	b.encoded.release()
	b.decoded.release()
}

// keepForm returns the encoded block, or else a buffer that starts with the content bytes. It releases
// the other form, so that a read holds one buffer for each block.
func (b *verifiedBlock) keepForm(isEncoded bool) *buffer {
	if isEncoded || b.decoded == nil {
		b.decoded.release()
		return b.encoded
	}
	b.encoded.release()
	return b.decoded
}

// clone returns a copy that is not pooled, and so can be shared without references.
func (b *verifiedBlock) clone() *verifiedBlock {
	cloned := &verifiedBlock{encoded: &buffer{data: slices.Clone(b.encoded.data)}}
	if b.decoded != nil {
		cloned.decoded = &buffer{data: slices.Clone(b.decoded.data)}
	}
	return cloned
}

func (b *verifiedBlock) countBytes() int {
	if b.decoded == nil {
		return len(b.encoded.data)
	}
	return len(b.encoded.data) + len(b.decoded.data)
}
