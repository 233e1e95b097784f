package disk

import (
	"fmt"
	"math"
	"runtime"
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

var effectiveUserID = syscall.Geteuid()

// HasOtherOwner reports whether a file belongs to another user than that of this process.
func HasOtherOwner(info vfs.FileInfo) bool {
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	return isOnDisk && int(status.Uid) != effectiveUserID
}

// identifyFile returns the zero value for a file in memory.
func identifyFile(info vfs.FileInfo) fileIdentity {
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return fileIdentity{device: info.DeviceID(), inode: status.Ino}
	}
	return fileIdentity{}
}

// unmountWatch notices the unmount of a file system, however short. Unlike an open file, it does not prevent that.
type unmountWatch struct {
	descriptor int
	cleanup    runtime.Cleanup
}

// watchUnmount returns nil if the kernel refuses the watch.
func watchUnmount(directory vfs.File) *unmountWatch {
	if directory.Fd() == vfs.InvalidFd {
		return nil
	}
	descriptor, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &unmountWatch{descriptor: descriptor}
	// The request that creates the watch may be abandoned.
	w.cleanup = runtime.AddCleanup(w, func(descriptor int) { _ = syscall.Close(descriptor) }, descriptor)
	path := fmt.Sprintf("/proc/self/fd/%d", directory.Fd())
	if _, err := syscall.InotifyAddWatch(descriptor, path, syscall.IN_UNMOUNT|syscall.IN_DELETE_SELF); err != nil {
		w.close()
		return nil
	}
	return w
}

// pollUnmount reports, once, that the directory was unmounted or deleted.
func (w *unmountWatch) pollUnmount() bool {
	if w == nil {
		return false
	}
	count, _ := syscall.Read(w.descriptor, make([]byte, 1024))
	return count > 0
}

func (w *unmountWatch) close() {
	if w != nil {
		w.cleanup.Stop()
		_ = syscall.Close(w.descriptor)
	}
}
