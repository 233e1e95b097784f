package disk

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/platform/buffer"
)

// FS is the part of vfs.FS that a Disk implements.
type FS interface {
	Create(path string, category vfs.DiskWriteCategory) (vfs.File, error)
	Open(path string, options ...vfs.OpenOption) (vfs.File, error)
	OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error)
	OpenDir(path string) (vfs.File, error)
	Link(oldPath, newPath string) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	RemoveAll(path string) error
	MkdirAll(path string, mode fs.FileMode) error
	List(path string) ([]string, error)
	Stat(path string) (vfs.FileInfo, error)
	GetDiskUsage(path string) (vfs.DiskUsage, error)
}

// Create implements FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	raw, err := runWrite(d, func() (vfs.File, error) { return d.fs.Create(path, category) })
	return d.wrapFile(path, raw, err)
}

// Open implements FS.
func (d *Disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	raw, err := runRead(d, func() (vfs.File, error) { return d.fs.Open(path, options...) })
	return d.wrapFile(path, raw, err)
}

// OpenReadWrite implements FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	raw, err := runRead(d, func() (vfs.File, error) { return d.fs.OpenReadWrite(path, category, options...) })
	return d.wrapFile(path, raw, err)
}

// OpenDir implements FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) {
	raw, err := runWrite(d, func() (vfs.File, error) { return d.fs.OpenDir(path) })
	return d.wrapFile(path, raw, err)
}

// Link implements FS.
func (d *Disk) Link(oldPath, newPath string) error {
	return d.runCommand(func() error { return d.fs.Link(oldPath, newPath) })
}

// Rename implements FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.runCommand(func() error { return d.fs.Rename(oldPath, newPath) })
}

// Remove implements FS.
func (d *Disk) Remove(path string) error {
	removePath := func() (struct{}, error) { return struct{}{}, d.fs.Remove(path) }
	_, err := runRead(d, removePath)
	if errors.Is(err, fs.ErrNotExist) { // The disk may have been mounted again just before the check of its label.
		_, err = runRead(d, removePath)
	}
	return err
}

// RemoveAll implements FS.
func (d *Disk) RemoveAll(path string) error {
	return d.runCommand(func() error { return d.fs.RemoveAll(path) })
}

// MkdirAll implements FS.
func (d *Disk) MkdirAll(path string, mode fs.FileMode) error {
	return d.runCommand(func() error {
		// Other requests fail in an empty mount point, but this one would write to it.
		if err := d.checkLabel(); err != nil {
			return err
		}
		return d.fs.MkdirAll(path, mode)
	})
}

// List implements FS.
func (d *Disk) List(path string) ([]string, error) {
	return runWrite(d, func() ([]string, error) { return d.fs.List(path) })
}

// Stat implements FS.
func (d *Disk) Stat(path string) (vfs.FileInfo, error) {
	return runRead(d, func() (vfs.FileInfo, error) { return d.fs.Stat(path) })
}

// GetDiskUsage implements FS.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := runRead(d, func() (vfs.DiskUsage, error) { return d.fs.GetDiskUsage(path) })
	if err == nil {
		d.usage.Store(&usage)
	}
	return usage, err
}

// File is the vfs.File that a Disk returns.
type File struct {
	disk *Disk
	path string
	raw  vfs.File
}

func (d *Disk) wrapFile(path string, raw vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &File{disk: d, path: path, raw: raw}, nil
}

// ReadAt implements io.ReaderAt. The request has its own buffer, because an abandoned read would otherwise overwrite
// one that its caller has reused for verified content.
func (f *File) ReadAt(destination []byte, offset int64) (int, error) {
	bounce := buffer.New(len(destination))
	count, err := runRead(f.disk, func() (int, error) { return f.raw.ReadAt(bounce.Data, offset) })
	if !errors.Is(err, ErrOffline) {
		copy(destination, bounce.Data[:count])
		bounce.Release()
	}
	return count, err
}

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	bounce := buffer.New(len(data))
	copy(bounce.Data, data)
	count, err := runWrite(f.disk, func() (int, error) { return f.raw.WriteAt(bounce.Data, offset) })
	if !errors.Is(err, ErrOffline) {
		bounce.Release()
	}
	return count, err
}

// Stat implements vfs.File.
func (f *File) Stat() (vfs.FileInfo, error) { return runRead(f.disk, f.raw.Stat) }

// Sync also confirms that no other disk was mounted in the directory when the file was opened.
func (f *File) Sync() error {
	err := f.disk.runCommand(func() error { return errors.Join(f.raw.Sync(), f.disk.checkLabel()) })
	f.disk.hasSynced.Store(err == nil)
	return err
}

// SyncData is Sync.
func (f *File) SyncData() error { return f.Sync() }

// Close succeeds on an offline disk, where it takes effect after the abandoned requests.
func (f *File) Close() error {
	closeOnce := sync.OnceValue(f.raw.Close)
	wasOnline := f.disk.Err() == nil
	err := f.disk.runCommand(closeOnce)
	if errors.Is(err, ErrOffline) {
		go func() {
			<-f.disk.idle
			_ = closeOnce()
		}()
	}
	if !wasOnline {
		return nil
	}
	return err
}

// Control returns the result of call for the file that has the descriptor of file. If file is on a Disk, call is
// a request that may be abandoned, so it must share no memory with the caller. Its error takes no disk offline.
func Control[Result any](file vfs.File, call func(raw vfs.File) (Result, error)) (Result, error) {
	if f, isOnDisk := file.(*File); isOnDisk {
		return runRequest(f.disk, func() (Result, error) { return call(f.raw) })
	}
	return call(file)
}

// Fd returns vfs.InvalidFd, because a system call on the descriptor could hang. See Control.
func (*File) Fd() uintptr { return vfs.InvalidFd }

// Read is not supported.
func (*File) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// Write is not supported.
func (*File) Write([]byte) (int, error) { return 0, errors.ErrUnsupported }

// Preallocate is not supported.
func (*File) Preallocate(_, _ int64) error { return errors.ErrUnsupported }

// Prefetch is not supported. See LoadRange.
func (*File) Prefetch(_, _ int64) error { return errors.ErrUnsupported }

// SyncTo is not supported. See WriteBack.
func (*File) SyncTo(int64) (bool, error) { return false, errors.ErrUnsupported }
