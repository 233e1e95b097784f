package blob

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// sealFragment seals data with writer, which it closes.
func sealTestFragment(t *testing.T, writer *Writer, data []byte, isFast bool) (Key, core.Fingerprint) {
	hasher := NewFragmentHasher(isFast)
	for block := range slices.Chunk(data, testBlockSize) {
		require.NoError(t, writer.AppendStoredBlock(NewRawBlock(block), hasher.HashCell(block)))
	}
	key := Key{Fingerprint: core.Fingerprint{1}, ID: NewFragmentID(hasher.GetDigest())}
	_, err := writer.SealFragment(key, hasher.GetDigest(), int64(len(data)))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return key, hasher.GetDigest()
}

func runWithEachDigest(t *testing.T, test func(t *testing.T, f *fixture, data []byte, isFast bool)) {
	for _, size := range []int{smallSize, largeSize} {
		for _, isFast := range []bool{false, true} {
			t.Run(fmt.Sprintf("size=%d/isFast=%t", size, isFast), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					_, data := f.generateBlob(size)
					test(t, f, data, isFast)
				})
			})
		}
	}
}

func TestFragmentVerifiesAgainstItsDigest(t *testing.T) {
	runWithEachDigest(t, func(t *testing.T, f *fixture, data []byte, isFast bool) {
		writer, err := f.CreateWriter(int64(len(data)))
		require.NoError(t, err)
		key, digest := sealTestFragment(t, writer, data, isFast)

		f.restart(combineDisks(t, vfs.NewMem(), f.captureDisk()))
		require.Equal(t, []Key{key}, f.requireConsistent())
		reader, err := f.OpenReader(key)
		require.NoError(t, err)
		require.Equal(t, f.GetLayout(digest, int64(len(data))), reader.Layout())
		require.True(t, reader.GetInfo().Fragment)
		reader.Close()

		f.flipBit(key, f.config.getTableEnd(reader.row)+30)
		_, err = f.OpenReader(key)
		require.ErrorIs(t, err, core.ErrCorrupt)
		require.ErrorIs(t, f.CheckPresence(key), core.ErrCorrupt)
	})
}

func TestResidentFragmentIsAdoptedAndVerified(t *testing.T) {
	runWithEachDigest(t, func(t *testing.T, f *fixture, data []byte, isFast bool) {
		key, _ := sealTestFragment(t, f.CreateResidentWriter(), data, isFast)
		f.restart(combineDisks(t, vfs.NewMem(), f.captureDisk()))
		require.Equal(t, []Key{key}, f.requireConsistent())
		require.NoError(t, f.VerifyBlob(t.Context(), key, func(int64) {}))
		f.flipBit(key, int64(len(data)/2))
		require.ErrorIs(t, f.VerifyBlob(t.Context(), key, func(int64) {}), core.ErrCorrupt)
	})
}

func TestFastDigestRefusesMisplacedBlocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		readBlocks := func() (layout Layout, blocks [][]byte) {
			_, data := f.generateBlob(4 * testBlockSize)
			key, digest := sealTestFragment(t, f.CreateResidentWriter(), data, true)
			reader, err := f.OpenReader(key)
			require.NoError(t, err)
			defer reader.Close()
			for index := range int64(4) {
				encoded, err := reader.ReadBlock(index, make([]byte, testBlockSize+MaxProofSize))
				require.NoError(t, err)
				blocks = append(blocks, encoded)
			}
			return f.GetLayout(digest, int64(len(data))), blocks
		}
		layout, own := readBlocks()
		_, foreign := readBlocks()
		for index := range int64(4) {
			require.ErrorIs(t, layout.VerifyBlock(index, foreign[index]), core.ErrCorrupt)
			require.ErrorIs(t, layout.VerifyBlock(index, own[3-index]), core.ErrCorrupt)
		}
	})
}

func TestWriterVerifiesFastCheckpoints(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, first := f.generateBlob(testBlockSize)
		_, second := f.generateBlob(testBlockSize)
		hasher, writer := NewFragmentHasher(true), f.CreateResidentWriter()
		defer writer.Close()
		firstEnd, secondEnd := hasher.HashCell(first), hasher.HashCell(second)
		require.ErrorIs(t, writer.AppendStoredBlock(NewRawBlock(second), firstEnd), core.ErrCorrupt, "other bytes")
		require.ErrorIs(t, writer.AppendStoredBlock(NewRawBlock(second), secondEnd), core.ErrCorrupt, "other position")
		require.NoError(t, writer.AppendStoredBlock(NewRawBlock(first), firstEnd))
		_, err := writer.SealFragment(Key{ID: NewFragmentID(secondEnd)}, secondEnd, testBlockSize)
		require.ErrorIs(t, err, core.ErrCorrupt, "the last block is missing")
	})
}

// TestFastDigestMatchesTheDiskFormat fails if a new version of the library changes its hash.
func TestFastDigestMatchesTheDiskFormat(t *testing.T) {
	hasher := NewFragmentHasher(true)
	hasher.HashCell(slices.Repeat([]byte("dedupvol"), 512))
	hasher.HashCell([]byte("dedupvol"))
	require.Equal(t, "7a3203982b9a93eb04a97340b9185024585848332d31323820636861696e2031", hasher.GetDigest().String())
}
