package client

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// hashChain hashes the blocks of a body in wire.BlocksEncoding in parallel, each from the state that its header declares.
// A block is returned only if the bytes before it have led to that state, so the result is the SHA-256 of the returned
// bytes, whatever the server declares.
type hashChain struct {
	// offset counts the content bytes of the blocks that were received.
	offset, size int64
	// digest has the blocks that were returned.
	digest hash.Hash
}

// blockHash is the work of a hashChain on one block.
type blockHash struct {
	// start is the state from which digest has hashed the block.
	start  []byte
	digest hash.Hash
}

// expectBlocks makes r read a body in wire.BlocksEncoding.
func (r *frameReader) expectBlocks(contentSize int64) *hashChain {
	r.maxFrameSize, r.chain = frameBufferSize, &hashChain{size: contentSize, digest: sha256.New()}
	return r.chain
}

// readBlock receives the next block, and returns the function that decodes and hashes it.
func (r *frameReader) readBlock() (decode func() decodedFrame, _ error) {
	var encoded [wire.BlockHeaderSize]byte
	if _, err := io.ReadFull(r.source, encoded[:]); err != nil {
		return nil, err
	}
	header, offset := wire.DecodeBlockHeader(&encoded), r.chain.offset
	if header.StoredSize > header.RawSize || int64(header.RawSize) > min(blockSize, r.chain.size-offset) {
		return nil, fmt.Errorf("the block at offset %d stores %d bytes for %d", offset, header.StoredSize, header.RawSize)
	}
	r.chain.offset += int64(header.RawSize)
	stored, err := r.appendBytes(r.getBuffer(), int(header.StoredSize))
	return func() decodedFrame {
		decoded := decodedFrame{buffer: stored, unread: stored}
		if header.StoredSize < header.RawSize {
			decoded = decodeFrame(stored, r.getBuffer())
		}
		if decoded.err == nil && len(decoded.unread) != int(header.RawSize) {
			return decodedFrame{err: fmt.Errorf("the block at offset %d does not decode to %d bytes", offset, header.RawSize)}
		}
		digest := header.NewDigest(offset)
		decoded.hash = blockHash{start: wire.ComputeProof(digest), digest: digest}
		digest.Write(decoded.unread)
		return decoded
	}, err
}

// extendChain returns block, or an error unless it continues the previous one. It accepts a nil chain.
func (c *hashChain) extendChain(block decodedFrame) decodedFrame {
	if c == nil || block.err != nil {
		return block
	}
	if !slices.Equal(block.hash.start, wire.ComputeProof(c.digest)) {
		return decodedFrame{err: fmt.Errorf("%w: a block does not continue the previous one", ErrHashMismatch)}
	}
	c.digest = block.hash.digest
	return block
}
