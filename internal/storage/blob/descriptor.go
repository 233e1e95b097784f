package blob

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A slice is one of sliceCount equal parts of the content bytes of a full block. The descriptor of a block holds its
// proof, padded to MaxProofSize; the CRC32C of each slice; and a CRC32C of those, the fingerprint and the block's index.

const (
	sliceCount = 32
	// DescriptorSize is the size of the descriptor of a block.
	DescriptorSize = MaxProofSize + (sliceCount+1)*crc32.Size
)

func (l Layout) appendDescriptor(destination []byte, index int64, start Checkpoint, summary *blockSummary) []byte {
	if index > 0 {
		entry := l.encodeEntry(index-1, start)
		destination = append(destination, entry[:]...)
	}
	if index < l.CountBlocks()-1 {
		entry := l.encodeEntry(index, summary.end)
		destination = append(destination, entry[:]...)
	}
	destination = append(destination, make([]byte, MaxProofSize-l.GetProofSize(index))...)
	checksumsOffset := len(destination)
	for _, checksum := range summary.checksums {
		destination = binary.BigEndian.AppendUint32(destination, checksum)
	}
	return binary.BigEndian.AppendUint32(destination, l.bindChecksums(index, destination[checksumsOffset:]))
}

// bindChecksums keeps the slices of another content or block from passing verification with their own descriptor.
func (l Layout) bindChecksums(index int64, checksums []byte) uint32 {
	identity := binary.BigEndian.AppendUint64(l.Fingerprint[:], uint64(index))
	return crc32.Update(crc32.Checksum(identity, castagnoli), castagnoli, checksums)
}

// AppendProof turns the stored bytes of block index into the encoded block, given its descriptor.
func (l Layout) AppendProof(stored []byte, index int64, descriptor []byte) []byte {
	return append(stored, descriptor[:l.GetProofSize(index)]...)
}

func (l Layout) getSliceSize() int { return int(l.BlockSize) / sliceCount }

// AlignToSlices widens the range [start, end) of the content bytes of block index to whole slices.
func (l Layout) AlignToSlices(index int64, start, end int) (alignedStart, alignedEnd int) {
	size := l.getSliceSize()
	return start - start%size, min((end+size-1)/size*size, l.GetDataSize(index))
}

// VerifySlices returns core.ErrCorrupt unless data has the content bytes at start of block index, and descriptor is
// that block's. The range must be a result of AlignToSlices.
func (l Layout) VerifySlices(index int64, descriptor []byte, start int, data []byte) error {
	encoded := descriptor[MaxProofSize : DescriptorSize-crc32.Size]
	if l.bindChecksums(index, encoded) != binary.BigEndian.Uint32(descriptor[DescriptorSize-crc32.Size:]) {
		return fmt.Errorf("%w: the descriptor of block %d of content %s is invalid", core.ErrCorrupt, index, l.Fingerprint)
	}
	var checksums [sliceCount]uint32
	for slice := range checksums {
		checksums[slice] = binary.BigEndian.Uint32(encoded[slice*crc32.Size:])
	}
	if !matchesChecksums(data, l.getSliceSize(), checksums[start/l.getSliceSize():]) {
		return fmt.Errorf("%w: %d bytes at offset %d of block %d of content %s do not match their checksums",
			core.ErrCorrupt, len(data), start, index, l.Fingerprint)
	}
	return nil
}

// matchesChecksums reports whether the slices of data have the first of checksums.
func matchesChecksums(data []byte, sliceSize int, checksums []uint32) bool {
	for ; len(data) > 0; data, checksums = data[min(sliceSize, len(data)):], checksums[1:] {
		if crc32.Checksum(data[:min(sliceSize, len(data))], castagnoli) != checksums[0] {
			return false
		}
	}
	return true
}
