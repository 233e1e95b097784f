package blob

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
)

// ContentHasher computes the fingerprint of some content, and in the same pass the checksums of its slices. Those
// verify an encoding and a range without a second SHA-256. It holds 176 bytes for each block.
//
// One goroutine may hash blocks while others call VerifyStoredBlock.
type ContentHasher struct {
	blockSize int
	digest    hash.Hash
	size      int64

	mu     sync.Mutex
	blocks []blockSummary
}

type blockSummary struct {
	end       Checkpoint
	checksums [sliceCount]uint32
	rawSize   int32
	// These describe the frames of HashStoredBlock or RecordFrames, and are otherwise zero.
	frameSize     int32
	frameChecksum uint32
}

// NewContentHasher returns the hasher of a store with blockSize.
func NewContentHasher(blockSize int) *ContentHasher {
	return &ContentHasher{blockSize: blockSize, digest: sha256.New()}
}

// HashBlock takes the content bytes of the next block, and returns the checkpoint at its end.
func (h *ContentHasher) HashBlock(data []byte) Checkpoint { return h.hashBlock(data, blockSummary{}) }

// HashStoredBlock is HashBlock for a block that may be compressed. It returns core.ErrCorrupt if that does not decode.
func (h *ContentHasher) HashStoredBlock(block StoredBlock) error {
	var summary blockSummary
	if block.IsCompressed() {
		summary.frameSize, summary.frameChecksum = int32(len(block.Data)), crc32.Checksum(block.Data, castagnoli)
	}
	return visitContent(block, func(data []byte) error {
		h.hashBlock(data, summary)
		return nil
	})
}

func (h *ContentHasher) hashBlock(data []byte, summary blockSummary) Checkpoint {
	for index, slice := range slices.Collect(slices.Chunk(data, h.blockSize/sliceCount)) {
		summary.checksums[index] = crc32.Checksum(slice, castagnoli)
		h.digest.Write(slice)
	}
	h.size += int64(len(data))
	summary.end, summary.rawSize = GetCheckpoint(h.digest), int32(len(data))
	h.mu.Lock()
	defer h.mu.Unlock()
	h.blocks = append(h.blocks, summary)
	return summary.end
}

// GetFingerprint returns the SHA-256 of the blocks so far.
func (h *ContentHasher) GetFingerprint() core.Fingerprint { return core.Fingerprint(h.digest.Sum(nil)) }

func (h *ContentHasher) getSummary(index int64) blockSummary {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.blocks[index]
}

// RecordFrames spares VerifyStoredBlock the decoding of frames, which the caller has decoded to data. It does nothing
// unless data was hashed as block index.
func (h *ContentHasher) RecordFrames(index int64, data, frames []byte) {
	summary := h.getSummary(index)
	if len(data) != int(summary.rawSize) || !matchesChecksums(data, h.blockSize/sliceCount, summary.checksums[:]) {
		return
	}
	checksum := crc32.Checksum(frames, castagnoli)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.blocks[index].frameSize, h.blocks[index].frameChecksum = int32(len(frames)), checksum
}

// VerifyStoredBlock returns core.ErrCorrupt unless stored decodes to the bytes that were hashed as block index.
func (h *ContentHasher) VerifyStoredBlock(index int64, stored []byte) error {
	summary := h.getSummary(index)
	if len(stored) == int(summary.frameSize) && crc32.Checksum(stored, castagnoli) == summary.frameChecksum {
		return nil
	}
	return visitContent(StoredBlock{Data: stored, RawSize: int(summary.rawSize)}, func(data []byte) error {
		if !matchesChecksums(data, h.blockSize/sliceCount, summary.checksums[:]) {
			return fmt.Errorf("%w: block %d does not decode to the bytes that were hashed", core.ErrCorrupt, index)
		}
		return nil
	})
}

// AppendDescriptor appends the DescriptorSize bytes of block index to destination. All blocks must be hashed.
func (h *ContentHasher) AppendDescriptor(destination []byte, index int64) []byte {
	layout := Layout{Fingerprint: h.GetFingerprint(), Size: h.size, BlockSize: int64(h.blockSize)}
	summary := h.getSummary(index)
	return layout.appendDescriptor(destination, index, h.getSummary(max(index-1, 0)).end, &summary)
}

// visitContent calls visit with the RawSize content bytes of block, or returns core.ErrCorrupt.
func visitContent(block StoredBlock, visit func(data []byte) error) error {
	data := block.Data
	if block.IsCompressed() {
		scratch := buffer.New(block.RawSize)
		defer scratch.Release()
		var err error
		if data, err = compression.DecompressBlock(data, scratch.Data); err != nil {
			return fmt.Errorf("%w: %s", core.ErrCorrupt, err.Error())
		}
	}
	if len(data) != block.RawSize {
		return fmt.Errorf("%w: block has %d content bytes, expected %d", core.ErrCorrupt, len(data), block.RawSize)
	}
	return visit(data)
}
