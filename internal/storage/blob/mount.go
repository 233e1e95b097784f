package blob

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// The subdirectories of a mount.
const (
	segmentDirectory = "segments" // only in Config.Directory
	extentDirectory  = "extents"  // only on a disk
	uploadDirectory  = "uploads"
	// fileDirectoryCount directories hold the blobs that have their own file.
	fileDirectoryCount = 16
)

const maxDefaultReserveBytes = 2 << 30

const writeCategory vfs.DiskWriteCategory = "blob"

// mount is a directory that holds blob files: Config.Directory, or a disk while it is online.
type mount struct {
	config    *Config
	catalog   *catalog
	mounts    *mountTable
	fs        disk.FS
	directory string
	// id, disk and extents are zero for Config.Directory.
	id      disk.ID
	disk    *disk.Disk
	extents *extentSet

	// These are closed once the catalog has all blobs of their kind in the directory, or the disk is offline.
	filesAdopted, extentsAdopted chan struct{}
	// extentLock is held across an erasure or compaction, and on a disk across every change to an extent.
	// It precedes segmentLog.lock and catalogLock.
	extentLock ioLock
	// stalledBlobs have an open or a read that has timed out and is still running, and stalledStats such a stat.
	stalledBlobs, stalledStats keySet
	// garbageAdded wakes the collector.
	garbageAdded chan struct{}
	// queuedMoveCount is the number of files that the mover has yet to take. It may be too high until its next scan.
	queuedMoveCount atomic.Int64
	// hasHotFiles covers the files that queuedMoveCount omits because they are hot.
	hasHotFiles atomic.Bool
	// mayDrainToData is set by AllowDrainToData.
	mayDrainToData atomic.Bool
	// activeSegment and lastAppend are nil on a disk, and before the first small blob. activeSegment may be closed.
	activeSegment atomic.Pointer[sharedFile]
	lastAppend    atomic.Pointer[time.Time]
}

func (t *mountTable) newMount(files disk.FS, directory string) *mount {
	return &mount{
		config: t.config, catalog: t.catalog, mounts: t, fs: files, directory: directory,
		filesAdopted: make(chan struct{}), extentsAdopted: make(chan struct{}),
		extentLock: make(ioLock, 1), garbageAdded: make(chan struct{}, 1),
	}
}

func (m *mount) isAdopted() bool {
	return core.IsClosed(m.filesAdopted) && core.IsClosed(m.extentsAdopted)
}

func (m *mount) isDraining() bool { return m.disk != nil && m.disk.IsDraining() }

func (m *mount) isOffline() bool { return m.disk != nil && m.disk.Err() != nil }

func formatFileDirectory(index byte) string { return fmt.Sprintf("files-%x", index%fileDirectoryCount) }

func listFileDirectories() (directories []string) {
	for index := range byte(fileDirectoryCount) {
		directories = append(directories, formatFileDirectory(index))
	}
	return directories
}

func (m *mount) listDirectories() []string {
	return append([]string{m.getExtentDirectory(), uploadDirectory}, listFileDirectories()...)
}

// listFileTables returns the tables of the blobs that have their own file in m.
func (m *mount) listFileTables() []table {
	if m.disk != nil {
		return []table{tableFiles.appendDisk(m.id)}
	}
	return []table{tableFiles.appendDisk(m.id), tableResident}
}

func (m *mount) joinPath(directory, name string) string {
	return m.config.FS.PathJoin(m.directory, directory, name)
}

func (m *mount) getFilePath(key Key) string {
	return m.joinPath(formatFileDirectory(key.ID[0]), key.String())
}

func (c *Config) getReserve(usage vfs.DiskUsage) int64 {
	return cmp.Or(c.ReserveBytes, min(int64(usage.TotalBytes/8), maxDefaultReserveBytes))
}

func (c *Config) subtractReserve(usage vfs.DiskUsage) int64 {
	return max(int64(usage.AvailBytes)-c.getReserve(usage), 0)
}

