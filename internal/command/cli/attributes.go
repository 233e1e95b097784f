package cli

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// fileTypeKey is the metadata that marks an executable, or a symbolic link stored as its target.
	fileTypeKey    = "file-type"
	executableType = "executable"
	symlinkType    = "symlink"
)

func addFileType(options client.WriteOptions, mode fs.FileMode) client.WriteOptions {
	metadata := map[string]string{}
	maps.Copy(metadata, options.Metadata)
	if mode&fs.ModeSymlink != 0 {
		metadata[fileTypeKey] = symlinkType
	} else if mode.IsRegular() && mode&0o100 != 0 {
		metadata[fileTypeKey] = executableType
	}
	options.Metadata = metadata
	return options
}

// addSavedAttributes is addFileType for an entry of a tree, which also keeps its permissions and its time.
func addSavedAttributes(options client.WriteOptions, info fs.FileInfo) client.WriteOptions {
	options = addFileType(options, info.Mode())
	if info.Mode()&fs.ModeSymlink != 0 {
		return options
	}
	options.Metadata[core.FileTimeName] = info.ModTime().UTC().Format(time.RFC3339Nano)
	if runtime.GOOS != "windows" { // There, every file claims to be writable by all users.
		options.Metadata[core.FileModeName] = strconv.FormatUint(uint64(info.Mode().Perm()), 8)
	}
	return options
}

// isDirectoryMarker reports whether file stands for a directory, as in S3 tools.
func isDirectoryMarker(file *client.File) bool {
	return file.Tree == nil && core.IsDirectoryMarker(core.Path(file.Path), file.Size)
}

// isSavedRecursively reports whether put -r has saved file.
func isSavedRecursively(file *client.File) bool {
	return file.Metadata[core.FileModeName] != "" || isSymlink(file)
}

// localAttributes describes the local file to make of a stored one.
type localAttributes struct {
	isExecutable bool
	// mode is valid if hasMode is set, and modified if it is nonzero.
	hasMode  bool
	mode     fs.FileMode
	modified time.Time
}

func parseFileType(file *client.File) localAttributes {
	return localAttributes{isExecutable: file.Metadata[fileTypeKey] == executableType}
}

// parseSavedAttributes ignores malformed values, and never yields the setuid, setgid or sticky bit.
func parseSavedAttributes(file *client.File) localAttributes {
	attributes := parseFileType(file)
	if bits, err := strconv.ParseUint(file.Metadata[core.FileModeName], 8, 32); err == nil {
		attributes.hasMode, attributes.mode = true, fs.FileMode(bits).Perm()
	}
	if modified, err := time.Parse(time.RFC3339Nano, file.Metadata[core.FileTimeName]); err == nil {
		attributes.modified = clampFileTime(modified)
	}
	return attributes
}

// clampFileTime limits modified to the years 1678 to 2262, beyond which os.Chtimes overflows.
func clampFileTime(modified time.Time) time.Time {
	epoch := time.Unix(0, 0)
	return epoch.Add(modified.Sub(epoch)) // Sub saturates.
}

// deriveMode returns the permissions of a file without a stored mode that replaces one with the mode existing.
func (a localAttributes) deriveMode(existing fs.FileMode) fs.FileMode {
	mode := existing & 0o666 // A private file stays private.
	if a.isExecutable {
		mode |= mode & 0o444 >> 2
	}
	return mode
}

// updateEntry gives the attributes to the file or directory name, where they differ.
func (a localAttributes) updateEntry(root *os.Root, name string) error {
	info, err := root.Stat(name)
	if err != nil {
		return err
	}
	if mode := a.chooseMode(info); mode != info.Mode().Perm() {
		err = root.Chmod(name, mode|selectDirectoryBits(info))
	}
	if a.changesTime(info) {
		err = errors.Join(err, root.Chtimes(name, time.Time{}, a.modified))
	}
	return err
}

// chooseMode returns the permissions that updateEntry gives to existing.
func (a localAttributes) chooseMode(existing fs.FileInfo) fs.FileMode {
	mode := existing.Mode().Perm()
	if a.hasMode {
		mode = a.mode
	} else if !existing.IsDir() && a.isExecutable != (mode&0o100 != 0) {
		mode = a.deriveMode(mode)
	}
	return mode
}

func (a localAttributes) changesTime(existing fs.FileInfo) bool {
	return !a.modified.IsZero() && !a.modified.Equal(existing.ModTime())
}

// selectDirectoryBits returns the bits of a local directory that a change of its permissions must keep.
func selectDirectoryBits(info fs.FileInfo) fs.FileMode {
	if !info.IsDir() {
		return 0
	}
	return info.Mode() & (fs.ModeSetgid | fs.ModeSticky)
}
