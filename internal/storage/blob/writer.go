package blob

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

const (
	// deferredBlockCount blocks of an upload stay in the page cache before writeback starts, so a
	// duplicate of up to that size is discarded without reaching the disk. Later blocks bypass the
	// page cache. See journal/large-blob-io.md.
	deferredBlockCount = 64
	// bulkQueueDepth bounds the blocks of all the node's uploads in the device's queue, and thereby
	// the delay that they add to the fsync of a small blob or a Raft log.
	bulkQueueDepth = 2
)

// Writer is an unsealed large blob. It is not safe for concurrent use, and after an error it can
// only be closed.
type Writer struct {
	store         *Store
	name          string
	file          vfs.File
	size          int64
	writebackSize int64
	checkpoints   []Checkpoint
	isDirect      bool
	isFinished    bool
}

// CreateWriter starts a large blob of expectedSize bytes, which may be core.UnknownSize.
func (s *Store) CreateWriter(expectedSize int64) (*Writer, error) {
	if err := s.admitWrite(max(expectedSize, 1)); err != nil {
		return nil, err
	}
	w := &Writer{store: s, name: core.NewID[core.BlobID]().String()}
	s.mu.Lock()
	s.uploads[w.name] = struct{}{}
	s.mu.Unlock()
	var err error
	if w.file, err = s.fs.Create(w.getPath(), writeCategory); err != nil {
		return nil, errors.Join(classifyWriteError(err), w.removeUpload())
	}
	return w, nil
}

func (w *Writer) getPath() string { return w.store.joinPath(uploadDirectory, w.name) }

// AppendBlock writes the next block, given the checkpoint at its end. Only the last block may be
// shorter than BlockSize, and its checkpoint is ignored.
func (w *Writer) AppendBlock(data []byte, end Checkpoint) error {
	blockSize := w.store.config.BlockSize
	if w.isFinished || w.size%int64(blockSize) != 0 || len(data) == 0 || len(data) > blockSize {
		return fmt.Errorf("%w: cannot append %d bytes at offset %d with BlockSize %d", core.ErrInvalid, len(data), w.size, blockSize)
	}
	if err := w.store.admitWrite(int64(len(data))); err != nil {
		return err
	}
	if err := w.writeBlock(data); err != nil {
		return classifyWriteError(err)
	}
	w.size += int64(len(data))
	w.store.unsealedBytes.Add(int64(len(data)))
	if w.checkpoints = append(w.checkpoints, end); len(w.checkpoints) > deferredBlockCount {
		w.BypassPageCache()
	}
	if !w.isDirect {
		return nil
	}
	// The deferred blocks follow gradually, because a long pause would look like a stalled host.
	return w.writeBack(min(w.size, w.writebackSize+int64(blockSize)))
}

// BypassPageCache sends further blocks straight to the disk. It suits bytes that will be sealed.
func (w *Writer) BypassPageCache() { w.isDirect = true }

func (w *Writer) writeBlock(data []byte) error {
	if w.isDirect && directio.IsAligned(data, w.size) {
		w.store.bulkSlots.acquire()
		defer w.store.bulkSlots.release()
		directio.SetEnabled(w.file, true)
		defer directio.SetEnabled(w.file, false)
	}
	return directio.WriteAt(w.file, data, w.size)
}

// writeBack sends the blocks before end to the disk, one at a time. It makes nothing durable.
func (w *Writer) writeBack(end int64) error {
	step := int64(w.store.config.BlockSize)
	for w.writebackSize+step <= end {
		w.writebackSize += step
		w.store.bulkSlots.acquire()
		isFullSync, err := w.file.SyncTo(w.writebackSize)
		if err == nil && !isFullSync {
			_, err = w.file.SyncTo(w.writebackSize) // waits for the write that the first call started
		}
		w.store.bulkSlots.release()
		if err := w.store.checkSync(err); err != nil {
			return err
		}
		if isFullSync {
			w.writebackSize = w.size
		}
	}
	return nil
}

// FlushBlocks does the slow part of Seal in advance: it sends the deferred blocks to the disk, and
// calls reportProgress after each.
func (w *Writer) FlushBlocks(reportProgress func() error) (err error) {
	for step := int64(w.store.config.BlockSize); err == nil && w.writebackSize+step <= w.size; {
		if err = w.writeBack(w.writebackSize + step); err == nil {
			err = reportProgress()
		}
	}
	return err
}

// Seal makes the appended bytes a durable, pending blob. The caller vouches that they match
// key.Fingerprint. A further call with a new key.ID creates another blob from the same bytes, even
// if the first was deleted.
func (w *Writer) Seal(key Key, size int64) (core.Epoch, error) {
	if size != w.size || size == 0 {
		return 0, fmt.Errorf("seal blob %s: %d bytes were appended, expected %d", key, w.size, size)
	}
	s, path := w.store, w.store.getFilePath(key)
	s.changingBlobs.add(key)
	defer s.changingBlobs.remove(key)
	// The bytes are durable before the link exists, so adoption need not verify a file that it finds.
	err := w.finishFile(key.Fingerprint)
	if err == nil {
		err = s.fs.Link(w.getPath(), path)
	}
	if err == nil {
		err = s.syncDirectory(s.fs.PathDir(path))
	}
	if err != nil {
		return 0, errors.Join(classifyWriteError(err), s.unlinkFiles([]Key{key}))
	}
	epoch := s.config.Epochs.Now()
	err = s.updateCatalog(func(t *transaction) error {
		t.replaceRecord(key, nil, &record{Size: size, Epoch: epoch, Pending: true})
		return nil
	})
	if err != nil {
		return 0, err
	}
	return epoch, s.syncCatalog()
}

// finishFile appends the checkpoint table and the header, and syncs the file. The header has no
// blob ID or epoch, because several blobs may be links to this file.
func (w *Writer) finishFile(fingerprint core.Fingerprint) error {
	if w.isFinished {
		return nil
	}
	layout := w.store.GetLayout(fingerprint, w.size)
	trailer := make([]byte, 0, len(w.checkpoints)*entrySize+headerSize)
	for index, checkpoint := range w.checkpoints[:len(w.checkpoints)-1] {
		entry := layout.encodeEntry(int64(index), checkpoint)
		trailer = append(trailer, entry[:]...)
	}
	trailer = header{key: Key{Fingerprint: fingerprint}, size: w.size}.appendTo(trailer)
	if _, err := w.file.WriteAt(trailer, w.size); err != nil {
		return err
	}
	if err := w.writeBack(w.size); err != nil {
		return err
	}
	if err := w.store.checkSync(w.file.Sync()); err != nil {
		return err
	}
	w.isFinished, w.checkpoints = true, nil
	w.store.unsealedBytes.Add(-w.size)
	return nil
}

// Close removes the unsealed bytes. Sealed blobs remain. It must be called exactly once.
func (w *Writer) Close() error {
	if !w.isFinished {
		w.store.unsealedBytes.Add(-w.size)
	}
	return errors.Join(w.file.Close(), w.removeUpload())
}

func (w *Writer) removeUpload() error {
	err := w.store.removeFile(w.getPath())
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	delete(w.store.uploads, w.name)
	return err
}

// unlinkFiles durably removes the files of keys.
func (s *Store) unlinkFiles(keys []Key) error {
	directories := map[string]struct{}{}
	for _, key := range keys {
		path := s.getFilePath(key)
		if err := s.removeFile(path); err != nil {
			return err
		}
		directories[s.fs.PathDir(path)] = struct{}{}
	}
	// Without this sync, a crash could restore a file, and the deleted blob would be adopted.
	for directory := range directories {
		if err := s.syncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}
