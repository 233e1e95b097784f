package database

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readCheckingFS reports each read that fails with EIO. Pebble treats only a wrong checksum as corruption, so a node
// with an unreadable sector would keep leading shards whose rows it can neither serve nor send.
type readCheckingFS struct {
	vfs.FS
	onError func(error)
}

func (c readCheckingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, c.checkError(err)
	}
	return &readCheckingFile{File: file, fs: c}, nil
}

func (c readCheckingFS) Unwrap() vfs.FS { return c.FS }

func (c readCheckingFS) checkError(err error) error {
	if errors.Is(err, syscall.EIO) {
		c.onError(err)
	}
	return err
}

type readCheckingFile struct {
	vfs.File
	fs readCheckingFS
}

func (f *readCheckingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.fs.checkError(err)
}
