package wire

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProofMatchesOnlyItsContent(t *testing.T) {
	for size := int64(MinProofSize); size <= MinProofSize+sha256.BlockSize; size++ {
		content, digest := bytes.Repeat([]byte{7}, int(size)), sha256.New()
		digest.Write(content)
		proof, fingerprint := ComputeProof(digest), sha256.Sum256(content)
		require.True(t, VerifyProof(proof, size, fingerprint), size)
		for _, otherSize := range []int64{-1, 0, size - 1, size + sha256.BlockSize} {
			require.False(t, VerifyProof(proof, otherSize, fingerprint))
		}
		require.False(t, VerifyProof(append(fingerprint[:], proof[sha256.Size:]...), size, fingerprint))
		for index := range proof {
			changed := bytes.Clone(proof)
			changed[index] ^= 1
			require.False(t, VerifyProof(changed, size, fingerprint))
		}
	}
}
