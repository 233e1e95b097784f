//go:build !linux

package directio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PunchHole fails, because fallocate is specific to Linux.
func PunchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

// Extend lengthens file to size bytes with zeros.
func Extend(file vfs.File, size int64) error {
	_, err := file.WriteAt([]byte{0}, size-1)
	return err
}

// FindData fails, because a node runs only on Linux.
func FindData(vfs.File, int64) (int64, error) { return 0, errors.ErrUnsupported }

// CountHoleBytes fails for the same reason.
func CountHoleBytes(vfs.File, int64) (int64, error) { return 0, errors.ErrUnsupported }
