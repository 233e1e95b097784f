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
	formatTemplate      = "dedupvol data format %d\n"

	// oldestFormat and the other formats below core.MinVersion are upgraded in place. Each layer reads or converts its
	// own records.
	oldestFormat core.ClusterVersion = 1
)

// prepareDirectory returns the durable version of directory. It marks an empty directory, or one of an earlier format,
// with core.MinVersion, and refuses any other directory that lacks a mark.
func prepareDirectory(disk vfs.FS, directory string) (core.ClusterVersion, error) {
	if err := durable.CreateDirectory(disk, directory); err != nil {
		return 0, err
	}
	names, err := disk.List(directory)
	if err != nil {
		return 0, err
	}
	if slices.Contains(names, formatFile) {
		return openFormat(disk, directory)
	}
	index := slices.IndexFunc(names, func(name string) bool {
		return name != temporaryFormatFile && name != "lost+found"
	})
	if index >= 0 {
		return 0, fmt.Errorf("%w: %s is neither empty nor a data directory: it has %q and no file %s",
			core.ErrInvalid, directory, names[index], formatFile)
	}
	return core.MinVersion, writeFormat(disk, directory, core.MinVersion)
}

func readFormat(disk vfs.FS, directory string) (core.ClusterVersion, error) {
	path := disk.PathJoin(directory, formatFile)
	text, err := readMarker(disk, path)
	if err != nil {
		return 0, err
	}
	for version := oldestFormat; version <= core.MaxVersion; version++ {
		if text == fmt.Sprintf(formatTemplate, version) {
			return version, nil
		}
	}
	return 0, fmt.Errorf("%w: %s holds %.100q, but this binary supports only formats %d to %d",
		core.ErrInvalid, path, text, oldestFormat, core.MaxVersion)
}

// openFormat returns once a version of at least core.MinVersion is durable. That precedes every other write, so an
// earlier release refuses the directory before it holds anything that the release would misread.
func openFormat(disk vfs.FS, directory string) (core.ClusterVersion, error) {
	version, err := readFormat(disk, directory)
	if err != nil {
		return 0, err
	}
	if version >= core.MinVersion {
		// An earlier process may have been killed between renaming the file and syncing the directory.
		return version, durable.SyncDirectory(disk, directory)
	}
	// A node of an earlier release that still runs holds Pebble's lock, and must be able to restart.
	lock, err := disk.Lock(disk.PathJoin(directory, "metadata", "LOCK"))
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("lock %s, which another process may be using, to upgrade its format: %w", directory, err)
	}
	return core.MinVersion, writeFormat(disk, directory, core.MinVersion)
}

func writeFormat(disk vfs.FS, directory string, version core.ClusterVersion) error {
	path, temporaryPath := disk.PathJoin(directory, formatFile), disk.PathJoin(directory, temporaryFormatFile)
	if err := writeMarker(disk, temporaryPath, fmt.Sprintf(formatTemplate, version)); err != nil {
		return err
	}
	return errors.Join(disk.Rename(temporaryPath, path), durable.SyncDirectory(disk, directory))
}
