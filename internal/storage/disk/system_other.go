//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// lockFile does nothing, because a node runs only on Linux.
func lockFile(vfs.File) error { return nil }

func getDescriptorLimit() int64 { return 0 }
