package compression

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFramesRoundTrip(t *testing.T) {
	for _, size := range []int{1000, partSize, partSize + 1, 1 << 20} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		require.Nil(t, CompressBlock(data, nil))
		require.Nil(t, CompressParts(data, nil))
		clear(data[size/2:])
		whole, parts := CompressBlock(data, nil), CompressParts(data, nil)
		require.Less(t, max(len(whole), len(parts)), size*3/5)
		for _, frames := range [][]byte{whole, parts, slices.Concat(FrameRawBlock(data)...)} {
			actual, err := DecompressBlock(frames, make([]byte, size))
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, actual))
			_, err = DecompressBlock(frames, make([]byte, size-1))
			require.Error(t, err)
		}
	}
}

func TestRepeatsOfRandomBytesAreCompressed(t *testing.T) {
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	require.True(t, appearsRandom(data))
	for _, period := range []int{100_000, 4096, 300} {
		repeated := bytes.Repeat(data[:period], len(data)/period)
		require.False(t, appearsRandom(repeated), "period %d", period)
	}
}

func BenchmarkRandomBlock(b *testing.B) {
	data, buffer := make([]byte, 1<<20), make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		CompressBlock(data, buffer)
	}
}