// admitWrite returns an error if the store has failed, or if size bytes would use the reserve. A
// file system that reports no usage has no reserve.
func (m *mount) admitWrite(size int64) error {
	usage, err := m.fs.GetDiskUsage(m.directory)
	if freeBytes := m.config.subtractReserve(usage); err == nil && size > freeBytes {
		return fmt.Errorf("%w: %d bytes are needed and %d are free", core.ErrNoSpace, size, freeBytes)
	}
	return m.catalog.failure.checkSync(nil)
}

// classifyWriteError adds core.ErrNoSpace to the errors of a full disk.
func classifyWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", core.ErrNoSpace, err)
	}
	return err
}

// checkSync is failureLatch.checkSync, except that a failed sync takes a disk offline and leaves the store running.
func (m *mount) checkSync(err error) error {
	if m.disk != nil {
		return err
	}
	return m.catalog.failure.checkSync(err)
}

func (m *mount) syncDirectory(path string) error {
	directory, err := m.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(m.checkSync(directory.Sync()), directory.Close())
}

// removeFile is idempotent. It leaves a file with a corrupt inode, which only a repair of the file system can remove.
func (m *mount) removeFile(path string) error {
	switch err := m.fs.Remove(path); {
	case isDamage(err) && m.hasCorruptInode(path):
		m.config.Logger.Error("a file with a corrupt inode cannot be removed", "path", path, "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		return ignoreOffline(err)
	}
	return nil
}

func (m *mount) hasCorruptInode(path string) bool {
	_, err := m.fs.Stat(path)
	return isDamage(err)
}

// unlinkFiles durably removes the files of keys. It continues after a failure, because their rows are gone.
func (m *mount) unlinkFiles(keys ...Key) (removalErr error) {
	directories := map[string]struct{}{}
	for _, key := range keys {
		removalErr = errors.Join(removalErr, m.removeBlobFile(key))
		directories[m.config.FS.PathDir(m.getFilePath(key))] = struct{}{}
	}
	// Without this sync, a crash could restore a file, and the deleted blob would be adopted.
	for directory := range directories {
		if err := m.syncDirectory(directory); err != nil {
			return ignoreOffline(err)
		}
	}
	return removalErr
}

// ignoreOffline is for work on surplus files. Those of an offline disk are found when it returns.
func ignoreOffline(err error) error {
	if errors.Is(err, disk.ErrOffline) {
		return nil
	}
	return err
}

// recoverDirectory creates the subdirectories, and removes unsealed uploads.
func (m *mount) recoverDirectory() error {
	for _, directory := range m.listDirectories() {
		if err := m.fs.MkdirAll(m.joinPath(directory, ""), 0o700); err != nil {
			return err
		}
	}
	if err := m.syncDirectory(m.directory); err != nil {
		return err
	}
	if err := m.removeUploads(); err != nil {
		return err
	}
	return m.syncSubdirectories()
}

func (m *mount) removeUploads() error {
	names, err := m.fs.List(m.joinPath(uploadDirectory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := m.fs.RemoveAll(m.joinPath(uploadDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}

// syncSubdirectories makes the links and unlinks of a killed process durable. A power cut could otherwise
// restore a deleted blob, or remove the file of an adopted one.
func (m *mount) syncSubdirectories() error {
	var group errgroup.Group
	for _, directory := range m.listDirectories() {
		group.Go(func() error { return m.syncDirectory(m.joinPath(directory, "")) })
	}
	return group.Wait()
}

// parseFileName is the inverse of getFilePath.
func (m *mount) parseFileName(directory, name string) (Key, bool) {
	encoded, err := hex.DecodeString(strings.Replace(name, "-", "", 1))
	if err != nil || len(encoded) != keySize {
		return Key{}, false
	}
	key := decodeKey(encoded)
	return key, m.getFilePath(key) == m.joinPath(directory, name)
}
