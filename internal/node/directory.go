package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	formatFile          = "FORMAT"
	temporaryFormatFile = "FORMAT.tmp"
	formatVersion       = "dedupvol data format 1\n"
)

// prepareDirectory marks an empty directory with the format version, and refuses any directory that
// has other contents without that mark.
func prepareDirectory(disk vfs.FS, directory string) error {
	if err := createDirectory(disk, directory); err != nil {
		return err
	}
	names, err := disk.List(directory)
	if err != nil {
		return err
	}
	path, temporaryPath := disk.PathJoin(directory, formatFile), disk.PathJoin(directory, temporaryFormatFile)
	if slices.Contains(names, formatFile) {
		return checkFormat(disk, path)
	}
	if index := slices.IndexFunc(names, func(name string) bool { return name != temporaryFormatFile && name != "lost+found" }); index >= 0 {
		return fmt.Errorf("%w: %s is neither empty nor a data directory: it has %q and no file %s", core.ErrInvalid, directory, names[index], formatFile)
	}
	// An earlier start may have been killed between creating the directory and syncing its parent. A
	// parent that this user cannot read holds no directory of its making.
	if err := syncDirectory(disk, disk.PathDir(directory)); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	file, err := disk.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(formatVersion))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(disk.Rename(temporaryPath, path), syncDirectory(disk, directory))
}

func checkFormat(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	version, err := io.ReadAll(io.LimitReader(file, 100))
	if err == nil && string(version) != formatVersion {
		return fmt.Errorf("%w: %s holds %q, but this version supports only %q", core.ErrInvalid, path, version, formatVersion)
	}
	return err
}

// createDirectory durably creates path and its missing parents, for the owner alone.
func createDirectory(disk vfs.FS, path string) error {
	parent := disk.PathDir(path)
	if _, err := disk.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	return errors.Join(createDirectory(disk, parent), disk.MkdirAll(path, 0o700), syncDirectory(disk, parent))
}

func syncDirectory(disk vfs.FS, path string) error {
	directory, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
