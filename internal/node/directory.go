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
)

// directoryFormat is the content of formatFile.
type directoryFormat struct{ active, prepared core.ClusterVersion }

var initialFormat = directoryFormat{core.MinVersion, core.MinVersion}

// String names a prepared version in a way that the release of the active one refuses, and quotes to the operator.
func (f directoryFormat) String() string {
	if f.prepared > f.active {
		return fmt.Sprintf("dedupvol data format %d, being finalized as %d\n", f.active, f.prepared)
	}
	return fmt.Sprintf("dedupvol data format %d\n", f.active)
}

// prepareDirectory returns the durable format of directory. It refuses a nonempty directory without one. An empty
// directory, or one of an earlier format, gets core.MinVersion: each layer reads or converts its own records.
func prepareDirectory(disk vfs.FS, directory string) (directoryFormat, error) {
	if err := durable.CreateDirectory(disk, directory); err != nil {
		return directoryFormat{}, err
	}
	names, err := disk.List(directory)
	if err != nil {
		return directoryFormat{}, err
	}
	if slices.Contains(names, formatFile) {
		return openFormat(disk, directory)
	}
	index := slices.IndexFunc(names, func(name string) bool {
		return name != temporaryFormatFile && name != "lost+found"
	})
	if index >= 0 {
		return directoryFormat{}, fmt.Errorf("%w: %s is neither empty nor a data directory: it has %q and no file %s",
			core.ErrInvalid, directory, names[index], formatFile)
	}
	return initialFormat, writeFormat(disk, directory, initialFormat)
}

func readFormat(disk vfs.FS, directory string) (directoryFormat, error) {
	path := disk.PathJoin(directory, formatFile)
	text, err := readMarker(disk, path)
	if err != nil {
		return directoryFormat{}, err
	}
	supported := []directoryFormat{{core.MinVersion, core.MaxVersion}}
	for version := core.Version1; version <= core.MaxVersion; version++ {
		supported = append(supported, directoryFormat{version, version})
	}
	for _, format := range supported {
		if format.String() == text {
			return format, nil
		}
	}
	return directoryFormat{}, fmt.Errorf("%w: %s holds %.100q, but this binary supports only formats %d to %d",
		core.ErrInvalid, path, text, core.Version1, core.MaxVersion)
}

// openFormat returns once a version of at least core.MinVersion is durable. That precedes every other write, so an
// earlier release refuses the directory before it holds anything that the release would misread.
func openFormat(disk vfs.FS, directory string) (directoryFormat, error) {
	format, err := readFormat(disk, directory)
	if err != nil {
		return directoryFormat{}, err
	}
	if format.active >= core.MinVersion {
		// An earlier process may have been killed between renaming the file and syncing the directory.
		return format, durable.SyncDirectory(disk, directory)
	}
	// A node of an earlier release that still runs holds Pebble's lock, and must be able to restart.
	lock, err := disk.Lock(disk.PathJoin(directory, "metadata", "LOCK"))
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return directoryFormat{}, fmt.Errorf("lock %s, which another process may be using, to upgrade its format: %w",
			directory, err)
	}
	return initialFormat, writeFormat(disk, directory, initialFormat)
}

func writeFormat(disk vfs.FS, directory string, format directoryFormat) error {
	path, temporaryPath := disk.PathJoin(directory, formatFile), disk.PathJoin(directory, temporaryFormatFile)
	if err := writeMarker(disk, temporaryPath, format.String()); err != nil {
		return err
	}
	return errors.Join(disk.Rename(temporaryPath, path), durable.SyncDirectory(disk, directory))
}
