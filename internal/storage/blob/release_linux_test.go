package blob

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const releasedSize = 2*releaseStepSize + 1

// measuredFile records its length when it is closed.
type measuredFile struct {
	vfs.File
	path      string
	finalSize atomic.Int64
}

func (f *measuredFile) Close() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	f.finalSize.Store(info.Size())
	return f.File.Close()
}

func runWithReleaser(t *testing.T, test func(*testing.T, *releaser, *measuredFile)) {
	synctest.Test(t, func(t *testing.T) {
		path, r := filepath.Join(t.TempDir(), "blob"), newReleaser()
		defer r.group.Close()
		file, err := vfs.Default.Create(path, writeCategory)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{1}, releasedSize-1)
		require.NoError(t, err)
		test(t, r, &measuredFile{File: file, path: path})
	})
}

func TestUnlinkedFileShrinksAfterItsLastReader(t *testing.T) {
	runWithReleaser(t, func(t *testing.T, r *releaser, file *measuredFile) {
		reader, err := os.Open(file.path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(file.path))
		r.releaseFile(file, Key{})
		time.Sleep(time.Second)
		_, err = reader.ReadAt([]byte{0}, releasedSize-1)
		require.NoError(t, err)

		require.NoError(t, reader.Close())
		time.Sleep(time.Second)
		require.EqualValues(t, releaseStepSize, file.finalSize.Load())
	})
}

func TestLinkedFileIsClosedUnchanged(t *testing.T) {
	runWithReleaser(t, func(t *testing.T, r *releaser, file *measuredFile) {
		r.releaseFile(file, Key{})
		require.EqualValues(t, releasedSize, file.finalSize.Load())
	})
}

func TestReleaseWaitsForPendingOpenUntilItsTimeout(t *testing.T) {
	runWithReleaser(t, func(t *testing.T, r *releaser, file *measuredFile) {
		require.NoError(t, os.Remove(file.path))
		r.openingBlobs.add(Key{})
		r.releaseFile(file, Key{})
		time.Sleep(maxReleaseDuration + time.Second)
		require.EqualValues(t, releasedSize, file.finalSize.Load())
	})
}

// Both seals link one file.
func TestReleaseWaitsForReaderOfAnotherSeal(t *testing.T) {
	store, data := openDiskStore(t), generateRandomBytes(releasedSize)
	keys := []Key{generateKey(), generateKey()}
	writer, err := store.CreateWriter(releasedSize)
	require.NoError(t, err)
	require.NoError(t, appendBlocks(writer, data))
	for index := range keys {
		keys[index].Fingerprint = sha256.Sum256(data)
		_, err := writer.Seal(keys[index], releasedSize)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	reader, err := store.OpenReader(keys[0])
	require.NoError(t, err)
	require.NoError(t, store.Delete(keys))
	require.False(t, store.releaser.fileSlots.TryAcquire(maxReleaseCount), "the releaser holds no file")
	block := make([]byte, store.BlockSize()+MaxProofSize)
	for index := range reader.Layout().CountBlocks() {
		_, err := reader.ReadBlock(index, block)
		require.NoError(t, err)
	}
	reader.Close()
	require.NoError(t, store.releaser.fileSlots.Acquire(t.Context(), maxReleaseCount))
}
