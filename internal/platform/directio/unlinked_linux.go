package directio

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// MeasureUnlinkedFile returns the length of file, or zero if it has a link or no descriptor.
func MeasureUnlinkedFile(file vfs.File) int64 {
	var stat unix.Stat_t
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &stat) != nil || stat.Nlink > 0 {
		return 0
	}
	return stat.Size
}

// TruncateUnshared shortens file to size bytes, unless any process has opened it separately. The kernel refuses a
// write lease in exactly that case.
func TruncateUnshared(file vfs.File, size int64) (isTruncated bool, _ error) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if errors.Is(err, unix.EAGAIN) {
		return false, nil
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	if err != nil {
		return false, os.NewSyscallError("fcntl", err)
	}
	return true, os.NewSyscallError("ftruncate", unix.Ftruncate(int(file.Fd()), size))
}
