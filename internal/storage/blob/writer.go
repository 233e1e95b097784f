package blob

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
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
	mounts *mountTable
	// file is nil while tail holds all bytes of a resident fragment.
	file *uploadFile
	// prefix, unless it is nil, holds the first prefixSize bytes, which file still lacks.
	prefix     *uploadFile
	prefixSize int64
	// segments is set only for a resident fragment.
	segments     *segmentSet
	expectedSize int64
	rawSize      int64
	storedSize   int64
	// tail holds the stored bytes after the last multiple of directio.Alignment, which are not written yet.
	tail           []byte
	blockEnds      []blockEnd
	isFinal        bool
	isDirect       bool
	isFinished     bool
	fragmentSaving int64
	// verifiedEnd is the last fast checkpoint.
	verifiedEnd Checkpoint
}

// CreateWriter starts a large blob of expectedSize bytes, which may be core.UnknownSize.
func (t *mountTable) CreateWriter(expectedSize int64) (*Writer, error) {
	file, err := t.placeUploadFile(max(expectedSize, 1))
	if err != nil {
		return nil, err
	}
	return &Writer{mounts: t, file: file, expectedSize: expectedSize, isFinal: true}, nil
}

// AppendStoredBlock writes the next block, given the checkpoint at its end. Only the last block may
// have fewer than BlockSize content bytes, and its checkpoint is not stored. A fast checkpoint is verified.
func (w *Writer) AppendStoredBlock(block StoredBlock, end Checkpoint) error {
	blockSize := w.mounts.config.BlockSize
	if w.isFinished || w.rawSize%int64(blockSize) != 0 {
		return fmt.Errorf("%w: cannot append at offset %d with BlockSize %d", core.ErrInvalid, w.rawSize, blockSize)
	}
	if err := block.checkSize(blockSize); err != nil {
		return err
	}
	if isFastCheckpoint(end) {
		if extendFastChain(w.verifiedEnd, block.Data) != end {
			return fmt.Errorf("%w: the block at offset %d does not match its checkpoint", core.ErrCorrupt, w.rawSize)
		}
		w.verifiedEnd = end
	}
	if w.file == nil {
		return w.appendResidentBlock(block, end)
	}
	return w.appendFileBlock(block, end)
}

func (w *Writer) appendFileBlock(block StoredBlock, end Checkpoint) error {
	size := int64(len(block.Data))
	if w.file.mount.disk == nil && w.mounts.selectUploadMount(size).disk != nil {
		w.continueOnDisk()
	}
	if err := w.file.mount.admitWrite(size); err != nil {
		return err
	}
	if err := w.writeBlock(block.Data); err != nil {
		return classifyWriteError(err)
	}
	w.rawSize += int64(block.RawSize)
	w.storedSize += size
	w.isFinal = w.isFinal && block.IsFinal
	w.mounts.unsealedBytes.Add(size)
	w.blockEnds = append(w.blockEnds, blockEnd{checkpoint: end, storedOffset: w.storedSize})
	if len(w.blockEnds) > deferredBlockCount {
		w.BypassPageCache()
	}
	if !w.isDirect {
		return nil
	}
	// The deferred blocks follow gradually, because a long pause would look like a stalled host.
	return w.file.writeBack(min(w.getFileSize(), w.file.writebackSize+w.file.getWritebackStep()))
}

func (w *Writer) getFileSize() int64 { return w.storedSize - int64(len(w.tail)) }

// BypassPageCache sends further blocks straight to the disk. It suits bytes that will be sealed.
func (w *Writer) BypassPageCache() { w.isDirect = true }

// writeBlock appends data to the file and to tail. Frames have any length and no padding, so all but
// aligned raw blocks are copied to make them fit for direct I/O.
func (w *Writer) writeBlock(data []byte) error {
	offset := w.getFileSize()
	if len(w.tail) > 0 || !directio.IsAligned(data, offset) {
		scratch := buffer.New(max(len(w.tail)+len(data), buffer.MinAlignedSize))
		defer scratch.Release()
		data = append(append(scratch.Data[:0], w.tail...), data...)
	}
	alignedSize := len(data) - len(data)%directio.Alignment
	w.tail = append(w.tail[:0], data[alignedSize:]...)
	if alignedSize == 0 {
		return nil
	}
	if w.isDirect && w.file.mount.disk == nil { // On a disk, the page cache collects a large transfer.
		w.mounts.bulkSlots.acquire()
		defer w.mounts.bulkSlots.release()
		directio.SetEnabled(w.file, true)
		defer directio.SetEnabled(w.file, false)
	}
	return directio.WriteAt(w.file, data[:alignedSize], offset)
}

