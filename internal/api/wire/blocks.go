package wire

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

const (
	// BlocksEncoding is the content coding with which a client hashes the blocks of a file in parallel. The body has
	// a BlockHeader and the stored bytes for each block.
	BlocksEncoding = "dedupvol-blocks"
	// MinBlocksSize is the size of the smallest file that a server sends in BlocksEncoding.
	MinBlocksSize = 4 << 20
	// BlockHeaderSize is the size of an encoded BlockHeader.
	BlockHeaderSize = 8 + sha256.Size
)

// BlockHeader precedes StoredSize bytes: zstd frames if that is below RawSize, and otherwise the content bytes.
type BlockHeader struct {
	StoredSize, RawSize uint32
	// Checkpoint is the internal state of SHA-256 after the preceding content bytes. It is zero for the first block.
	Checkpoint [sha256.Size]byte
}

// Encode returns the BlockHeaderSize bytes of h.
func (h BlockHeader) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, BlockHeaderSize), h.StoredSize)
	return append(binary.BigEndian.AppendUint32(encoded, h.RawSize), h.Checkpoint[:]...)
}

// DecodeBlockHeader is the inverse of Encode.
func DecodeBlockHeader(encoded *[BlockHeaderSize]byte) BlockHeader {
	return BlockHeader{
		StoredSize: binary.BigEndian.Uint32(encoded[:]), RawSize: binary.BigEndian.Uint32(encoded[4:]),
		Checkpoint: [sha256.Size]byte(encoded[8:]),
	}
}

// NewDigest returns a crypto/sha256 hash in the state that h declares for offset.
func (h BlockHeader) NewDigest(offset int64) hash.Hash {
	if offset == 0 {
		return sha256.New()
	}
	return restoreDigest(h.Checkpoint[:], offset)
}

// restoreDigest returns the hash whose chaining value and unprocessed bytes are state, after size bytes.
func restoreDigest(state []byte, size int64) hash.Hash {
	encoded := make([]byte, len(stateMagic)+sha256.Size+sha256.BlockSize)
	copy(encoded[copy(encoded, stateMagic):], state)
	digest := sha256.New()
	// It fails only for another magic or length.
	_ = digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(encoded, uint64(size)))
	return digest
}
