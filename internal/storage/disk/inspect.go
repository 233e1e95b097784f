package disk

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inspection is what a directory holds. The methods that produce it must run within a request.
type inspection struct {
	exists bool
	label  label
	// unknownName is a file in a directory that has no label, if there is any.
	unknownName string
	device      vfs.DeviceID
	// isDedicated means that the file system is neither the root's nor that of the data directory.
	isDedicated bool
}

func (d *Disk) inspectDirectory(dataDirectory string) (found inspection, err error) {
	if found.label, err = d.readLabel(); err != nil {
		return found, err
	}
	found.device = findDevice(d.fs, d.directory)
	isShared := found.device == findDevice(d.fs, "/") || found.device == findDevice(d.fs, dataDirectory)
	found.isDedicated = !isShared || found.device == vfs.DeviceID{} // A file system in memory has no device.
	if found.label.disk != 0 {
		found.exists = true
		return found, nil
	}
	names, err := d.fs.List(d.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return found, nil
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == temporaryLabelFile || name == "lost+found"
	})
	if found.exists = true; len(names) > 0 {
		found.unknownName = slices.Min(names)
	}
	return found, err
}

// findDevice returns the device of directory, or of its nearest ancestor that exists.
func findDevice(files vfs.FS, directory string) vfs.DeviceID {
	info, err := files.Stat(directory)
	if err == nil {
		return info.DeviceID()
	}
	if parent := files.PathDir(directory); parent != directory {
		return findDevice(files, parent)
	}
	return vfs.DeviceID{}
}
