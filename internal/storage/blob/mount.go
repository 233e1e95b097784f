package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// The subdirectories of a mount.
const (
	segmentDirectory = "segments" // only in Config.Directory
	uploadDirectory  = "uploads"
	// fileDirectoryCount directories hold the large blobs: at most 560,000 each on a 9 TB disk.
	fileDirectoryCount = 16
)

const writeCategory vfs.DiskWriteCategory = "blob"

// mount is a directory that holds blob files: Config.Directory, or a disk while it is online.
type mount struct {
	store     *Store
	fs        disk.FS
	directory string
	// id and disk are zero for Config.Directory.
	id   disk.ID
	disk *disk.Disk
	// adopted is closed once the catalog has all large blobs in the directory, or the disk is offline.
	adopted chan struct{}
}

func (m *mount) isOffline() bool { return m.disk != nil && m.disk.Err() != nil }

func formatFileDirectory(index byte) string { return fmt.Sprintf("files-%x", index%fileDirectoryCount) }

func listFileDirectories() (directories []string) {
	for index := range byte(fileDirectoryCount) {
		directories = append(directories, formatFileDirectory(index))
	}
	return directories
}

func (m *mount) listDirectories() []string {
	directories := append([]string{uploadDirectory}, listFileDirectories()...)
	if m.disk != nil {
		return directories
	}
	return append([]string{segmentDirectory}, directories...)
}

func (m *mount) joinPath(directory, name string) string {
	return m.store.fs.PathJoin(m.directory, directory, name)
}

func (s *Store) getSegmentPath(segment uint64) string {
	return s.data.joinPath(segmentDirectory, fmt.Sprintf("%016x", segment))
}

func (m *mount) getFilePath(key Key) string {
	return m.joinPath(formatFileDirectory(key.ID[0]), key.String())
}

func (s *Store) subtractReserve(usage vfs.DiskUsage) int64 {
	reserve := cmp.Or(s.config.ReserveBytes, min(int64(usage.TotalBytes/8), 2<<30))
	return max(int64(usage.AvailBytes)-reserve, 0)
}

// admitWrite returns an error if the store has failed, or if size bytes would use the reserve. A
// file system that reports no usage has no reserve.
func (m *mount) admitWrite(size int64) error {
	usage, err := m.fs.GetDiskUsage(m.directory)
	if freeBytes := m.store.subtractReserve(usage); err == nil && size > freeBytes {
		return fmt.Errorf("%w: %d bytes are needed and %d are free", core.ErrNoSpace, size, freeBytes)
	}
	return m.store.checkSync(nil)
}

// classifyWriteError adds core.ErrNoSpace to the errors of a full disk.
func classifyWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", core.ErrNoSpace, err)
	}
	return err
}

// checkSync takes the result of a sync, and returns an error if it or any earlier sync failed. The
// kernel may drop the dirty pages of a failed fsync, so a later success proves nothing.
func (s *Store) checkSync(err error) error {
	if err != nil {
		fatalError := fmt.Errorf("sync blob store %s: %w", s.config.Directory, err)
		if s.fatalError.CompareAndSwap(nil, &fatalError) {
			s.config.OnFatal(fatalError)
		}
	}
	if fatalError := s.fatalError.Load(); fatalError != nil {
		return *fatalError
	}
	return nil
}

// checkSync is Store.checkSync, except that a failed sync takes a disk offline and leaves the store running.
func (m *mount) checkSync(err error) error {
	if m.disk != nil {
		return err
	}
	return m.store.checkSync(err)
}

func (m *mount) syncDirectory(path string) error {
	directory, err := m.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(m.checkSync(directory.Sync()), directory.Close())
}

// removeFile is idempotent.
func (m *mount) removeFile(path string) error {
	if err := m.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return ignoreOffline(err)
	}
	return nil
}

// unlinkFiles durably removes the files of keys.
func (m *mount) unlinkFiles(keys ...Key) error {
	directories := map[string]struct{}{}
	for _, key := range keys {
		path := m.getFilePath(key)
		if err := m.removeFile(path); err != nil {
			return err
		}
		directories[m.store.fs.PathDir(path)] = struct{}{}
	}
	// Without this sync, a crash could restore a file, and the deleted blob would be adopted.
	for directory := range directories {
		if err := m.syncDirectory(directory); err != nil {
			return ignoreOffline(err)
		}
	}
	return nil
}

// ignoreOffline is for work on surplus files. Those of an offline disk are found when it returns.
func ignoreOffline(err error) error {
	if errors.Is(err, disk.ErrOffline) {
		return nil
	}
	return err
}
