package blob

import (
	"sync"
)

// readerTable holds the open Readers, one for each blob.
type readerTable struct {
	mounts *mountTable
	// openingBlobs is that of the releaser.
	openingBlobs *keySet

	mu      sync.Mutex
	readers map[Key]*Reader
}

func newReaderTable(mounts *mountTable) *readerTable {
	return &readerTable{mounts: mounts, openingBlobs: &mounts.releaser.openingBlobs, readers: map[Key]*Reader{}}
}

// OpenReader returns a Reader, which the caller must close once, or core.ErrContentMissing. It
// succeeds for a corrupt blob, whose other blocks may be intact, and for a deleted blob that
// another Reader still pins.
func (t *readerTable) OpenReader(key Key) (*Reader, error) {
	if shared := t.shareReader(key, nil); shared != nil {
		return shared, nil
	}
	t.openingBlobs.add(key)
	defer t.openingBlobs.remove(key)
	var opened *Reader
	_, err := t.mounts.accessBlob(key, func(m *mount, b storedBlob) (err error) {
		opened, err = m.openCopy(b)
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

// shareReader references the Reader of key. If there is none it registers opened, which may be nil.
func (t *readerTable) shareReader(key Key, opened *Reader) *Reader {
	t.mu.Lock()
	defer t.mu.Unlock()
	reader := t.readers[key]
	if reader == nil || reader.mount.isOffline() { // The blob may have moved, or its disk returned.
		if opened == nil {
			return nil
		}
		opened.readers = t
		reader, t.readers[key] = opened, opened
	}
	reader.referenceCount++
	return reader
}

func (t *readerTable) releaseReader(r *Reader) (isLast bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r.referenceCount--
	if r.referenceCount == 0 && t.readers[r.key] == r {
		delete(t.readers, r.key)
	}
	return r.referenceCount == 0
}

// isPinned reports whether a Reader may still read a copy that no row names. A false result is final.
func (t *readerTable) isPinned(b storedBlob) bool {
	// OpenReader adds to readers before it removes from openingBlobs, so this order misses no Reader.
	if t.openingBlobs.contains(b.key) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	reader := t.readers[b.key]
	return reader != nil && reader.row.getPosition() == b.getPosition()
}
