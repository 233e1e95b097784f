package database

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

func appendAndSync(t *testing.T, file vfs.File, data []byte) (fileSize int64) {
	t.Helper()
	_, err := file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	info, err := file.Stat()
	require.NoError(t, err)
	return info.Size()
}

// requireLogContent requires that the file at path holds expected, followed only by zeros.
func requireLogContent(t *testing.T, fs vfs.FS, path string, expected []byte) {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, bytes.TrimRight(actual, "\x00")), "log of %d bytes differs", len(expected))
}

func TestLogHoldsAppendsOfAnySize(t *testing.T) {
	path := t.TempDir() + "/1.log"
	file, err := walFS{FS: vfs.Default}.Create(path, walCategory)
	require.NoError(t, err)
	var expected []byte
	for index, size := range []int{1, 4094, 1, 0, 4096, walBufferBytes, 4097, 100, 3*walBufferBytes + 5, 7} {
		data := bytes.Repeat([]byte{byte(index + 1)}, size)
		expected = append(expected, data...)
		appendAndSync(t, file, data)
		requireLogContent(t, vfs.Default, path, expected)
	}
	_, err = file.Write([]byte("unsynced"))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	requireLogContent(t, vfs.Default, path, append(expected, "unsynced"...))
}

func TestRecycledLogIsPaddedBeyondItsOldSize(t *testing.T) {
	fs, block := walFS{FS: vfs.NewMem()}, make([]byte, directio.Alignment)
	file, err := fs.Create("1.log", walCategory)
	require.NoError(t, err)
	require.EqualValues(t, 2*len(block), appendAndSync(t, file, block))
	require.NoError(t, file.Close())

	file, err = fs.ReuseForWrite("1.log", "2.log", walCategory)
	require.NoError(t, err)
	for _, expectedBlockCount := range []int{2, 2, 6} {
		require.EqualValues(t, expectedBlockCount*len(block), appendAndSync(t, file, block))
	}
	require.NoError(t, file.Close())
}

func TestSyncRetriesOnlyAnAlignmentError(t *testing.T) {
	for injected, expected := range map[error]error{syscall.EINVAL: nil, syscall.ENOSPC: syscall.ENOSPC} {
		var once sync.Once
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
			if op.Kind == errorfs.OpFileWriteAt {
				once.Do(func() { err = injected })
			}
			return err
		}))
		file, err := walFS{FS: fs, onError: func(error) {}}.Create("1.log", walCategory)
		require.NoError(t, err)
		_, err = file.Write([]byte("record"))
		require.NoError(t, err)
		require.ErrorIs(t, file.SyncData(), expected)
		if expected == nil {
			requireLogContent(t, fs, "1.log", []byte("record"))
		}
	}
}

func TestFailedLogRotationIsFatal(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"sync": errorfs.OpFileSyncData, "create": errorfs.OpCreate} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFailing.Load() && op.Kind == kind {
					return syscall.EIO
				}
				return nil
			}))
			fatalErrors := make(chan error)
			onFatal := func(err error) {
				fatalErrors <- err
				select {}
			}
			db, err := Open(Config{FS: fs, Directory: "/db", Logger: slog.New(slog.DiscardHandler), OnFatal: onFatal})
			require.NoError(t, err)
			require.NoError(t, db.Set([]byte("key"), nil, pebble.Sync))
			isFailing.Store(true)
			go func() {
				t.Errorf("Flush returned %v", db.Flush())
				close(fatalErrors)
			}()
			require.ErrorIs(t, <-fatalErrors, syscall.EIO)
		})
	}
}

// logInterceptingFS passes the operations on new and recycled logs to injector.
type logInterceptingFS struct {
	vfs.FS
	injector      errorfs.Injector
	recycledCount int
}

func (l *logInterceptingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.Create(name, category)
	if category != walCategory {
		return file, err
	}
	return errorfs.WrapFile(file, l.injector), err
}

func (l *logInterceptingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	l.recycledCount++
	file, err := l.FS.ReuseForWrite(oldName, newName, category)
	return errorfs.WrapFile(file, l.injector), err
}

func TestSyncedCommitsSurviveTornWrites(t *testing.T) {
	openStore := func(fs vfs.FS) *pebble.DB {
		db, err := Open(Config{FS: fs, Directory: "/db", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		return db
	}
	makeRow := func(index int64) (key, value []byte) {
		return fmt.Append(nil, index), bytes.Repeat([]byte{byte(index + 1)}, int(index*997%9000))
	}
	var mu sync.Mutex
	var syncedCount atomic.Int64
	disk, syncedCountByImage := vfs.NewCrashableMem(), map[*vfs.MemFS]int64{}
	cloneConfig := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))}
	captureImage := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			count := syncedCount.Load()
			syncedCountByImage[disk.CrashClone(cloneConfig)] = count
		}
		return nil
	})
	intercepted := &logInterceptingFS{FS: disk, injector: captureImage}
	db := openStore(intercepted)
	for index := range int64(100) {
		key, value := makeRow(index)
		isSynced := index%2 == 1
		require.NoError(t, db.Set(key, value, &pebble.WriteOptions{Sync: isSynced}))
		if isSynced {
			syncedCount.Store(index + 1)
		}
		// No image may overlap a background flush, because CrashClone would reorder its directory changes.
		if index%10 == 9 {
			require.NoError(t, db.Flush())
		}
	}
	require.NoError(t, db.Close())
	require.Positive(t, intercepted.recycledCount)
	require.GreaterOrEqual(t, len(syncedCountByImage), 50)

	for image, count := range syncedCountByImage {
		recovered := openStore(image)
		for index := range count {
			key, expected := makeRow(index)
			actual, closer, err := recovered.Get(key)
			require.NoError(t, err, "row %d of %d", index, count)
			require.True(t, bytes.Equal(expected, actual), "row %d of %d", index, count)
			require.NoError(t, closer.Close())
		}
		require.NoError(t, recovered.Close())
	}
}
