//go:build !linux

package directio

import "github.com/cockroachdb/pebble/v2/vfs"

// SetEnabled does nothing, because O_DIRECT is specific to Linux.
func SetEnabled(vfs.File, bool) {}

// WriteBack does nothing, because sync_file_range is specific to Linux.
func WriteBack(_ vfs.File, _, _ int64) error { return nil }

// Evict does nothing, because a node runs only on Linux.
func Evict(_ vfs.File, _, _ int64) {}
