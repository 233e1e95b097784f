package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The subdirectories of Config.Directory.
const (
	segmentDirectory = "segments"
	uploadDirectory  = "uploads"
	// fileDirectoryCount directories hold the large blobs: at most 560,000 each on a 9 TB disk.
	fileDirectoryCount = 16
)

const writeCategory vfs.DiskWriteCategory = "blob"

func formatFileDirectory(index byte) string { return fmt.Sprintf("files-%x", index%fileDirectoryCount) }

func (s *Store) joinPath(directory, name string) string {
	return s.fs.PathJoin(s.config.Directory, directory, name)
}

func (s *Store) getSegmentPath(segment uint64) string {
	return s.joinPath(segmentDirectory, fmt.Sprintf("%016x", segment))
}

func (s *Store) getFilePath(key Key) string {
	return s.joinPath(formatFileDirectory(key.ID[0]), key.String())
}

func (s *Store) subtractReserve(disk vfs.DiskUsage) int64 {
	reserve := cmp.Or(s.config.ReserveBytes, min(int64(disk.TotalBytes/8), 2<<30))
	return max(int64(disk.AvailBytes)-reserve, 0)
}

// admitWrite returns an error if the store has failed, or if size bytes would use the reserve. A
// file system that reports no usage has no reserve.
func (s *Store) admitWrite(size int64) error {
	if disk, err := s.fs.GetDiskUsage(s.config.Directory); err == nil && size > s.subtractReserve(disk) {
		return fmt.Errorf("%w: %d bytes are needed and %d are free", core.ErrNoSpace, size, s.subtractReserve(disk))
	}
	return s.checkSync(nil)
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

func (s *Store) syncDirectory(path string) error {
	directory, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(s.checkSync(directory.Sync()), directory.Close())
}

// removeFile is idempotent.
func (s *Store) removeFile(path string) error {
	if err := s.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
