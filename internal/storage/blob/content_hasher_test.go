package blob

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// hashedContent has three blocks. The second is compressible, and the third short.
type hashedContent struct {
	*ContentHasher
	layout Layout
	blocks [][]byte
}

func newHashedContent(seed byte) hashedContent {
	data := make([]byte, 2*testBlockSize+testBlockSize/3)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	copy(data[testBlockSize:], bytes.Repeat([]byte{seed}, testBlockSize/2))
	c := hashedContent{
		ContentHasher: NewContentHasher(testBlockSize), blocks: slices.Collect(slices.Chunk(data, testBlockSize)),
		layout: Layout{Fingerprint: sha256.Sum256(data), Size: int64(len(data)), BlockSize: testBlockSize},
	}
	for _, block := range c.blocks {
		c.HashBlock(block)
	}
	return c
}

func TestDescriptorsHoldTheProofs(t *testing.T) {
	c := newHashedContent(1)
	require.Equal(t, c.layout.Fingerprint, c.GetFingerprint())
	verifier := ContentVerifier{Layout: c.layout}
	for index := range c.layout.CountBlocks() {
		descriptor := c.AppendDescriptor(nil, index)
		require.Len(t, descriptor, DescriptorSize)
		require.NoError(t, verifier.VerifyBlock(index, c.layout.AppendProof(c.blocks[index], index, descriptor)))
	}
}

func TestStoredBlockMustDecodeToTheHashedBytes(t *testing.T) {
	c, other := newHashedContent(1), newHashedContent(2)
	fromFrames := NewContentHasher(testBlockSize)
	for _, block := range c.blocks {
		require.NoError(t, fromFrames.HashStoredBlock(CompressBlock(block, nil)))
	}
	require.Equal(t, c.layout.Fingerprint, fromFrames.GetFingerprint())
	require.True(t, CompressBlock(c.blocks[1], nil).IsCompressed())
	recorded := newHashedContent(1)
	for _, data := range [][]byte{c.blocks[1], other.blocks[1]} { // The bytes of the second have changed since their hashing.
		recorded.RecordFrames(1, data, CompressBlock(data, nil).Data)
	}
	require.NotZero(t, recorded.getSummary(1).frameSize)
	for _, hasher := range []*ContentHasher{c.ContentHasher, fromFrames, recorded.ContentHasher} {
		for index := range c.layout.CountBlocks() {
			stored := slices.Clone(CompressBlock(c.blocks[index], nil).Data)
			require.NoError(t, hasher.VerifyStoredBlock(index, c.blocks[index]))
			require.NoError(t, hasher.VerifyStoredBlock(index, stored))
			require.ErrorIs(t, hasher.VerifyStoredBlock(index, CompressBlock(other.blocks[index], nil).Data), core.ErrCorrupt)
			require.ErrorIs(t, hasher.VerifyStoredBlock((index+1)%3, stored), core.ErrCorrupt)
			require.ErrorIs(t, hasher.VerifyStoredBlock(index, stored[:len(stored)-1]), core.ErrCorrupt)
			stored[len(stored)/2] ^= 1
			require.ErrorIs(t, hasher.VerifyStoredBlock(index, stored), core.ErrCorrupt)
		}
	}
}

func TestSlicesVerifyOnlyAtTheirOwnPosition(t *testing.T) {
	c, other := newHashedContent(1), newHashedContent(2)
	const sliceSize = testBlockSize / sliceCount
	for _, index := range []int64{0, 2} {
		block, descriptor := c.blocks[index], c.AppendDescriptor(nil, index)
		for offset := range len(block) - 1 {
			start, end := c.layout.AlignToSlices(index, offset, offset+2)
			require.True(t, start <= offset && offset+2 <= end && end-start <= 2*sliceSize)
			require.NoError(t, c.layout.VerifySlices(index, descriptor, start, block[start:end]))
		}
		verifyFirstSlice := func(descriptor, data []byte) error {
			return c.layout.VerifySlices(index, descriptor, 0, data[:sliceSize])
		}
		require.ErrorIs(t, verifyFirstSlice(descriptor, block[sliceSize:]), core.ErrCorrupt, "other slice")
		require.ErrorIs(t, verifyFirstSlice(c.AppendDescriptor(nil, 1), c.blocks[1]), core.ErrCorrupt, "other block")
		require.ErrorIs(t, verifyFirstSlice(other.AppendDescriptor(nil, index), other.blocks[index]), core.ErrCorrupt,
			"other content")
		require.ErrorIs(t, verifyFirstSlice(make([]byte, DescriptorSize), make([]byte, sliceSize)), core.ErrCorrupt, "zeros")
	}
}
