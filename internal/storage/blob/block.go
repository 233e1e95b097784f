package blob

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

// StoredBlock is a block in the form that a blob holds. It may differ between replicas.
type StoredBlock struct {
	// Data consists of zstd frames if it is shorter than RawSize, and otherwise the content bytes.
	Data    []byte
	RawSize int
	// IsFinal means that compression was attempted, so that the store need not attempt it again.
	IsFinal bool
}

// NewRawBlock returns a block whose compression was not attempted.
func NewRawBlock(data []byte) StoredBlock { return StoredBlock{Data: data, RawSize: len(data)} }

// CompressBlock returns the final form of data. A frame is in destination if its capacity suffices.
func CompressBlock(data, destination []byte) StoredBlock {
	block := StoredBlock{Data: data, RawSize: len(data), IsFinal: true}
	if frame := compression.CompressBlock(data, destination); frame != nil {
		block.Data = frame
	}
	return block
}

// IsCompressed reports whether Data is a zstd frame.
func (b StoredBlock) IsCompressed() bool { return len(b.Data) < b.RawSize }

// checkSize returns core.ErrInvalid unless b has 1 to maxRawSize content bytes.
func (b StoredBlock) checkSize(maxRawSize int) error {
	if len(b.Data) == 0 || len(b.Data) > b.RawSize || b.RawSize > maxRawSize {
		return fmt.Errorf("%w: block stores %d bytes for %d content bytes, expected 1 to %d",
			core.ErrInvalid, len(b.Data), b.RawSize, maxRawSize)
	}
	return nil
}

// SplitBlock returns the stored part of a verified encoded block, and its end checkpoint, which is zero
// for the last block. A raw block is not final, because its source may not have attempted compression.
func (l Layout) SplitBlock(index int64, encoded []byte) (block StoredBlock, end Checkpoint) {
	if index < l.CountBlocks()-1 {
		end = Checkpoint(encoded[len(encoded)-entrySize:])
	}
	block = StoredBlock{Data: encoded[:len(encoded)-l.GetProofSize(index)], RawSize: l.GetDataSize(index)}
	block.IsFinal = block.IsCompressed()
	return block, end
}

// IsCompressed reports whether DecodeBlock needs a buffer for encoded block index.
func (l Layout) IsCompressed(index int64, encoded []byte) bool {
	return len(encoded) < l.GetDataSize(index)+l.GetProofSize(index)
}

// DecodeBlock returns the content bytes of an encoded block, or core.ErrCorrupt unless they are block
// index of the content. A raw block is returned in place. A compressed one is returned in destination, whose
// capacity must be at least GetDataSize.
func (l Layout) DecodeBlock(index int64, encoded, destination []byte) (data []byte, err error) {
	storedSize := max(len(encoded)-l.GetProofSize(index), 0)
	data, proof := encoded[:storedSize], encoded[storedSize:]
	if l.IsCompressed(index, encoded) {
		if data, err = compression.DecompressBlock(data, destination); err != nil {
			// Callers must not mistake the result for io.ErrUnexpectedEOF, so it holds only the text of err.
			return nil, fmt.Errorf("%w: block %d of content %s: %s", core.ErrCorrupt, index, l.Fingerprint, err.Error())
		}
	}
	if !l.matchesProof(index, data, proof) {
		return nil, fmt.Errorf("%w: block %d of content %s does not match its hash",
			core.ErrCorrupt, index, l.Fingerprint)
	}
	return data, nil
}

// VerifyBlock is DecodeBlock for a caller that does not need the content bytes.
func (l Layout) VerifyBlock(index int64, encoded []byte) error {
	scratch := buffer.New(int(l.BlockSize))
	defer scratch.Release()
	_, err := l.DecodeBlock(index, encoded, scratch.Data)
	return err
}
