//go:build unix

package cli

import (
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// descriptorPattern matches the name of a file descriptor. Its groups are the process ID, if any, and the number.
var descriptorPattern = regexp.MustCompile(`^/(?:dev|proc/(\d+)(?:/task/\d+)?)/fd/(\d{1,9})$`)

// openDescriptor returns nil unless name, whose directory has no symbolic link, is that of a file descriptor.
func openDescriptor(name string) (*os.File, error) {
	match := descriptorPattern.FindStringSubmatch(name)
	if match == nil {
		return nil, nil
	}
	if ownID, _ := os.Readlink("/proc/self"); match[1] != "" && match[1] != ownID {
		return os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
	}
	number, _ := strconv.Atoi(match[2])
	// This process opens its own descriptors with FD_CLOEXEC, which no inherited one has.
	if flags, err := unix.FcntlInt(uintptr(number), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EBADF}
	}
	duplicate, err := syscall.Dup(number) // Opening the name would not share the offset.
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(duplicate), name), nil
}

func hasOtherHardLinks(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }
