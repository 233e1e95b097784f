package disk

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const mountTablePath = "/etc/fstab"

// inspection is what a directory holds. The methods that produce it must run within a request.
type inspection struct {
	exists bool
	label  label
	// unknownName is a file in a directory that has no label, if there is any.
	unknownName string
	device      vfs.DeviceID
	// isDedicated means that the file system is neither the root's nor that of the data directory.
	isDedicated bool
	// unmountedPath is a mount point at or above the directory that mountTablePath lists in vain, if any.
	unmountedPath string
}

func (d *Disk) inspectDirectory(dataDirectory string) (found inspection, err error) {
	if found.label, err = d.readLabel(); err != nil {
		return found, err
	}
	found.device = findDevice(d.fs, d.directory)
	found.isDedicated = found.device != findDevice(d.fs, "/") && found.device != findDevice(d.fs, dataDirectory)
	if found.label.disk != 0 {
		found.exists = true
		return found, nil
	}
	found.unmountedPath = findUnmountedPath(d.fs, d.directory)
	names, err := d.fs.List(d.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return found, nil
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == temporaryLabelFile || name == "lost+found" })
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

// findUnmountedPath recognizes a mount point that this node has never seen mounted.
func findUnmountedPath(files vfs.FS, directory string) string {
	table, _ := readTextFile(files, mountTablePath) // a container has none
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		// A bind mount can have the device of its parent.
		if len(fields) < 4 || strings.HasPrefix(fields[0], "#") || strings.Contains(fields[3], "bind") {
			continue
		}
		mountPoint := path.Clean(strings.ReplaceAll(fields[1], `\040`, " "))
		isAncestor := strings.HasPrefix(directory+"/", mountPoint+"/")
		if isAncestor && findDevice(files, mountPoint) == findDevice(files, path.Dir(mountPoint)) {
			return mountPoint
		}
	}
	return ""
}
