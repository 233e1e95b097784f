package blob

import (
	"context"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// permissionFS denies access to some files.
type permissionFS struct {
	vfs.FS
	deniedPaths *sync.Map
}

type deniedFileInfo struct{ vfs.FileInfo }

func (deniedFileInfo) Mode() fs.FileMode { return 0 }

func (p permissionFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := p.FS.Stat(path)
	if _, isDenied := p.deniedPaths.Load(path); isDenied {
		return deniedFileInfo{info}, err
	}
	return info, err
}

func (p permissionFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, isDenied := p.deniedPaths.Load(path); isDenied {
		return nil, syscall.EACCES
	}
	return p.FS.Open(path, options...)
}

func (f *fixture) corruptInode(path string) {
	kinds := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpStat, errorfs.OpRemove}
	f.setInterceptor(func(op errorfs.Op) error {
		if op.Path == path && slices.Contains(kinds, op.Kind) {
			return syscall.EBADMSG
		}
		return nil
	})
}

func (f *fixture) requireAdoption() {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	require.NoError(f.t, f.WaitForAdoption(ctx))
}

func TestSlowBadSectorIsMarkedAfterItsReadWasCanceled(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		_, onDiskA := f.addMovedBlobs()
		reader, err := f.OpenReader(onDiskA[0])
		require.NoError(t, err)
		defer reader.Close()
		path, _ := f.locateBlob(onDiskA[0])
		ctx, cancel := context.WithCancel(t.Context())
		f.interceptDiskA(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileReadAt || op.Path != path {
				return nil
			}
			cancel()
			return syscall.EIO
		})
		require.ErrorIs(t, reader.PrefetchBlock(ctx, 0, disk.Foreground), context.Canceled)
		require.ErrorIs(t, f.CheckPresence(onDiskA[0]), core.ErrCorrupt)
		require.EqualValues(t, 1, f.GetUsage().CorruptCount)
	})
}

func TestFileWithoutReadPermissionIsNoCopy(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		_, onDiskA := f.addMovedBlobs()
		keys := []Key{onDiskA[0], f.addBlob(smallSize), f.addBlob(largeSize)}
		for _, key := range keys {
			path, _ := f.locateBlob(key)
			f.deniedPaths.Store(path, nil)
			require.ErrorIs(t, f.CheckPresences([]Key{key}, time.Second)[0], core.ErrCorrupt)
		}
		f.deniedPaths.Clear()
		f.requireReadable(keys...)
	})
}

func TestBadSectorAfterTheLogTailCostsNoStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := f.addBlob(smallSize)
		path, _ := f.locateBlob(key)
		f.close()
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == path && op.Offset > smallSize {
				return syscall.EIO
			}
			return nil
		})
		f.open()
		f.requireAdoption()
		require.NoError(t, f.CheckPresence(key))
		f.requireReadable(key, f.addBlob(smallSize))
	})
}

func TestCorruptInodeBlocksNoDeletionAndNoAdoption(t *testing.T) {
	for _, size := range []int{largeSize, smallSize} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			damaged, intact := f.addBlob(size), f.addBlob(largeSize)
			damagedPath, _ := f.locateBlob(damaged)
			intactPath, _ := f.locateBlob(intact)
			f.corruptInode(damagedPath)
			require.NoError(t, f.Delete([]Key{damaged, intact}))
			_, err := f.memory.Stat(intactPath)
			require.True(t, isMissing(err), "the other file of the batch remains")
			f.close()
			f.corruptInode(damagedPath)
			f.open()
			f.requireAdoption()
		})
	}
}

func TestDiskWithACorruptInodeCanBeRemovedTwice(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		_, onDiskA := f.addMovedBlobs()
		path, _ := f.locateBlob(onDiskA[0])
		id := f.getDisk(diskA).ID
		f.corruptInode(path)
		require.NoError(t, f.Delete(onDiskA))
		require.NoError(t, f.SetDiskDraining(id, true))
		waitForDisks()
		require.NoError(t, f.RemoveDisk(id))
		require.NoError(t, f.RemoveDisk(id))
		require.ErrorIs(t, f.RemoveDisk(id+1), core.ErrNotFound)
	})
}
