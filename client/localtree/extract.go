package localtree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// createFlags has O_NONBLOCK for the reason of readFlags. O_EXCL follows no symbolic link, and detects two names that
// the file system takes for one.
const createFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL | syscall.O_NONBLOCK

// ExtractOptions holds the optional parameters of Extract. A nil pointer means the zero value.
type ExtractOptions struct {
	// Cache, if not nil, records the hashes of the files for a later Scan.
	Cache *Cache
	// OnFile, if not nil, receives the size of each file. Calls are concurrent.
	OnFile func(size int64)
}

type extraction struct {
	ExtractOptions
	// part is the path of the first member.
	part string
	// times is nil if the tree has none.
	times   []time.Time
	staging *staging
	// keptModeBits are those that neither the umask nor a default ACL clears in a new entry.
	keptModeBits  fs.FileMode
	recordsHashes bool
	// directories is keyed by local name, and ordered has each after its parent.
	directories map[string]*extractedDirectory
	ordered     []*extractedDirectory

	mutex  sync.Mutex
	hashed []hashRecord
}

type extractedDirectory struct {
	*client.TreeMember
	name string
	// create makes the directory and its parents in the staging directory, once.
	create func() error
	// isExisting means that the target has the directory with its mode.
	isExisting bool
}

// Extract writes members into directory, in parallel. They are the result of ListPart for a directory, or a selection
// of it that has the parent of each.
//
// All is first written to a staging directory, so a failure leaves directory as it was. An absent directory then appears
// whole. In an existing one, the entries replace those of the same name that differ, and others stay; if that step is interrupted,
// the staging directory remains in it, and Scan refuses it. Nothing outside directory is changed, whatever symbolic links
// it or the tree has. Like tar, Extract does not wait for the disk.
func Extract(
	ctx context.Context, source *client.Tree, members []client.TreeMember, directory string, options *ExtractOptions,
) error {
	if len(members) == 0 || members[0].Type != client.TypeDirectory {
		return errors.New("the members to extract do not begin with a directory")
	}
	e := &extraction{
		ExtractOptions: *cmp.Or(options, &ExtractOptions{}), part: members[0].Path,
		directories: map[string]*extractedDirectory{},
	}
	if err := e.run(ctx, source, members, directory); err != nil {
		return fmt.Errorf("extract into %q: %w", directory, err)
	}
	return nil
}

func (e *extraction) run(ctx context.Context, source *client.Tree, members []client.TreeMember, directory string) (err error) {
	if err = e.planDirectories(members); err != nil {
		return err
	}
	if e.times, err = source.ReadTimes(ctx); err != nil {
		return err
	}
	if e.staging, err = createStaging(directory); err != nil {
		return err
	}
	defer e.staging.close()
	if e.keptModeBits, err = e.staging.findKeptModeBits(); err != nil {
		return err
	}
	e.recordsHashes = e.Cache != nil && recordsChanges(e.staging.lock)
	members = e.omitExisting(ctx, members, directory)
	if err := source.ReadMembers(ctx, members, e.writeBlock); err != nil {
		return err
	}
	if err := cmp.Or(e.writeSymlinks(members), context.Cause(ctx)); err != nil {
		return err
	}
	// No other program has written to the staging directory.
	clock := readChangeClock()
	e.hashed = slices.DeleteFunc(e.hashed, func(record hashRecord) bool { return !clock.isAfter(record.version) })
	if err := e.staging.commit(e.finishDirectory, slices.DeleteFunc(e.ordered, e.isFinished)); err != nil {
		return err
	}
	if len(e.hashed) > 0 {
		e.Cache.writeIndex(directory, e.hashed)
	}
	return nil
}

func (e *extraction) getName(member *client.TreeMember) string {
	return getLocalName(tree.GetRelativePath(member.Path, e.part))
}

// planDirectories also refuses the names that this system cannot have.
func (e *extraction) planDirectories(members []client.TreeMember) error {
	for index := range members {
		member := &members[index]
		if index > 0 && !strings.HasPrefix(member.Path, strings.TrimPrefix(e.part+"/", "/")) {
			return fmt.Errorf("member %q is not below %q", member.Path, e.part)
		}
		name, err := filepath.Localize(cmp.Or(tree.GetRelativePath(member.Path, e.part), "."))
		if err != nil || strings.HasPrefix(path.Base(member.Path), stagingPrefix) {
			return fmt.Errorf("member %q has no valid local name", member.Path)
		}
		parent := e.directories[getParentName(name)]
		if parent == nil && index > 0 {
			return fmt.Errorf("the parent of member %q is not selected", member.Path)
		}
		if member.Type != client.TypeDirectory {
			continue
		}
		directory := &extractedDirectory{TreeMember: member, name: name, create: sync.OnceValue(func() error {
			if parent == nil {
				return nil
			}
			if err := parent.create(); err != nil {
				return err
			}
			writer := e.staging.newWriter()
			defer writer.close()
			return writer.createDirectory(name, member.Mode|0o700)
		})}
		e.directories[name], e.ordered = directory, append(e.ordered, directory)
	}
	return nil
}

