package blob

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cloneMutex keeps CrashClone apart from MemFS's Link and ReuseForWrite. Those take its read lock twice, and deadlock
// with a clone that starts in between.
var cloneMutex sync.Mutex

func cloneFiles(memory *vfs.MemFS, config vfs.CrashCloneCfg) *vfs.MemFS {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return memory.CrashClone(config)
}

// cloneableFS is a MemFS that cloneFiles may copy while it is in use.
type cloneableFS struct{ vfs.FS }

func (c cloneableFS) Link(oldName, newName string) error {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return c.FS.Link(oldName, newName)
}

func (c cloneableFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return c.FS.ReuseForWrite(oldName, newName, category)
}
