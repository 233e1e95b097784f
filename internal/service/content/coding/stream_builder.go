package coding

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

// streamBuilder is the part of an encoding that depends on its core.StreamFormat. It hashes the content once, and
// returns core.ErrCorrupt unless the cells decode to the fingerprint.
type streamBuilder interface {
	getLayout() blob.Layout
	// acceptBlock takes the next block of the source, and returns the bytes that follow it in the stream.
	acceptBlock(block blob.StoredBlock, proof []byte) (suffix []byte, err error)
	// verifyBlock is erasure.Sink.VerifyBlock.
	verifyBlock(index int64, data []byte) error
	finishStream(*erasure.Encoder) (erasure.Layout, error)
}

func newStreamBuilder(layout blob.Layout, format core.StreamFormat) streamBuilder {
	if format == core.StreamFormat1 {
		return &format1Builder{verifier: blob.ContentVerifier{Layout: layout}}
	}
	return &format2Builder{layout: layout, hasher: blob.NewContentHasher(int(layout.BlockSize))}
}

// format1Builder hashes the blocks in the cells.
type format1Builder struct{ verifier blob.ContentVerifier }

func (b *format1Builder) getLayout() blob.Layout { return b.verifier.Layout }

func (*format1Builder) acceptBlock(_ blob.StoredBlock, proof []byte) ([]byte, error) {
	return proof, nil
}

func (b *format1Builder) verifyBlock(index int64, data []byte) error {
	return b.verifier.VerifyBlock(index, data)
}

func (*format1Builder) finishStream(encoder *erasure.Encoder) (erasure.Layout, error) {
	return encoder.Finish(nil)
}

// format2Builder hashes the blocks of the source, and compares their checksums with those in the cells.
type format2Builder struct {
	layout blob.Layout
	hasher *blob.ContentHasher
}

func (b *format2Builder) getLayout() blob.Layout { return b.layout }

func (b *format2Builder) acceptBlock(block blob.StoredBlock, _ []byte) ([]byte, error) {
	return nil, b.hasher.HashStoredBlock(block)
}

func (b *format2Builder) verifyBlock(index int64, data []byte) error {
	return b.hasher.VerifyStoredBlock(index, data)
}

func (b *format2Builder) finishStream(encoder *erasure.Encoder) (erasure.Layout, error) {
	if actual := b.hasher.GetFingerprint(); actual != b.layout.Fingerprint {
		return erasure.Layout{}, fmt.Errorf("%w: the source of content %s has the SHA-256 %s",
			core.ErrCorrupt, b.layout.Fingerprint, actual)
	}
	return encoder.Finish(b.hasher.AppendDescriptor)
}
