//go:build !linux

package directio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MeasureUnlinkedFile returns zero, because a node runs only on Linux.
func MeasureUnlinkedFile(vfs.File) int64 { return 0 }

// TruncateUnshared fails, because leases are specific to Linux.
func TruncateUnshared(vfs.File, int64) (bool, error) { return false, errors.ErrUnsupported }
