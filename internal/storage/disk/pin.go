package disk

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pinnedFileCount covers all disks, because they share the limit on the descriptors of the process.
var pinnedFileCount atomic.Int64

// pinTable holds open files by their paths. Its zero value is empty.
type pinTable struct {
	mu    sync.Mutex
	files map[string]vfs.File
}

// PinFile keeps the file at path open until UnpinFile, or until the disk is offline. The kernel then keeps its
// inode and directory entry in memory, so that Stat and Open need no seek. It does nothing if the file is pinned
// or cannot be opened, or if half of the descriptors are pinned.
func (d *Disk) PinFile(path string) {
	if d.pins.contains(path) || pinnedFileCount.Load() >= getDescriptorLimit()/2 {
		return
	}
	_, _ = runRequest(d, func() (struct{}, error) {
		file, err := d.fs.Open(path)
		if err == nil {
			d.pins.replaceFile(path, file)
		}
		return struct{}{}, err
	})
}

// UnpinFile undoes PinFile, if there was any. A removed file keeps its space while it is pinned.
func (d *Disk) UnpinFile(path string) {
	_, _ = runRequest(d, func() (struct{}, error) {
		d.pins.replaceFile(path, nil)
		return struct{}{}, nil
	})
}

func (t *pinTable) contains(path string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[path] != nil
}

// replaceFile closes the previous file of path. Nil stands for no file.
func (t *pinTable) replaceFile(path string, file vfs.File) {
	t.mu.Lock()
	previous := t.files[path]
	delete(t.files, path)
	if file != nil {
		if t.files == nil {
			t.files = map[string]vfs.File{}
		}
		t.files[path] = file
		pinnedFileCount.Add(1)
	}
	t.mu.Unlock()
	if previous != nil {
		pinnedFileCount.Add(-1)
		_ = previous.Close() // read-only
	}
}

// closeFiles requires that the disk has no request in progress.
func (t *pinTable) closeFiles() {
	t.mu.Lock()
	files := t.files
	t.files = nil
	t.mu.Unlock()
	pinnedFileCount.Add(-int64(len(files)))
	for _, file := range files {
		_ = file.Close() // read-only
	}
}
