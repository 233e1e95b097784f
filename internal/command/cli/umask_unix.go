//go:build unix

package cli

import (
	"io/fs"
	"syscall"
)

// umask is read before any goroutine can create a file, because reading it also sets it.
var umask = readUmask()

func readUmask() fs.FileMode {
	mask := syscall.Umask(0o077)
	syscall.Umask(mask)
	return fs.FileMode(mask)
}

// hasDefaultMode reports whether a directory has the permissions of a new one, and is readable by all users.
func hasDefaultMode(directory fs.FileInfo) bool {
	mode := directory.Mode().Perm()
	return mode == fs.ModePerm&^umask && mode&0o755 == 0o755
}
