package blob

import (
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerificationFindsErasedBytesThatHoldBlocks(t *testing.T) {
	const size = 100_000
	store := openDiskStore(t)
	countUnerasedBytes := func() int64 {
		report, err := store.Audit(t.Context(), true)
		require.NoError(t, err)
		require.Zero(t, report.MissingBlobs+report.CorruptBlobs)
		return report.UnerasedBytes
	}
	keys, data := make([]Key, 20), generateRandomBytes(size)
	for index := range keys {
		keys[index] = Key{Fingerprint: sha256.Sum256(data), ID: generateKey().ID}
		require.NoError(t, writeBlob(store, keys[index], data))
	}
	row, _, err := store.getRecord(keys[0])
	require.NoError(t, err)
	original, err := store.segments.readSegment(row.Extent)
	require.NoError(t, err)
	deleteAndCollect(t, store, keys[:3])
	require.Zero(t, countUnerasedBytes())

	path := store.data.getExtentPath(row.Extent)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(original[row.Offset:][:size], row.Offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.InDelta(t, size, countUnerasedBytes(), 2*diskBlockSize)

	deleteAndCollect(t, store, nil)
	require.NoFileExists(t, path)
	require.Zero(t, countUnerasedBytes())
}
