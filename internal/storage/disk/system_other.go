//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// lockFile does nothing, because a node runs only on Linux.
func lockFile(vfs.File) error { return nil }

func getDescriptorLimit() int64 { return 0 }

// HasOtherOwner returns false, because a node runs only on Linux.
func HasOtherOwner(vfs.FileInfo) bool { return false }

func identifyFile(vfs.FileInfo) fileIdentity { return fileIdentity{} }

type unmountWatch struct{}

func watchUnmount(vfs.File) *unmountWatch { return nil }
func (*unmountWatch) pollUnmount() bool   { return false }
func (*unmountWatch) close()              {}
