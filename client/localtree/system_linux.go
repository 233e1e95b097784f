package localtree

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getVersion(info fs.FileInfo) fileVersion { return extractVersion(info.Sys().(*syscall.Stat_t)) }

func extractVersion(status *syscall.Stat_t) fileVersion {
	return fileVersion{int64(status.Dev), int64(status.Ino), status.Size, status.Mtim.Nano(), status.Ctim.Nano()}
}

// readChangeClock reads the clock from which the kernel takes the times of files. It lags behind time.Now.
func readChangeClock() changeClock {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // No version is before zero.
	return changeClock(now.Nano())
}

// recordsChanges excludes remote file systems; tmpfs, on which a write through a mapping may change no time; and
// OverlayFS, on which hasNoWriter misses a mapping whose file was closed.
func recordsChanges(file *os.File) bool {
	var status unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &status) != nil {
		return false
	}
	switch uint32(status.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		return true
	}
	return false
}

// hasNoWriter takes a read lease, which the kernel refuses while a program has the file open or mapped for writing.
func hasNoWriter(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil
}

func readBootID() (string, error) {
	data, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(data), err
}

// tryLock holds a lock until file is closed.
func tryLock(file *os.File) bool { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil }

// isLockedByOther takes a lock until file is closed, unless another process prevents that. It never waits, since that
// process may be paused. A file system without locks prevents nothing.
func isLockedByOther(file *os.File, isExclusive bool) bool {
	kind := unix.LOCK_SH
	if isExclusive {
		kind = unix.LOCK_EX
	}
	return errors.Is(unix.Flock(int(file.Fd()), kind|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func setSymlinkTime(directory *os.Root, name string, modified time.Time) error {
	opened, err := directory.Open(".")
	if err != nil {
		return err
	}
	defer opened.Close()
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modified.UnixNano())}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(int(opened.Fd()), name, times, unix.AT_SYMLINK_NOFOLLOW))
}
