package blob

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/directio"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// uploadFile is an open file in the uploadDirectory of a mount, which a start empties.
type uploadFile struct {
	vfs.File
	mount    *mount
	name     string
	priority disk.Priority
	// writebackSize is the offset at which writeBack continues.
	writebackSize int64
	// linkedKey is the argument of the last linkBlob.
	linkedKey Key
}

var errDraining = fmt.Errorf("%w: the disk is draining", core.ErrUnavailable)

// createUploadFile returns an empty file if the mount has space for expectedSize bytes, and is not draining.
func (m *mount) createUploadFile(expectedSize int64, priority disk.Priority) (*uploadFile, error) {
	if err := m.admitWrite(expectedSize); err != nil {
		return nil, err
	}
	f := &uploadFile{mount: m, name: core.NewID[core.BlobID]().String(), priority: priority}
	m.mounts.mu.Lock()
	m.mounts.uploads[f.name] = m
	m.mounts.mu.Unlock()
	// RemoveDisk requires a drain, so either it counts this upload or this check fails.
	if m.isDraining() {
		f.unregisterName()
		return nil, errDraining
	}
	var err error
	if f.File, err = m.fs.Create(f.getPath(), writeCategory); err != nil {
		return nil, errors.Join(classifyWriteError(err), f.removeName())
	}
	return f, nil
}

// placeUploadFile is createUploadFile on the result of selectUploadMount.
func (t *mountTable) placeUploadFile(expectedSize int64) (*uploadFile, error) {
	for {
		file, err := t.selectUploadMount(expectedSize).createUploadFile(expectedSize, disk.Foreground)
		if !errors.Is(err, errDraining) {
			return file, err
		}
	}
}

func (f *uploadFile) getPath() string { return f.mount.joinPath(uploadDirectory, f.name) }

// getWritebackStep is large on a disk, to save seeks, and small beside the logs, to keep their syncs fast.
func (f *uploadFile) getWritebackStep() int64 {
	if f.mount.disk != nil {
		return f.mount.config.getWindowSize()
	}
	return int64(f.mount.config.BlockSize)
}

// writeBack sends the whole steps before end to the device, one at a time. It makes nothing durable.
func (f *uploadFile) writeBack(end int64) error {
	for step := f.getWritebackStep(); f.writebackSize+step <= end; f.writebackSize += step {
		if err := f.writeBackRange(f.writebackSize, step); err != nil {
			return err
		}
	}
	return nil
}

func (f *uploadFile) writeBackRange(offset, size int64) error {
	if queued, ok := f.File.(*disk.File); ok {
		return queued.WriteBack(offset, size, f.priority)
	}
	mounts := f.mount.mounts
	mounts.bulkSlots.acquire()
	defer mounts.bulkSlots.release()
	return f.mount.checkSync(directio.WriteBack(f.File, offset, size))
}

// fillPrefix writes the first size bytes of the file, of which readBlock supplies one block at a time.
func (f *uploadFile) fillPrefix(size int64, readBlock func(block []byte, offset int64) error) error {
	blockSize := int64(f.mount.config.BlockSize)
	scratch := buffer.New(int(blockSize))
	defer scratch.Release()
	suffixEnd := f.writebackSize
	f.writebackSize = 0
	for offset := int64(0); offset < size; offset += blockSize {
		block := scratch.Data[:min(blockSize, size-offset)]
		if err := readBlock(block, offset); err != nil {
			return err
		}
		if _, err := f.WriteAt(block, offset); err != nil {
			return classifyWriteError(err)
		}
		if err := f.writeBack(offset + int64(len(block))); err != nil {
			return err
		}
	}
	f.writebackSize = max(f.writebackSize, suffixEnd)
	return nil
}

// syncContents makes the file durable. All but a few of its bytes precede end.
func (f *uploadFile) syncContents(end int64) error {
	err := f.writeBack(end)
	if err == nil && f.mount.disk != nil && end > f.writebackSize { // Sync would bypass the disk's queue.
		err = f.writeBackRange(f.writebackSize, end-f.writebackSize)
	}
	if err != nil {
		return err
	}
	return f.mount.checkSync(f.Sync())
}

// linkBlob durably makes this the file of key, which must be in changingBlobs. syncContents must come
// first, so that adoption need not verify a file that it finds.
func (f *uploadFile) linkBlob(key Key) error {
	f.linkedKey = key
	m, path := f.mount, f.mount.getFilePath(key)
	err := m.fs.Link(f.getPath(), path)
	if err == nil {
		err = m.syncDirectory(m.config.FS.PathDir(path))
	}
	if err != nil {
		return errors.Join(classifyWriteError(err), m.unlinkFiles(key))
	}
	return nil
}

// Close removes the file. The links that linkBlob has made remain.
func (f *uploadFile) Close() error {
	if f.mount.disk != nil || f.writebackSize <= releaseStepSize {
		return errors.Join(f.File.Close(), f.removeName())
	}
	defer f.mount.mounts.releaser.releaseFile(f.File, f.linkedKey)
	return f.removeName()
}

func (f *uploadFile) removeName() error {
	defer f.unregisterName()
	return f.mount.removeFile(f.getPath())
}

func (f *uploadFile) unregisterName() {
	mounts := f.mount.mounts
	mounts.mu.Lock()
	defer mounts.mu.Unlock()
	delete(mounts.uploads, f.name)
}
