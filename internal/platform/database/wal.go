package database

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	walCategory vfs.DiskWriteCategory = "pebble-wal"
	// maxPaddingBytes bounds the zeros that one commit pays for.
	maxPaddingBytes = 512 << 10
)

// paddingFS writes zeros ahead of the end of each write-ahead log. An fdatasync that only
// overwrites allocated blocks writes no file system metadata. Pebble gets the same effect by
// recycling logs, but only after several memtables have filled. Recovery stops at the zeros.
type paddingFS struct{ vfs.FS }

func (p paddingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return &paddedFile{File: file}, nil
}

// ReuseForWrite pads too, because a recycled log may be much shorter than its successor.
func (p paddingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	info, err := p.Stat(oldName)
	if err != nil {
		return nil, err
	}
	file, err := p.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return &paddedFile{File: file, paddedSize: info.Size()}, nil
}

func (p paddingFS) Unwrap() vfs.FS { return p.FS }

type paddedFile struct {
	vfs.File
	size       int64
	paddedSize int64
}

func (f *paddedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	if f.size += int64(count); err == nil && f.size > f.paddedSize {
		f.paddedSize = f.size + min(f.size, maxPaddingBytes)
		_, err = f.WriteAt(make([]byte, f.paddedSize-f.size), f.size)
	}
	return count, err
}
