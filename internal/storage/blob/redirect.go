package blob

import (
	"errors"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// KeepResident keeps a fragment from moving to a disk, so that no access to small content waits for a seek.
func (w *Writer) KeepResident() { w.residency = flagResident }

// RedirectToDisk continues the blob on a disk, if one has space. It suits bytes that would only be moved
// there. The blocks so far follow in FlushBlocks, because a long pause would look like a stalled host.
func (w *Writer) RedirectToDisk(priority disk.Priority) {
	size := max(w.expectedSize, w.storedSize+int64(w.store.config.BlockSize))
	if w.file.priority = priority; w.file.mount.disk != nil || w.isFinished {
		return
	}
	target := w.store.selectDisk(size, 0)
	if target == nil {
		return
	}
	file, err := target.createUploadFile(size, priority)
	if err != nil { // The disk is full or offline, which the status reports.
		return
	}
	file.writebackSize = w.getFileSize()
	w.prefix, w.prefixSize, w.file = w.file, w.getFileSize(), file
}

// movePrefix copies the bytes from before RedirectToDisk, and calls reportProgress for each block.
func (w *Writer) movePrefix(reportProgress func() error) error {
	if w.prefix == nil {
		return nil
	}
	err := w.file.fillPrefix(w.prefixSize, func(block []byte, offset int64) error {
		_, err := w.prefix.ReadAt(block, offset)
		return errors.Join(err, reportProgress())
	})
	if err != nil {
		return err
	}
	return w.closePrefix()
}

func (w *Writer) closePrefix() error {
	prefix := w.prefix
	if prefix == nil {
		return nil
	}
	w.prefix = nil
	return prefix.Close()
}
