package database

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/platform/directio"
)

const (
	walCategory vfs.DiskWriteCategory = "pebble-wal"
	// walBufferBytes bounds the unsynced bytes of a log that are only in memory.
	walBufferBytes = 256 << 10
	// maxPaddingBytes bounds the zeros that one commit pays for.
	maxPaddingBytes = 512 << 10
)

// padding is never modified.
var padding = directio.MakeBuffer(maxPaddingBytes)

// walFS opens each of Pebble's write-ahead logs as a walFile.
type walFS struct {
	vfs.FS
	// onError receives each error of a write or sync before Pebble does, which panics if it is rotating the log.
	onError func(error)
}

func (w walFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return w.newWALFile(file, 0), nil
}

// ReuseForWrite pads too, because a recycled log may be much shorter than its successor.
func (w walFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	info, err := w.Stat(oldName)
	if err != nil {
		return nil, err
	}
	file, err := w.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return w.newWALFile(file, info.Size()), nil
}

func (w walFS) Unwrap() vfs.FS { return w.FS }

// walFile is an append-only file whose sync costs one direct write and one flush of the device.
// Every Raft log waits for that sync. See journal/raft-log.md.
//
//   - Appended bytes stay in memory until a sync, or until the buffer is full. A killed process
//     therefore loses unsynced commits, as a power cut does.
//   - A partial block is written again with the next bytes. Its earlier bytes are unchanged, so any
//     mix of old and new sectors after a power cut preserves them.
//   - Zeros are written ahead of the end, because an fdatasync that only overwrites allocated blocks
//     needs no file system metadata. Recovery stops at the zeros. Pebble gets the same effect by
//     recycling logs, but only after several memtables have filled.
type walFile struct {
	vfs.File
	onError func(error)
	// buffer holds the bytes from bufferOffset, which is aligned, to the end of the log.
	buffer        []byte
	bufferOffset  int64
	isDirty       bool
	allocatedSize int64
}

func (w walFS) newWALFile(file vfs.File, allocatedSize int64) *walFile {
	directio.SetEnabled(file, true)
	buffer := directio.MakeBuffer(walBufferBytes)[:0]
	return &walFile{File: file, onError: w.onError, buffer: buffer, allocatedSize: allocatedSize}
}

func (f *walFile) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		count := min(len(remaining), walBufferBytes-len(f.buffer))
		f.buffer, remaining = append(f.buffer, remaining[:count]...), remaining[count:]
		f.isDirty = true
		if len(f.buffer) == walBufferBytes {
			if err := f.writeBuffer(); err != nil {
				return 0, f.reportError(err)
			}
		}
	}
	return len(data), nil
}

// writeBuffer writes the buffer as whole blocks, and keeps only its last block, if that is partial.
func (f *walFile) writeBuffer() error {
	if !f.isDirty {
		return nil
	}
	blocks := f.buffer[:directio.RoundUp(len(f.buffer))]
	clear(blocks[len(f.buffer):])
	if err := directio.WriteAt(f.File, blocks, f.bufferOffset); err != nil {
		return err
	}
	endOffset := f.bufferOffset + int64(len(blocks))
	completeBytes := len(f.buffer) - len(f.buffer)%directio.Alignment
	f.buffer = append(f.buffer[:0], f.buffer[completeBytes:]...)
	f.bufferOffset += int64(completeBytes)
	f.isDirty = false
	return f.writePadding(endOffset)
}

// writePadding writes zeros from endOffset if the log has grown beyond its allocated blocks.
func (f *walFile) writePadding(endOffset int64) error {
	if endOffset <= f.allocatedSize {
		return nil
	}
	size := min(endOffset, maxPaddingBytes)
	f.allocatedSize = endOffset + size
	return directio.WriteAt(f.File, padding[:size], endOffset)
}

func (f *walFile) Sync() error { return f.writeBufferAndSync(f.File.Sync) }

func (f *walFile) SyncData() error { return f.writeBufferAndSync(f.File.SyncData) }

func (f *walFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.SyncData() }

func (f *walFile) Close() error { return f.reportError(errors.Join(f.writeBuffer(), f.File.Close())) }

func (f *walFile) writeBufferAndSync(sync func() error) error {
	if err := f.writeBuffer(); err != nil {
		return f.reportError(err)
	}
	return f.reportError(sync())
}

func (f *walFile) reportError(err error) error {
	if err != nil {
		f.onError(err)
	}
	return err
}