// directoryCursor keeps one directory open, because an os.Root opens every element of a name in every call.
type directoryCursor struct {
	root, handle *os.Root
	name         string
}

func (c *directoryCursor) open(name string) (_ *os.Root, err error) {
	if c.handle == nil || c.name != name {
		c.close()
		c.handle, err = c.root.OpenRoot(name)
		c.name = name
	}
	return c.handle, err
}

func (c *directoryCursor) close() {
	if c.handle != nil {
		_ = c.handle.Close() // Nothing was written through it.
	}
}

func (e *extraction) writeBlock(visitAll func(client.TreeVisitor) error) error {
	writer := e.staging.newWriter()
	defer writer.close()
	return visitAll(func(member *client.TreeMember, content io.Reader) (err error) {
		name := e.getName(member)
		if member.Type == client.TypeDirectory {
			err = e.directories[name].create()
		} else if err = e.directories[getParentName(name)].create(); err == nil && member.Type == client.TypeFile {
			err = e.writeFile(writer, name, member, content)
		}
		if err != nil {
			return fmt.Errorf("write %q: %w", member.Path, err)
		}
		return nil
	})
}

// getParentName is filepath.Dir for a name that needs no cleaning.
func getParentName(name string) string {
	return cmp.Or(name[:max(strings.LastIndexByte(name, filepath.Separator), 0)], ".")
}

type fileStatus struct {
	mode     fs.FileMode
	modified time.Time
	version  fileVersion
}

func (e *extraction) writeFile(writer *stagingWriter, name string, member *client.TreeMember, content io.Reader) error {
	file, err := writer.createFile(name, member.Mode)
	if err != nil {
		return err
	}
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	if _, err = io.CopyBuffer(struct{ io.Writer }{file}, content, buffer[:]); err == nil && e.times != nil {
		err = writer.setTime(name, e.times[member.Index])
	}
	if err == nil && member.Mode&^e.keptModeBits != 0 {
		err = file.Chmod(member.Mode)
	}
	var status fileStatus
	if err == nil && e.recordsHashes {
		status, err = file.readStatus()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if e.OnFile != nil {
		e.OnFile(member.Size)
	}
	if e.recordsHashes {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.hashed = append(e.hashed, hashRecord{status.version, member.Fingerprint})
	}
	return nil
}

// writeSymlinks follows the files, so that no link redirects one on a file system that takes two names for one.
func (e *extraction) writeSymlinks(members []client.TreeMember) error {
	cursor := directoryCursor{root: e.staging.root}
	defer cursor.close()
	for index := range members {
		member := &members[index]
		if member.Type != client.TypeSymlink {
			continue
		}
		directoryName, name := filepath.Dir(e.getName(member)), path.Base(member.Path)
		parent, err := cursor.open(directoryName)
		if err == nil {
			err = parent.Symlink(filepath.FromSlash(member.Target), name)
		}
		if err == nil && e.times != nil {
			err = setSymlinkTime(parent, name, e.times[member.Index])
		}
		if err != nil {
			return fmt.Errorf("write %q: %w", member.Path, err)
		}
	}
	return nil
}

// isFinished reports whether directory has its attributes without finishDirectory.
func (e *extraction) isFinished(directory *extractedDirectory) bool {
	hasMode := directory.isExisting || e.staging.absentName != "" && directory.Mode&^e.keptModeBits == 0
	return hasMode && directory.Mode&0o700 == 0o700 && e.times == nil && directory.name != "."
}

// finishDirectory sets the time and the mode of the entry name of parent, whose own entries are complete.
func (e *extraction) finishDirectory(parent *os.Root, name string, directory *extractedDirectory) error {
	info, err := parent.Lstat(name)
	if err == nil && e.times != nil {
		err = parent.Chtimes(name, time.Time{}, e.times[directory.Index])
	}
	if err == nil && info.Mode().Perm() != directory.Mode {
		err = parent.Chmod(name, directory.Mode|info.Mode()&(fs.ModeSetgid|fs.ModeSticky))
	}
	if errors.Is(err, syscall.EPERM) { // An existing directory of another user may still be writable.
		return nil
	}
	return err
}
