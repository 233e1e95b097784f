package localtree

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// rawFile is a descriptor of a regular file. An os.File costs a finalizer and a call of the poller, and an os.Root opens
// each element of a name. For the small files of a tree, those took as long as the writes (journal/tree-cache.md).
type rawFile struct {
	descriptor int
	name       string
}

// retryInterrupted repeats call after EINTR, which the runtime's signals cause on network file systems.
func retryInterrupted(operation, name string, call func() error) error {
	for {
		if err := call(); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: name, Err: err}
		}
	}
}

func openRawFile(name string, flags int, mode fs.FileMode) (rawFile, error) {
	return openRawFileAt(unix.AT_FDCWD, name, flags, mode)
}

func openRawFileAt(directory int, name string, flags int, mode fs.FileMode) (rawFile, error) {
	file := rawFile{name: name}
	err := retryInterrupted("open", name, func() (err error) {
		file.descriptor, err = unix.Openat(directory, name, flags|unix.O_CLOEXEC, uint32(mode))
		return err
	})
	return file, err
}

func (f rawFile) Read(buffer []byte) (count int, _ error) {
	err := retryInterrupted("read", f.name, func() (err error) {
		count, err = unix.Read(f.descriptor, buffer)
		return err
	})
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return max(count, 0), err
}

func (f rawFile) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		err = retryInterrupted("write", f.name, func() error {
			count, err := unix.Write(f.descriptor, data[total:])
			if total += max(count, 0); count == 0 {
				return io.ErrShortWrite
			}
			return err
		})
	}
	return total, err
}

// Close must be called exactly once, since the descriptor may then name another file.
func (f rawFile) Close() error { return os.NewSyscallError("close", unix.Close(f.descriptor)) }

func (f rawFile) Chmod(mode fs.FileMode) error {
	return retryInterrupted("chmod", f.name, func() error { return unix.Fchmod(f.descriptor, uint32(mode)) })
}

func (f rawFile) readStatus() (fileStatus, error) {
	var status syscall.Stat_t
	err := retryInterrupted("stat", f.name, func() error { return syscall.Fstat(f.descriptor, &status) })
	return fileStatus{fs.FileMode(status.Mode).Perm(), time.Unix(status.Mtim.Unix()), extractVersion(&status)}, err
}

// stagingWriter creates entries in a staging directory. No name leads out of that: only its owner can enter it, and it gets
// its symbolic links last.
type stagingWriter struct{ directory int }

func (s *staging) newWriter() *stagingWriter { return &stagingWriter{int(s.handle.Fd())} }

func (w *stagingWriter) close() {}

func (w *stagingWriter) createDirectory(name string, mode fs.FileMode) error {
	return retryInterrupted("mkdir", name, func() error { return unix.Mkdirat(w.directory, name, uint32(mode)) })
}

func (w *stagingWriter) createFile(name string, mode fs.FileMode) (rawFile, error) {
	return openRawFileAt(w.directory, name, createFlags, mode)
}

func (w *stagingWriter) setTime(name string, modified time.Time) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modified.UnixNano())}
	return retryInterrupted("utimensat", name, func() error { return unix.UtimesNanoAt(w.directory, name, times, unix.AT_SYMLINK_NOFOLLOW) })
}
