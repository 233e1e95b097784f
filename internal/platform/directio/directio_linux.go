package directio

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SetEnabled sets whether writes to file bypass the page cache. A file system without O_DIRECT
// refuses the request, and stays buffered.
func SetEnabled(file vfs.File, isEnabled bool) {
	flags := 0
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
}

// WriteBack sends the size cached bytes at offset to the device, and waits for that. It makes nothing
// durable, but it consumes the report of a lost write, so its error is as final as that of a sync.
//
// vfs.File.SyncTo does the same only on ext4. On XFS it calls fdatasync, which also commits the journal
// and flushes the device's cache.
func WriteBack(file vfs.File, offset, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		_, err := file.SyncTo(offset + size)
		return err
	}
	return os.NewSyscallError("sync_file_range",
		unix.SyncFileRange(int(file.Fd()), offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

// Evict removes the clean pages of the size bytes at offset from the page cache. It is only advice.
func Evict(file vfs.File, offset, size int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, size, unix.FADV_DONTNEED)
}
