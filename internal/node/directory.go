package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/durable"
)

const (
	formatFile          = "FORMAT"
	temporaryFormatFile = "FORMAT.tmp"
	formatVersion       = "dedupvol data format 4\n"
)

// previousFormatVersions are upgraded in place. Each layer reads or converts its own records.
var previousFormatVersions = []string{
	"dedupvol data format 1\n", "dedupvol data format 2\n", "dedupvol data format 3\n",
}

// prepareDirectory durably marks an empty directory, or one of a previous format, with
// formatVersion. It refuses any other directory that lacks that mark.
func prepareDirectory(disk vfs.FS, directory string) error {
	if err := durable.CreateDirectory(disk, directory); err != nil {
		return err
	}
	names, err := disk.List(directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, formatFile) {
		return upgradeFormat(disk, directory)
	}
	index := slices.IndexFunc(names, func(name string) bool {
		return name != temporaryFormatFile && name != "lost+found"
	})
	if index >= 0 {
		return fmt.Errorf("%w: %s is neither empty nor a data directory: it has %q and no file %s",
			core.ErrInvalid, directory, names[index], formatFile)
	}
	return writeFormat(disk, directory)
}

// upgradeFormat returns once formatVersion is durable. That precedes every other write, so a
// previous release refuses the directory before it holds anything that the release would misread.
func upgradeFormat(disk vfs.FS, directory string) error {
	path := disk.PathJoin(directory, formatFile)
	version, err := readMarker(disk, path)
	switch {
	case err != nil:
		return err
	case version == formatVersion:
		// An earlier start may have been killed between renaming the file and syncing the directory.
		return durable.SyncDirectory(disk, directory)
	case !slices.Contains(previousFormatVersions, version):
		return fmt.Errorf("%w: %s holds %.100q, but this version supports only %q and %q",
			core.ErrInvalid, path, version, previousFormatVersions, formatVersion)
	}
	// A node of a previous release that still runs holds Pebble's lock, and must be able to restart.
	lock, err := disk.Lock(disk.PathJoin(directory, "metadata", "LOCK"))
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("lock %s, which another process may be using, to upgrade its format: %w", directory, err)
	}
	return writeFormat(disk, directory)
}

func writeFormat(disk vfs.FS, directory string) error {
	path, temporaryPath := disk.PathJoin(directory, formatFile), disk.PathJoin(directory, temporaryFormatFile)
	if err := writeMarker(disk, temporaryPath, formatVersion); err != nil {
		return err
	}
	return errors.Join(disk.Rename(temporaryPath, path), durable.SyncDirectory(disk, directory))
}
