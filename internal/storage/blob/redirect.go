package blob

import (
	"errors"

	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// RedirectToDisk suits bytes that would only be moved to a disk. It continues the blob there if it is too large for
// an extent. A smaller one is sealed in Config.Directory, and then shares its seek and its sync with many others.
func (w *Writer) RedirectToDisk(priority disk.Priority) {
	if w.file.priority = priority; w.expectedSize > w.mounts.config.getMaxRunSize() {
		w.continueOnDisk()
	}
}

// continueOnDisk does nothing unless a disk has space. The blocks so far follow in FlushBlocks, because a long
// pause would look like a stalled host.
func (w *Writer) continueOnDisk() {
	if w.file.mount.disk != nil || w.isFinished {
		return
	}
	size := max(w.expectedSize, w.storedSize+int64(w.mounts.config.BlockSize))
	target := w.mounts.selectDisk(size, 0)
	if target == nil {
		return
	}
	file, err := target.createUploadFile(size, w.file.priority)
	if err != nil { // The disk is full or offline, which the status reports.
		return
	}
	file.writebackSize = w.getFileSize()
	w.prefix, w.prefixSize, w.file = w.file, w.getFileSize(), file
}

// movePrefix copies the bytes from before continueOnDisk, and calls reportProgress for each block.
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
