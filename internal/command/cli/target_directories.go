package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// targetDirectories creates the directories of a download, and gives them their attributes after their files were written.
// It writes only through an os.Root, so no stored path or symbolic link leads outside. Only handles is safe for
// concurrent use.
type targetDirectories struct {
	handles *directoryCache
	byName  map[string]*targetDirectory
	// ordered has each directory after its parent.
	ordered []*targetDirectory
}

type targetDirectory struct {
	name   string
	parent *targetDirectory
	// isNew means that this command has created the directory.
	isNew bool
	// isModeChecked means that resetModes has visited the directory.
	isModeChecked bool
	// hasSavedEntry means that put -r found the directory with the default mode when it saved an entry at some depth.
	// hasOtherEntry means that another entry does not say so.
	hasSavedEntry, hasOtherEntry bool
	// attributes come from the directory's marker, if it has one.
	attributes localAttributes
	// newestTime is the latest modification time of an entry.
	newestTime time.Time
	// entryMutex is that of the directory's outputDirectory.
	entryMutex sync.Mutex
}

// openRoot creates the directory name if it is absent. The caller must close t.handles.
func (t *targetDirectories) openRoot(name string) error {
	_, statErr := os.Stat(name)
	if err := os.MkdirAll(name, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(name)
	if err != nil {
		return err
	}
	top := &targetDirectory{name: ".", isNew: errors.Is(statErr, fs.ErrNotExist)}
	t.handles = newDirectoryCache(root)
	t.byName = map[string]*targetDirectory{".": top}
	t.ordered = []*targetDirectory{top}
	return nil
}

// createDirectory creates the directory name and its parents. With resetsMode, it calls resetModes.
func (t *targetDirectories) createDirectory(name string, resetsMode bool) (_ *targetDirectory, err error) {
	directory := t.byName[name]
	if directory == nil {
		directory, err = t.addDirectory(name, resetsMode)
	}
	if err == nil && resetsMode {
		err = t.resetModes(directory)
	}
	return directory, err
}

func (t *targetDirectories) addDirectory(name string, resetsMode bool) (*targetDirectory, error) {
	parent, err := t.createDirectory(filepath.Dir(name), resetsMode)
	if err != nil {
		return nil, err
	}
	directory, base := &targetDirectory{name: name, parent: parent}, filepath.Base(name)
	err = t.handles.useDirectory(parent.name, func(handle *os.Root) error { return handle.Mkdir(base, 0o777) })
	if directory.isNew = err == nil; errors.Is(err, fs.ErrExist) {
		err = t.adoptEntry(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("create directory %q: %w", filepath.Join(t.handles.root.Name(), name), err)
	}
	t.byName[name], t.ordered = directory, append(t.ordered, directory)
	return directory, nil
}

// adoptEntry prepares an existing entry as directory. It replaces a symbolic link, through which the files would
// overwrite those of another directory, and fails on one that leads outside the root.
func (t *targetDirectories) adoptEntry(directory *targetDirectory) error {
	root := t.handles.root
	switch info, err := root.Lstat(directory.name); {
	case err != nil:
		return err
	case info.Mode()&fs.ModeSymlink != 0:
		_, err := root.Stat(directory.name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ELOOP) {
			return err
		}
		directory.isNew = true
		return cmp.Or(root.Remove(directory.name), root.Mkdir(directory.name, 0o777))
	case !info.IsDir():
		return syscall.ENOTDIR
	}
	return nil
}

// resetModes applies computeResetMode to directory and its parents below the root, unless their markers have a mode.
func (t *targetDirectories) resetModes(directory *targetDirectory) error {
	for ; directory.parent != nil && !directory.isModeChecked; directory = directory.parent {
		if directory.isModeChecked = true; directory.isNew || directory.attributes.hasMode {
			continue
		}
		info, err := t.handles.root.Stat(directory.name)
		if err == nil {
			err = t.updateDirectory(directory, localAttributes{hasMode: true, mode: computeResetMode(info)})
		}
		if err != nil && !errors.Is(err, fs.ErrPermission) { // Another user's directory may still be writable.
			return err
		}
	}
	return nil
}

// computeResetMode moves the permissions of existing toward the default. It gives other users no new access, and takes
// none from a shared directory, because the root of a put -r and its parents have no marker whatever their modes.
func computeResetMode(existing fs.FileInfo) fs.FileMode {
	mode := existing.Mode().Perm() | 0o700
	if selectDirectoryBits(existing) == 0 {
		mode &^= umask & 0o022
	}
	return mode
}

// applyMarker must precede the files of directory. It hides those of a private directory from the start, and makes a
// read-only one writable until finishDirectories. A root that existed keeps its attributes.
func (t *targetDirectories) applyMarker(directory *targetDirectory, attributes localAttributes) error {
	if directory.parent == nil && !directory.isNew {
		return nil
	}
	if directory.attributes = attributes; !attributes.hasMode {
		return nil
	}
	return t.updateDirectory(directory, localAttributes{hasMode: true, mode: attributes.mode | 0o700})
}

func (t *targetDirectories) updateDirectory(directory *targetDirectory, attributes localAttributes) error {
	if directory.parent == nil {
		return attributes.updateEntry(t.handles.root, directory.name)
	}
	return t.handles.useDirectory(directory.parent.name, func(parent *os.Root) error {
		return attributes.updateEntry(parent, filepath.Base(directory.name))
	})
}

func (d *targetDirectory) recordEntryTime(modified time.Time) {
	if modified.After(d.newestTime) {
		d.newestTime = modified
	}
}

// recordSavedParents takes the result of parseModeFlags for an entry of d.
func (d *targetDirectory) recordSavedParents(modeFlags string) {
	for ; d != nil; d, modeFlags = d.parent, modeFlags[:max(len(modeFlags)-1, 0)] {
		isDefault := strings.HasSuffix(modeFlags, defaultModeFlag)
		d.hasSavedEntry, d.hasOtherEntry = d.hasSavedEntry || isDefault, d.hasOtherEntry || !isDefault
	}
}

// restoreDefaultMode widens the permissions of an existing directory that was saved with the default mode.
func (t *targetDirectories) restoreDefaultMode(directory *targetDirectory) error {
	if directory.isNew || directory.parent == nil || directory.attributes.hasMode ||
		!directory.hasSavedEntry || directory.hasOtherEntry {
		return nil
	}
	info, err := t.handles.root.Stat(directory.name)
	if err == nil && info.Mode().Perm()&0o755 != 0o755 {
		mode := info.Mode().Perm() | fs.ModePerm&^umask
		err = t.updateDirectory(directory, localAttributes{hasMode: true, mode: mode})
	}
	if errors.Is(err, fs.ErrPermission) { // as in resetModes
		return nil
	}
	return err
}

// finishDirectories gives a new directory without a marker the time of its newest entry, so that it does not look
// changed to a build tool.
func (t *targetDirectories) finishDirectories() error {
	for _, directory := range slices.Backward(t.ordered) {
		if err := t.restoreDefaultMode(directory); err != nil {
			return err
		}
		attributes := directory.attributes
		if attributes.modified.IsZero() && directory.isNew {
			attributes.modified = directory.newestTime
		}
		if attributes == (localAttributes{}) {
			continue
		}
		if err := t.updateDirectory(directory, attributes); err != nil {
			return err
		}
		if directory.parent != nil {
			directory.parent.recordEntryTime(attributes.modified)
		}
	}
	return nil
}
