package blob

import (
	"crypto/sha256"
	"hash"

	"github.com/zeebo/xxh3"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The digest of a fragment detects accidental damage. Up to version 4 it is the SHA-256 of the fragment. A fast digest
// is the last of a chain of fast checkpoints: the XXH3-128 of the previous checkpoint and of the block's own XXH3-128,
// followed by fastTag. No input is known whose SHA-256 state ends with 16 given bytes, so the tag identifies the kind.
const (
	fastTag       = "XXH3-128 chain 1"
	fastTagOffset = sha256.Size - len(fastTag)
)

func isFastCheckpoint(checkpoint Checkpoint) bool {
	return string(checkpoint[fastTagOffset:]) == fastTag
}

// extendFastChain returns the checkpoint after block. That before the first block is zero.
func extendFastChain(previous Checkpoint, block []byte) (next Checkpoint) {
	blockHash := xxh3.Hash128(block).Bytes()
	chained := xxh3.Hash128(append(previous[:], blockHash[:]...)).Bytes()
	copy(next[copy(next[:], chained[:]):], fastTag)
	return next
}

// FragmentHasher computes the checkpoints and the digest of one fragment.
type FragmentHasher struct {
	// slow is nil for a fast digest.
	slow hash.Hash
	last Checkpoint
}

// NewFragmentHasher returns a hasher. A fast digest needs core.Version5.
func NewFragmentHasher(isFast bool) *FragmentHasher {
	if isFast {
		return &FragmentHasher{}
	}
	return &FragmentHasher{slow: sha256.New()}
}

// HashCell takes the next block of the fragment, and returns the checkpoint at its end.
func (h *FragmentHasher) HashCell(cell []byte) Checkpoint {
	if h.slow != nil {
		h.slow.Write(cell)
		return GetCheckpoint(h.slow)
	}
	h.last = extendFastChain(h.last, cell)
	return h.last
}

// GetDigest returns the digest of the blocks so far.
func (h *FragmentHasher) GetDigest() core.Fingerprint {
	if h.slow != nil {
		return core.Fingerprint(h.slow.Sum(nil))
	}
	return h.last
}
