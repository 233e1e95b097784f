package blob

import (
	"slices"
	"sync"
)

// readerTable holds the open Readers, one for each copy of a blob.
type readerTable struct {
	mounts *mountTable
	// openingBlobs is that of the releaser.
	openingBlobs *keySet

	mu      sync.Mutex
	readers map[Key][]*Reader
}

func newReaderTable(mounts *mountTable) *readerTable {
	return &readerTable{mounts: mounts, openingBlobs: &mounts.releaser.openingBlobs, readers: map[Key][]*Reader{}}
}

// OpenReader returns a Reader, which the caller must close once, or core.ErrContentMissing. It
// succeeds for a corrupt blob, whose other blocks may be intact, and for a deleted blob that
// another Reader still pins.
func (t *readerTable) OpenReader(key Key) (*Reader, error) {
	shared := t.shareReader(key, nil)
	if shared == nil {
		return t.openNamedCopy(key)
	}
	// Overlapping reads would otherwise keep the old position of a moved blob allocated for as long as they last.
	if row, exists, _ := t.mounts.catalog.getRecord(key); exists && row.getPosition() != shared.row.getPosition() {
		if moved, err := t.openNamedCopy(key); err == nil {
			shared.Close()
			return moved, nil
		}
	}
	return shared, nil
}

// openNamedCopy is OpenReader for the copy that the row of key names.
func (t *readerTable) openNamedCopy(key Key) (*Reader, error) {
	t.openingBlobs.add(key)
	defer t.openingBlobs.remove(key)
	var opened *Reader
	_, err := t.mounts.accessBlob(key, func(m *mount, b storedBlob) (err error) {
		opened, err = m.openCopyWith(b, m.openSharedFile)
		return err
	})
	if err != nil {
		return nil, err
	}
	shared := t.shareReader(key, opened)
	if shared != opened {
		opened.Close()
	}
	return shared, nil
}

// shareReader references the latest Reader of key, if any. Unless opened is nil, that must have the same position, and
// opened is registered if none has.
func (t *readerTable) shareReader(key Key, opened *Reader) *Reader {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, reader := range slices.Backward(t.readers[key]) {
		// The disk of an offline mount may have returned.
		if !reader.mount.isOffline() && (opened == nil || reader.row.getPosition() == opened.row.getPosition()) {
			reader.referenceCount++
			return reader
		}
	}
	if opened != nil {
		opened.readers, opened.referenceCount = t, 1
		t.readers[key] = append(t.readers[key], opened)
	}
	return opened
}

func (t *readerTable) releaseReader(r *Reader) (isLast bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.referenceCount--; r.referenceCount > 0 {
		return false
	}
	t.readers[r.key] = slices.DeleteFunc(t.readers[r.key], func(other *Reader) bool { return other == r })
	if len(t.readers[r.key]) == 0 {
		delete(t.readers, r.key)
	}
	return true
}

// isPinned reports whether a Reader may still read a copy that no row names. A false result is final.
func (t *readerTable) isPinned(b storedBlob) bool {
	// OpenReader adds to readers before it removes from openingBlobs, so this order misses no Reader.
	if t.openingBlobs.contains(b.key) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.readers[b.key], func(r *Reader) bool { return r.row.getPosition() == b.getPosition() })
}
