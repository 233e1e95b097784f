package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

// maxSymlinkDepth is the limit of Linux.
const maxSymlinkDepth = 40

type copyBuffer [256 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

func newGetCommand() *cli.Command {
	return &cli.Command{
		Name: "get", Usage: "read a file or a directory tree, verified by hash", ArgsUsage: "PATH LOCAL",
		Description: `LOCAL "-" is standard output, to which -r writes a tree as a tar stream. ` +
			`If LOCAL is a directory, a file keeps its name. PATH may be TREE/MEMBER.`,
		Flags: append(slices.Concat(newTransferFlags("read a tree, or everything under PATH/, into LOCAL"), newCacheFlags()),
			newExcludeFlag(), newAllPathsFlag()),
		DisableSliceFlagSeparator: true,
		Action:                    withSourcePath(runGet, runGetPart),
	}
}

func runGet(ctx context.Context, command *cli.Command, remote *client.Client) error {
	source, local := command.Args().Get(0), command.Args().Get(1)
	excluded, err := parseExclusions(command)
	if err == nil {
		err = refuseTreeSource(ctx, command, remote)
	}
	if err != nil {
		return err
	}
	if local == "-" {
		if command.Bool("recursive") {
			return cmp.Or(checkPrefix(ctx, remote, formatDirectoryPrefix(source)),
				errors.New("-r needs a directory, not standard output, unless PATH is a tree"))
		}
		reader, err := remote.Get(ctx, source, nil)
		if err != nil {
			return err
		}
		defer reader.Close()
		return copyContent(command.Root().Writer, reader, &progress{})
	}
	return reportProgress(command, "read", func(counters *progress) error {
		if command.Bool("recursive") {
			return transfer{remote, counters}.getRecursively(ctx, command, formatDirectoryPrefix(source), local, excluded)
		}
		reader, err := remote.Get(ctx, source, nil)
		if err != nil {
			return err
		}
		defer reader.Close()
		counters.expectedBytes.Add(reader.Size)
		return writeLocalFile(local, path.Base(source), reader, parseFileType(&reader.File), counters)
	})
}

// resolveSymlinks follows the symbolic links of name to a file, which may be absent. If they lead to a file
// descriptor, as /dev/stdout does, it opens that.
func resolveSymlinks(name string) (_ string, descriptor *os.File, _ error) {
	for range maxSymlinkDepth {
		directory, base := filepath.Split(name)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", nil, err
		}
		name = filepath.Join(directory, base)
		if descriptor, err := openDescriptor(name); descriptor != nil || err != nil {
			return name, descriptor, err
		}
		target, _ := os.Readlink(name)
		if target == "" {
			return name, nil, nil
		}
		if name = target; !filepath.IsAbs(target) {
			name = directory + string(filepath.Separator) + target // filepath.Join would resolve ".." lexically.
		}
	}
	return "", nil, fmt.Errorf("resolve %q: %w", name, syscall.ELOOP)
}

// writeLocalFile interprets local as cp does: it may be a directory, a symbolic link, a device or a file descriptor.
func writeLocalFile(local, baseName string, reader io.Reader, attributes localAttributes, counters *progress) error {
	local, stream, err := resolveSymlinks(local)
	if err != nil {
		return err
	}
	info, statErr := os.Stat(local)
	if stream == nil && statErr == nil && !info.IsDir() && !info.Mode().IsRegular() {
		if stream, err = os.OpenFile(local, os.O_WRONLY, 0); err != nil {
			return err
		}
	}
	if stream != nil {
		return errors.Join(copyContent(stream, reader, counters), stream.Close())
	}
	directory, name := filepath.Split(local)
	if statErr == nil && info.IsDir() {
		directory, name = local, baseName
	}
	root, err := os.OpenRoot(cmp.Or(directory, "."))
	if err != nil {
		return err
	}
	defer root.Close()
	return writeRegularFile(outputDirectory{root, new(sync.Mutex)}, name, reader, attributes, counters)
}

// outputDirectory serializes the changes of a directory's entries. That costs less CPU than contention for the
// kernel's lock of the directory (journal/packed-batches.md).
type outputDirectory struct {
	*os.Root
	entryMutex *sync.Mutex
}

func (d outputDirectory) createFile(name string, mode os.FileMode) (*os.File, error) {
	d.entryMutex.Lock()
	defer d.entryMutex.Unlock()
	// O_NONBLOCK has no effect on a regular file, but without it package os makes four fcntl calls.
	return d.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, mode)
}

func (d outputDirectory) renameEntry(oldName, newName string) error {
	d.entryMutex.Lock()
	defer d.entryMutex.Unlock()
	return d.Rename(oldName, newName)
}

func writeRegularFile(
	root outputDirectory, name string, content io.Reader, attributes localAttributes, counters *progress,
) error {
	mode := attributes.mode
	if !attributes.hasMode {
		mode = attributes.deriveMode(0o666)
		if existing, err := root.Lstat(name); err == nil && existing.Mode().IsRegular() {
			mode = attributes.deriveMode(existing.Mode())
		}
	}
	return replaceAtomically(root, name, func(temporary string) error {
		file, err := root.createFile(temporary, mode)
		if err != nil {
			return err
		}
		err = copyContent(file, content, counters)
		if err == nil && attributes.hasMode { // The umask or a default ACL may have cleared bits.
			err = file.Chmod(mode)
		}
		if err == nil && !attributes.modified.IsZero() {
			err = root.Chtimes(temporary, time.Time{}, attributes.modified)
		}
		if err == nil {
			err = file.Sync() // Otherwise a power loss could leave a partial file under the final name.
		}
		return errors.Join(err, file.Close())
	})
}

// replaceAtomically renames what create makes to name, or else removes it.
func replaceAtomically(root outputDirectory, name string, create func(temporary string) error) error {
	temporary := filepath.Join(filepath.Dir(name), ".dedupvol-"+rand.Text())
	err := create(temporary)
	if err == nil {
		err = root.renameEntry(temporary, name)
	}
	if err != nil {
		_ = root.Remove(temporary)
		if existing, statErr := root.Lstat(name); statErr == nil && existing.IsDir() {
			err = errors.New("a local directory has this name")
		}
		return fmt.Errorf("write %q: %w", filepath.Join(root.Name(), name), err)
	}
	return nil
}

func copyContent(destination io.Writer, content io.Reader, counters *progress) error {
	defer counters.fileCount.Add(1)
	return copyPooled(io.MultiWriter(destination, counters), content)
}

func copyPooled(destination io.Writer, source io.Reader) error {
	if buffered, ok := source.(io.WriterTo); ok {
		_, err := buffered.WriteTo(destination)
		return err
	}
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(destination, source, buffer[:])
	return err
}