// FlushBlocks does the slow part of Seal in advance: it sends the deferred blocks to the disk, and
// calls reportProgress after each step.
func (w *Writer) FlushBlocks(reportProgress func() error) error {
	if w.file == nil {
		return nil
	}
	err := w.movePrefix(reportProgress)
	for step := w.file.getWritebackStep(); err == nil && w.file.writebackSize+step <= w.getFileSize(); {
		if err = w.file.writeBack(w.file.writebackSize + step); err == nil {
			err = reportProgress()
		}
	}
	return err
}

// Seal makes the appended bytes a durable, pending blob. The caller guarantees that they match
// key.Fingerprint. A further call with a new key.ID creates another blob from the same bytes, even
// if the first was deleted.
func (w *Writer) Seal(key Key, size int64) (core.Epoch, error) {
	flags := newEncodingFlags(w.storedSize < w.rawSize, w.isFinal)
	return w.sealBlob(key, w.mounts.config.getLayout(key.Fingerprint, size), flags)
}

// SetFragmentSaving adds byteCount to Usage.SavedBytes for each fragment that is sealed afterwards: its share
// of what the compression of the content saved. The adoption of a file or a rescan of a disk resets it.
func (w *Writer) SetFragmentSaving(byteCount int64) { w.fragmentSaving = byteCount }

// SealFragment is Seal for opaque bytes that belong to the content key.Fingerprint, and were appended
// as raw blocks. digest must come from a FragmentHasher, and is verified if it is fast. They are never compressed.
// key.ID must come from NewFragmentID.
func (w *Writer) SealFragment(key Key, digest core.Fingerprint, size int64) (core.Epoch, error) {
	if w.storedSize != w.rawSize {
		return 0, fmt.Errorf("%w: fragment %s has compressed blocks", core.ErrInvalid, key)
	}
	if isFastCheckpoint(digest) && digest != w.verifiedEnd {
		return 0, fmt.Errorf("%w: the blocks of fragment %s do not match its digest %s", core.ErrCorrupt, key, digest)
	}
	flags := flagFragment | flagFinal
	if w.segments != nil {
		flags = residentFlags
	}
	return w.sealBlob(key, w.mounts.config.getLayout(digest, size), flags)
}

func (w *Writer) sealBlob(key Key, layout Layout, flags encodingFlags) (core.Epoch, error) {
	if layout.Size != w.rawSize || layout.Size == 0 {
		return 0, fmt.Errorf("seal blob %s: %d bytes were appended, expected %d", key, w.rawSize, layout.Size)
	}
	if (w.segments != nil) != flags.has(flagResident) {
		return 0, fmt.Errorf("%w: blob %s is resident, and no fragment", core.ErrInvalid, key)
	}
	if w.file == nil {
		return w.sealRecord(key, layout.Fingerprint)
	}
	return w.sealFile(key, layout, flags)
}

func (w *Writer) sealFile(key Key, layout Layout, flags encodingFlags) (core.Epoch, error) {
	w.mounts.changingBlobs.add(key)
	defer w.mounts.changingBlobs.remove(key)
	if err := w.finishFile(layout, flags); err != nil {
		return 0, classifyWriteError(err)
	}
	if err := w.file.linkBlob(key); err != nil {
		return 0, err
	}
	m := w.file.mount
	epoch := m.config.Epochs.Now()
	row := record{StoredSize: w.storedSize, SavedBytes: w.rawSize - w.storedSize, Encoding: flags, Disk: m.id}
	row.Epoch, row.Pending = epoch, true
	if flags.has(flagFragment) {
		row.SavedBytes = w.fragmentSaving
	}
	err := m.catalog.updateCatalog(func(t *transaction) error {
		if m.isOffline() { // The disk may have been removed.
			return m.disk.Err()
		}
		t.replaceRecord(key, nil, &row)
		return nil
	})
	if err != nil {
		return 0, err
	}
	m.queueMove(row)
	return epoch, m.catalog.syncCatalog()
}

// finishFile appends the tail and the trailer, and syncs the file.
func (w *Writer) finishFile(layout Layout, flags encodingFlags) error {
	if w.isFinished {
		return nil
	}
	if err := w.movePrefix(func() error { return nil }); err != nil {
		return err
	}
	rest := slices.Concat(w.tail, encodeTrailer(layout, flags, w.blockEnds))
	if _, err := w.file.WriteAt(rest, w.getFileSize()); err != nil {
		return err
	}
	if err := w.file.syncContents(w.getFileSize()); err != nil {
		return err
	}
	w.finishBlob()
	return nil
}

// finishBlob ends the appends. It is idempotent.
func (w *Writer) finishBlob() {
	if !w.isFinished {
		w.isFinished, w.blockEnds = true, nil
		w.mounts.unsealedBytes.Add(-w.storedSize)
	}
}

// Close removes the unsealed bytes. Sealed blobs remain. It must be called exactly once.
func (w *Writer) Close() error {
	if w.finishBlob(); w.file == nil {
		return nil
	}
	return errors.Join(w.file.Close(), w.closePrefix())
}
