//go:build !linux

package blob

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// punchHole fails, because fallocate is specific to Linux.
func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }
