package disk

import (
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lockFile uses flock, which unlike the lock of vfs.FS also excludes this process under another path,
// and needs no file of its own. A file in memory has no descriptor, and no other user.
func lockFile(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// getDescriptorLimit returns zero if the limit is unknown.
func getDescriptorLimit() int64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt64))
}
