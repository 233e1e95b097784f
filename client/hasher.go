package client

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	blockSize = 1 << 20
	// inlineHashSize keeps most transfers from needing blocks at all.
	inlineHashSize = 8 << 20
	// maxPendingBlocks lets the hash start its next block without waiting for the writer to wake up.
	maxPendingBlocks = 3
)

// blockPool spares concurrent large transfers the garbage collections that would stall small ones.
var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

// hasher computes a SHA-256. After the first inlineHashSize bytes it hashes blocks in the
// background while its caller reads the next. It needs no Close.
type hasher struct {
	digest    hash.Hash
	byteCount int64
	// block, if not nil, collects the next blockLength bytes.
	block       *[blockSize]byte
	blockLength int
	// pending has a channel for each of the latest blocks, which is closed once the block is hashed.
	pending []chan struct{}
}

func newHasher() *hasher { return &hasher{digest: sha256.New()} }

func (h *hasher) Write(data []byte) (int, error) {
	if h.byteCount += int64(len(data)); h.byteCount <= inlineHashSize {
		return h.digest.Write(data)
	}
	for rest := data; len(rest) > 0; {
		if h.block == nil {
			h.block = blockPool.Get().(*[blockSize]byte)
		}
		count := copy(h.block[h.blockLength:], rest)
		if rest, h.blockLength = rest[count:], h.blockLength+count; h.blockLength == blockSize {
			h.submitBlock()
		}
	}
	return len(data), nil
}

func (h *hasher) submitBlock() {
	block, length := h.block, h.blockLength
	h.block, h.blockLength = nil, 0
	if len(h.pending) == maxPendingBlocks {
		<-h.pending[0]
		h.pending = h.pending[1:]
	}
	previous, hashed := h.pending, make(chan struct{})
	h.pending = append(h.pending, hashed)
	go func() {
		waitForBlocks(previous)
		h.digest.Write(block[:length])
		blockPool.Put(block)
		close(hashed)
	}()
}

func waitForBlocks(pending []chan struct{}) {
	for _, hashed := range pending {
		<-hashed
	}
}

// contentHash is the result of a pass over a content.
type contentHash struct {
	// sha256 is hexadecimal.
	sha256 string
	// proof is the unmasked proof of possession. It is nil if the caller has declared sha256.
	proof []byte
}

func (h *hasher) computeHash() contentHash {
	return contentHash{sha256: h.formatSum(), proof: wire.ComputeProof(h.digest)}
}

func hashBytes(data []byte) contentHash {
	digest := sha256.New()
	digest.Write(data)
	return (&hasher{digest: digest}).computeHash()
}

// formatSum returns the hash of all bytes written, in hexadecimal.
func (h *hasher) formatSum() string {
	if h.block != nil {
		h.submitBlock()
	}
	waitForBlocks(h.pending)
	return hex.EncodeToString(h.digest.Sum(nil))
}
