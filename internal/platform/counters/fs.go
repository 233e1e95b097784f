package counters

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

// WrapFS returns files with counters of its writes and syncs. Their cause is the category with which the file was
// opened, or "directory".
func WrapFS(files vfs.FS) vfs.FS { return countingFS{files} }

type countingFS struct{ vfs.FS }

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return wrapFile(file, category, err)
}

func (c countingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return wrapFile(file, category, err)
}

func (c countingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.ReuseForWrite(oldName, newName, category)
	return wrapFile(file, category, err)
}

func (c countingFS) OpenDir(name string) (vfs.File, error) {
	file, err := c.FS.OpenDir(name)
	return wrapFile(file, "directory", err)
}

func (c countingFS) Unwrap() vfs.FS { return c.FS }

type countingFile struct {
	vfs.File
	bytes, syncs prometheus.Counter
}

func wrapFile(file vfs.File, category vfs.DiskWriteCategory, openErr error) (vfs.File, error) {
	if openErr != nil {
		return nil, openErr
	}
	cause := string(category)
	return &countingFile{file, diskBytes.WithLabelValues(cause), diskSyncs.WithLabelValues(cause)}, nil
}

func (f *countingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.bytes.Add(float64(count))
	return count, err
}

func (f *countingFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.bytes.Add(float64(count))
	return count, err
}

func (f *countingFile) Sync() error {
	f.syncs.Inc()
	return f.File.Sync()
}

func (f *countingFile) SyncData() error {
	f.syncs.Inc()
	return f.File.SyncData()
}

func (f *countingFile) SyncTo(length int64) (isFullSync bool, err error) {
	if isFullSync, err = f.File.SyncTo(length); isFullSync {
		f.syncs.Inc()
	}
	return isFullSync, err
}
