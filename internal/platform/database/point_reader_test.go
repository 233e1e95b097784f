package database

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// readCountingFS counts the reads that miss Pebble's block cache. Without a page cache, each goes to the disk.
type readCountingFS struct {
	vfs.FS
	readCount atomic.Int64
}

type readCountingFile struct {
	vfs.File
	fs *readCountingFS
}

func (fs *readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readCountingFile{file, fs}, nil
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func makeHashedKey(number int) []byte {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
	return key[:]
}

// The store is several times as large as its block cache, and has all keys in the last level.
func TestAbsentKeysRarelyReadTheDisk(t *testing.T) {
	const keyCount, readCount = 20_000, 1000
	fs := &readCountingFS{FS: vfs.NewMem()}
	db, err := Open(Config{
		FS: fs, Directory: "db", CacheBytes: 2 << 20, MemTableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer db.Close()
	value := make([]byte, 400)
	for number := range keyCount {
		require.NoError(t, db.Set(makeHashedKey(number), value, pebble.NoSync))
	}
	require.NoError(t, db.Compact(t.Context(), nil, []byte{0xff, 0xff, 0xff, 0xff}, false))

	countDiskReads := func(firstNumber int) int64 {
		var points PointReader
		before := fs.readCount.Load()
		for number := firstNumber; number < firstNumber+readCount; number++ {
			exists, err := points.Get(db, makeHashedKey(number), &codec.Empty{})
			require.NoError(t, err)
			require.Equal(t, number < keyCount, exists, "key %d", number)
		}
		require.NoError(t, points.Close())
		return fs.readCount.Load() - before
	}
	require.Greater(t, countDiskReads(0), int64(readCount/2), "stored keys")
	require.Less(t, countDiskReads(keyCount), int64(readCount/10), "absent keys")
}
