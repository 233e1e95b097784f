package directio

import (
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PunchHole zeroes a range of file, and deallocates the disk blocks that the range covers entirely.
func PunchHole(file vfs.File, offset, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// Extend lengthens file to size bytes with a hole, which needs no free space.
func Extend(file vfs.File, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		_, err := file.WriteAt([]byte{0}, size-1)
		return err
	}
	return os.NewSyscallError("ftruncate", unix.Ftruncate(int(file.Fd()), size))
}

// FindData returns the first offset from offset on that is not in a hole, or math.MaxInt64 if there is none.
// It reads no data, and fails for a file in memory.
func FindData(file vfs.File, offset int64) (int64, error) {
	found, err := unix.Seek(int(file.Fd()), offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return math.MaxInt64, nil
	}
	return found, err
}

// CountHoleBytes returns the size of the holes in the first size bytes of file. It fails for a file in memory.
func CountHoleBytes(file vfs.File, size int64) (holeBytes int64, _ error) {
	for offset := int64(0); offset < size; {
		start, err := unix.Seek(int(file.Fd()), offset, unix.SEEK_HOLE)
		if err != nil {
			return 0, err
		}
		if offset, err = FindData(file, start); err != nil {
			return 0, err
		}
		holeBytes += min(offset, size) - min(start, size)
	}
	return holeBytes, nil
}
