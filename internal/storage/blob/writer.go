package blob

import (
	"errors"
	"fmt"
	"slices"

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
	store      *Store
	name       string
	file       vfs.File
	rawSize    int64
	storedSize int64
	// tail holds the stored bytes after the last multiple of directio.Alignment, which are not written yet.
	tail          []byte
	writebackSize int64
	blockEnds     []blockEnd
	isFinal       bool
	isDirect      bool
	isFinished    bool
}

// CreateWriter starts a large blob of expectedSize bytes, which may be core.UnknownSize.
func (s *Store) CreateWriter(expectedSize int64) (*Writer, error) {
	if err := s.admitWrite(max(expectedSize, 1)); err != nil {
		return nil, err
	}
	w := &Writer{store: s, name: core.NewID[core.BlobID]().String(), isFinal: true}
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

// AppendBlock is AppendStoredBlock for a fragment, or for content whose compression is left to the store.
func (w *Writer) AppendBlock(data []byte, end Checkpoint) error {
	return w.AppendStoredBlock(NewRawBlock(data), end)
}

// AppendStoredBlock writes the next block, given the checkpoint at its end. Only the last block may
// have fewer than BlockSize content bytes, and its checkpoint is ignored.
func (w *Writer) AppendStoredBlock(block StoredBlock, end Checkpoint) error {
	blockSize := w.store.config.BlockSize
	if w.isFinished || w.rawSize%int64(blockSize) != 0 {
		return fmt.Errorf("%w: cannot append at offset %d with BlockSize %d", core.ErrInvalid, w.rawSize, blockSize)
	}
	if err := block.checkSize(blockSize); err != nil {
		return err
	}
	size := int64(len(block.Data))
	if err := w.store.admitWrite(size); err != nil {
		return err
	}
	if err := w.writeBlock(block.Data); err != nil {
		return classifyWriteError(err)
	}
	w.rawSize += int64(block.RawSize)
	w.storedSize += size
	w.isFinal = w.isFinal && block.IsFinal
	w.store.unsealedBytes.Add(size)
	w.blockEnds = append(w.blockEnds, blockEnd{checkpoint: end, storedOffset: w.storedSize})
	if len(w.blockEnds) > deferredBlockCount {
		w.BypassPageCache()
	}
	if !w.isDirect {
		return nil
	}
	// The deferred blocks follow gradually, because a long pause would look like a stalled host.
	return w.writeBack(min(w.getFileSize(), w.writebackSize+int64(blockSize)))
}

func (w *Writer) getFileSize() int64 { return w.storedSize - int64(len(w.tail)) }

// BypassPageCache sends further blocks straight to the disk. It suits bytes that will be sealed.
func (w *Writer) BypassPageCache() { w.isDirect = true }

// writeBlock appends data to the file and to tail. Frames have any length and no padding, so all but
// aligned raw blocks are copied to make them fit for direct I/O.
func (w *Writer) writeBlock(data []byte) error {
	offset := w.getFileSize()
	if len(w.tail) > 0 || !directio.IsAligned(data, offset) {
		scratch := getScratchBuffer(w.store.config.BlockSize)
		defer scratchPool.Put(scratch)
		data = append(append((*scratch)[:0], w.tail...), data...)
	}
	alignedSize := len(data) - len(data)%directio.Alignment
	w.tail = append(w.tail[:0], data[alignedSize:]...)
	if alignedSize == 0 {
		return nil
	}
	if w.isDirect {
		w.store.bulkSlots.acquire()
		defer w.store.bulkSlots.release()
		directio.SetEnabled(w.file, true)
		defer directio.SetEnabled(w.file, false)
	}
	return directio.WriteAt(w.file, data[:alignedSize], offset)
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
			w.writebackSize = w.getFileSize()
		}
	}
	return nil
}

// FlushBlocks does the slow part of Seal in advance: it sends the deferred blocks to the disk, and
// calls reportProgress after each.
func (w *Writer) FlushBlocks(reportProgress func() error) (err error) {
	for step := int64(w.store.config.BlockSize); err == nil && w.writebackSize+step <= w.getFileSize(); {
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
	flags := newEncodingFlags(w.storedSize < w.rawSize, w.isFinal)
	return w.sealFile(key, w.store.GetLayout(key.Fingerprint, size), flags)
}

// SealFragment is Seal for opaque bytes that belong to the content key.Fingerprint, and were appended
// with AppendBlock. The caller vouches that digest is their SHA-256. They are never compressed.
func (w *Writer) SealFragment(key Key, digest core.Fingerprint, size int64) (core.Epoch, error) {
	if w.storedSize != w.rawSize {
		return 0, fmt.Errorf("%w: fragment %s has compressed blocks", core.ErrInvalid, key)
	}
	return w.sealFile(key, w.store.GetLayout(digest, size), flagFragment|flagFinal)
}

func (w *Writer) sealFile(key Key, layout Layout, flags encodingFlags) (core.Epoch, error) {
	if layout.Size != w.rawSize || layout.Size == 0 {
		return 0, fmt.Errorf("seal blob %s: %d bytes were appended, expected %d", key, w.rawSize, layout.Size)
	}
	s, path := w.store, w.store.getFilePath(key)
	s.changingBlobs.add(key)
	defer s.changingBlobs.remove(key)
	// The bytes are durable before the link exists, so adoption need not verify a file that it finds.
	err := w.finishFile(layout, flags)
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
	row := record{StoredSize: w.storedSize, SavedBytes: w.rawSize - w.storedSize, Encoding: flags, Epoch: epoch, Pending: true}
	err = s.updateCatalog(func(t *transaction) error {
		t.replaceRecord(key, nil, &row)
		return nil
	})
	if err != nil {
		return 0, err
	}
	return epoch, s.syncCatalog()
}

// finishFile appends the tail and the trailer, and syncs the file.
func (w *Writer) finishFile(layout Layout, flags encodingFlags) error {
	if w.isFinished {
		return nil
	}
	rest := slices.Concat(w.tail, encodeTrailer(layout, flags, w.blockEnds))
	if _, err := w.file.WriteAt(rest, w.getFileSize()); err != nil {
		return err
	}
	if err := w.writeBack(w.getFileSize()); err != nil {
		return err
	}
	if err := w.store.checkSync(w.file.Sync()); err != nil {
		return err
	}
	w.isFinished, w.blockEnds = true, nil
	w.store.unsealedBytes.Add(-w.storedSize)
	return nil
}

// Close removes the unsealed bytes. Sealed blobs remain. It must be called exactly once.
func (w *Writer) Close() error {
	if !w.isFinished {
		w.store.unsealedBytes.Add(-w.storedSize)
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
