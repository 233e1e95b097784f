package directio

import (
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
