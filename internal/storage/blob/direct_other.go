//go:build !linux

package blob

import "github.com/cockroachdb/pebble/v2/vfs"

// setDirectIO does nothing, because O_DIRECT is specific to Linux.
func setDirectIO(vfs.File, bool) {}
