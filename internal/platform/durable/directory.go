// Package durable makes changes to directories survive a power cut.
package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory durably creates path and its missing parents, for the owner alone.
func CreateDirectory(files vfs.FS, path string) error {
	parent := files.PathDir(path)
	_, err := files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		err = errors.Join(CreateDirectory(files, parent), files.MkdirAll(path, 0o700))
	}
	if err != nil {
		return err
	}
	// An earlier process may have been killed between creating path and syncing its parent. A parent
	// that this user cannot read holds no directory of its making.
	if err := SyncDirectory(files, parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(files vfs.FS, path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
