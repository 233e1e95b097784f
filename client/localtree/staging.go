package localtree

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// stagingPrefix begins the name of a directory that an extraction is writing, or has left behind.
const stagingPrefix = ".dedupvol-incomplete-"

// staging is a private directory inside the target of an extraction, or beside a target that is absent.
type staging struct {
	// outer contains it under name.
	outer *os.Root
	name  string
	// prefix is that of the names of all staging directories for the same target.
	prefix string
	root   *os.Root
	// handle is root as a descriptor. Unlike lock, it is open on every file system.
	handle *os.File
	// lock tells other extractions that it is in use.
	lock *os.File
	// absentName is the name of the target in outer, or empty if outer is the target.
	absentName string
	// isMerging means that the target may have a part of the tree.
	isMerging bool
}

func createStaging(target string) (_ *staging, err error) {
	s := &staging{}
	if s.outer, err = os.OpenRoot(target); errors.Is(err, fs.ErrNotExist) {
		// filepath.Dir would resolve a ".." lexically, which differs after a symbolic link.
		parent, name := filepath.Split(strings.TrimRight(strings.TrimSuffix(filepath.ToSlash(target), "/."), "/"))
		if s.absentName, err = name, os.MkdirAll(cmp.Or(parent, "."), 0o777); err == nil {
			s.outer, err = os.OpenRoot(cmp.Or(parent, "."))
		}
	}
	if err != nil {
		return nil, err
	}
	s.prefix = fmt.Sprintf("%s%08x-", stagingPrefix, crc32.ChecksumIEEE([]byte(s.absentName)))
	s.name = s.prefix + rand.Text()
	// It gets its name once it is locked, or another extraction could take it for an abandoned one.
	unlockedName := ".dedupvol-" + rand.Text()
	if err = s.outer.Mkdir(unlockedName, 0o700); err == nil {
		s.lock, err = s.outer.Open(unlockedName)
	}
	if err == nil {
		err = s.lockAndRename(unlockedName)
	}
	if err == nil {
		s.root, err = s.outer.OpenRoot(s.name)
	}
	if err == nil {
		s.handle, err = s.root.Open(".")
	}
	if err != nil {
		_ = s.outer.Remove(unlockedName)
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *staging) lockAndRename(unlockedName string) error {
	if !tryLock(s.lock) {
		_ = s.lock.Close() // Windows cannot rename an open directory.
	}
	return s.outer.Rename(unlockedName, s.name)
}

// findKeptModeBits creates a file with all permission bits, and returns those that it has got. Subdirectories inherit the
// default ACL, so the result holds for all entries.
func (s *staging) findKeptModeBits() (fs.FileMode, error) {
	probe, err := s.root.OpenFile(stagingPrefix, createFlags, fs.ModePerm)
	if err != nil {
		return 0, err
	}
	info, err := probe.Stat()
	if err = errors.Join(err, probe.Close(), s.root.Remove(stagingPrefix)); err != nil {
		return 0, err
	}
	return info.Mode().Perm(), nil
}

// close removes the staging directory, unless it marks a target that has a part of the tree.
func (s *staging) close() {
	s.closeRoot()
	if !s.isMerging {
		_ = removeAll(s.outer, s.name) // Otherwise the next extraction does.
	}
	_ = s.lock.Close()
	_ = s.outer.Close()
}

// closeRoot may be repeated. Windows can neither rename nor remove an open directory.
func (s *staging) closeRoot() {
	if _ = s.handle.Close(); s.root != nil {
		_ = s.root.Close()
	}
}

// commit moves the entries into the target, and calls finish for directories in reverse. The first is the root.
func (s *staging) commit(
	finish func(parent *os.Root, name string, directory *extractedDirectory) error, directories []*extractedDirectory,
) error {
	finishSubdirectories := func(root *os.Root) error {
		cursor := directoryCursor{root: root}
		defer cursor.close()
		for _, directory := range slices.Backward(directories[1:]) {
			parent, err := cursor.open(filepath.Dir(directory.name))
			if err == nil {
				err = finish(parent, filepath.Base(directory.name), directory)
			}
			if err != nil {
				return fmt.Errorf("set the attributes of %q: %w", directory.name, err)
			}
		}
		return nil
	}
	if s.absentName != "" {
		err := finishSubdirectories(s.root)
		if s.closeRoot(); err == nil {
			err = finish(s.outer, s.name, directories[0])
		}
		if err == nil {
			err = s.outer.Rename(s.name, s.absentName)
		}
		if err == nil {
			s.removeAbandoned()
		}
		return err
	}
	names, err := listNames(s.outer)
	if err != nil {
		return err
	}
	s.isMerging = true
	// A directory without write permission cannot be moved, so the modes follow the merge.
	if err := mergeDirectory(s.outer, s.name, "."); err != nil {
		return err
	}
	if err := finishSubdirectories(s.outer); err != nil {
		return err
	}
	s.closeRoot()
	if err := removeAll(s.outer, s.name); err != nil {
		return err
	}
	s.removeAbandoned()
	if slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, stagingPrefix) }) {
		return nil // A directory that has other uses, such as /tmp, keeps its mode.
	}
	return finish(s.outer, ".", directories[0])
}

// mergeDirectory moves the entries of source into the directory target. It replaces symbolic links, and follows none.
func mergeDirectory(root *os.Root, source, target string) error {
	entries, err := fs.ReadDir(root.FS(), filepath.ToSlash(source))
	for _, entry := range entries {
		if err == nil {
			err = mergeEntry(root, filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name()), entry.IsDir())
		}
	}
	return err
}

func mergeEntry(root *os.Root, source, target string, isDirectory bool) error {
	existing, err := root.Lstat(target)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case existing.IsDir() && isDirectory:
		if existing.Mode()&0o700 != 0o700 {
			_ = root.Chmod(target, existing.Mode()|0o700) // Another user's directory may still be writable.
		}
		return mergeDirectory(root, source, target)
	case existing.IsDir() || isDirectory:
		if err := root.Remove(target); err != nil {
			return fmt.Errorf("replace %q, which has another type: %w", target, err)
		}
	}
	return root.Rename(source, target)
}

// removeAbandoned removes the staging directories that earlier extractions into the same target have left.
func (s *staging) removeAbandoned() {
	names, _ := listNames(s.outer)
	for _, name := range names {
		if !strings.HasPrefix(name, s.prefix) {
			continue
		}
		if lock, err := s.outer.OpenFile(name, readFlags, 0); err == nil {
			if tryLock(lock) {
				_ = removeAll(s.outer, name) // Otherwise Scan reports it.
			}
			_ = lock.Close()
		}
	}
}

// removeAll also removes directories without write permission.
func removeAll(root *os.Root, name string) error {
	if root.RemoveAll(name) == nil {
		return nil
	}
	_ = fs.WalkDir(root.FS(), name, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = root.Chmod(name, 0o700)
		}
		return nil
	})
	return root.RemoveAll(name)
}
