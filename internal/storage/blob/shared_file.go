package blob

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sharedFile is the file of the active segment. Most reads are of new blobs, and use it instead of opening the path.
type sharedFile struct {
	vfs.File
	segment uint64

	mu             sync.Mutex
	referenceCount int
}

// tryRetain adds a reference, unless the file is closed.
func (f *sharedFile) tryRetain() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.referenceCount == 0 {
		return false
	}
	f.referenceCount++
	return true
}

// Close releases one reference.
func (f *sharedFile) Close() error {
	f.mu.Lock()
	f.referenceCount--
	isLast := f.referenceCount == 0
	f.mu.Unlock()
	if isLast {
		return f.File.Close()
	}
	return nil
}

// openSharedFile is openBlobFile for a read that need not notice a change of the path. Presence checks and verifications
// must.
func (m *mount) openSharedFile(b storedBlob) (vfs.File, error) {
	if active := m.activeSegment.Load(); active != nil && active.segment == b.Extent && active.tryRetain() {
		return active, nil
	}
	return m.openBlobFile(b)
}
