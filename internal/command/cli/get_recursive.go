package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/urfave/cli/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

const (
	maxSymlinkSize = 4096
	// maxConcurrentWrites is high because a small file mostly waits for its fsync (journal/recursive-get.md).
	maxConcurrentWrites = 128
)

// recursiveDownload is one run of get -r.
type recursiveDownload struct {
	transfer
	prefix     string
	exclusions exclusions
	target     targetDirectories
	writeSlots *semaphore.Weighted

	mutex sync.Mutex
	// symlinks maps local names to targets.
	symlinks map[string]string
	// trees has the trees under the prefix, each with its own directory.
	trees []plannedFile
}

// plannedFile is a listed file whose local directory exists.
type plannedFile struct {
	client.File
	directory *targetDirectory
	baseName  string
}

func (f plannedFile) getSize() int64 { return f.Size }

// getRecursively reads the files under prefix into directory. It creates symbolic links last, so that none redirects a
// file of the same tree.
func (t transfer) getRecursively(
	ctx context.Context, command *cli.Command, prefix, directory string, excluded exclusions,
) error {
	download := &recursiveDownload{
		transfer: t, prefix: prefix, exclusions: excluded,
		writeSlots: semaphore.NewWeighted(maxConcurrentWrites), symlinks: map[string]string{},
	}
	files := expectBytes(t.progress, download.planFiles(ctx, directory), plannedFile.getSize)
	err := runTransfers(ctx, command, paging.GroupBySize(files, plannedFile.getSize), download.getFiles)
	if download.target.handles == nil {
		return err
	}
	defer download.target.handles.closeHandles()
	if err != nil {
		return err
	}
	for _, file := range download.trees {
		if err := download.extractTree(ctx, command, &file); err != nil {
			return err
		}
	}
	root := outputDirectory{download.target.handles.root, new(sync.Mutex)}
	for name, target := range download.symlinks {
		if existing, err := root.Readlink(name); err == nil && existing == target {
			continue
		}
		err := replaceAtomically(root, name, func(temporary string) error { return root.Symlink(target, temporary) })
		if err != nil {
			return err
		}
	}
	return download.target.finishDirectories()
}

// planFiles lists the tree, and creates its directories. It creates nothing if there is no such tree.
func (d *recursiveDownload) planFiles(ctx context.Context, directory string) iter.Seq2[plannedFile, error] {
	return func(yield func(plannedFile, error) bool) {
		for file, err := range rejectNameConflicts(d.listIncluded(ctx, directory)) {
			var planned plannedFile
			if err == nil {
				planned, err = d.planFile(file)
			}
			if err == nil && file.Tree != nil {
				d.trees = append(d.trees, planned)
			} else if !yield(planned, err) || err != nil {
				return
			}
		}
	}
}

func (d *recursiveDownload) extractTree(ctx context.Context, command *cli.Command, file *plannedFile) error {
	return useTreePart(ctx, command, d.remote, treePart{treePath: file.Path}, func(opened openedPart) error {
		isExcluded := func(path string, isDirectory bool) bool {
			return d.exclusions.matchEntry(strings.TrimPrefix(file.Path, d.prefix)+"/"+path, isDirectory)
		}
		// filepath.Join would resolve a ".." of the user's directory lexically.
		directory := formatDirectoryPrefix(d.target.handles.root.Name()) + file.directory.name
		return extractPart(ctx, opened, directory, isExcluded, d.progress)
	})
}

// listIncluded omits the excluded files, but creates the directories that contain them, as put -r saves those.
func (d *recursiveDownload) listIncluded(ctx context.Context, directory string) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		for file, err := range listPrefix(ctx, d.remote, d.prefix) {
			if err == nil && d.target.handles == nil {
				err = d.target.openRoot(directory)
			}
			relativePath := strings.TrimPrefix(file.Path, d.prefix)
			if file.Tree != nil {
				relativePath = formatDirectoryPrefix(relativePath)
			}
			parent, isExcluded := d.exclusions.matchPath(relativePath)
			if name, nameErr := localizeDirectory(parent); err == nil && isExcluded && nameErr == nil {
				_, err = d.target.createDirectory(name, isSavedRecursively(&file))
			}
			if (err != nil || !isExcluded) && !yield(file, err) {
				return
			}
		}
	}
}

// localizeDirectory converts a relative path that is empty or ends in a slash.
func localizeDirectory(relativePath string) (string, error) {
	if relativePath == "" {
		return ".", nil
	}
	return filepath.Localize(strings.TrimSuffix(relativePath, "/"))
}

func (d *recursiveDownload) planFile(file client.File) (planned plannedFile, err error) {
	planned.File = file
	relativePath, localize := strings.TrimPrefix(file.Path, d.prefix), filepath.Localize
	if isDirectoryMarker(&file) || file.Tree != nil {
		localize = localizeDirectory
	}
	name, err := localize(relativePath)
	if err != nil {
		return planned, fmt.Errorf("get %q: %q is not a valid name inside the target directory",
			file.Path, relativePath)
	}
	if planned.directory, err = d.target.createDirectory(filepath.Dir(name), isSavedRecursively(&file)); err != nil {
		return planned, err
	}
	if file.Tree != nil {
		planned.directory, err = d.target.createDirectory(name, false)
		return planned, err
	}
	if isDirectoryMarker(&file) {
		if planned.directory, err = d.target.createDirectory(name, false); err != nil {
			return planned, err
		}
		if isSavedRecursively(&file) { // cp -r leaves no attributes in an outdated marker.
			planned.directory.recordSavedParents(parseModeFlags(&file))
		}
		return planned, d.target.applyMarker(planned.directory, parseSavedAttributes(&file))
	}
	planned.baseName = filepath.Base(name)
	planned.directory.recordSavedParents(parseModeFlags(&file))
	planned.directory.recordEntryTime(parseSavedAttributes(&file).modified)
	return planned, nil
}

// rejectNameConflicts ends the sorted files with an error at a path whose directory is a file too.
func rejectNameConflicts(files iter.Seq2[client.File, error]) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		var prefixes []string // the earlier paths with which the current one starts
		for file, err := range files {
			prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool {
				return !strings.HasPrefix(file.Path, prefix)
			})
			for _, prefix := range prefixes {
				if strings.HasPrefix(file.Path, prefix+"/") {
					err = fmt.Errorf("both %q and %q are stored, but a local name cannot be a file and a directory",
						prefix, file.Path)
				}
			}
			if !yield(file, err) || err != nil {
				return
			}
			prefixes = append(prefixes, file.Path)
		}
	}
}

// getFiles also requests markers and the files that match, because a retention rule may count their reads.
func (d *recursiveDownload) getFiles(ctx context.Context, files []plannedFile) error {
	requests := make([]client.ReadRequest, len(files))
	for index := range files {
		if requests[index].Path = files[index].Path; d.hasLocalContent(&files[index]) {
			requests[index].IfNoneMatch = files[index].SHA256
		}
	}
	if file := &files[0]; file.Size > client.MaxBatchFileSize && requests[0].IfNoneMatch == "" {
		return d.getFile(ctx, file) // A large file is alone in its group.
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.Go(func() error {
		for index, result := range d.remote.GetBatch(ctx, requests) {
			if err := d.startWrite(ctx, writes, &files[index], &result); err != nil {
				return err
			}
		}
		return nil
	})
	return writes.Wait()
}

func (d *recursiveDownload) getFile(ctx context.Context, file *plannedFile) error {
	reader, err := d.remote.Get(ctx, file.Path, nil)
	if err != nil {
		return err
	}
	defer reader.Close()
	return d.writeFile(file, &client.ReadResult{File: reader.File, Body: reader})
}

// keepFile updates the attributes of a local file that has the right content.
func (d *recursiveDownload) keepFile(ctx context.Context, file *plannedFile, stored *client.File) error {
	err := d.target.handles.useDirectory(file.directory.name, func(directory *os.Root) error {
		output := outputDirectory{directory, &file.directory.entryMutex}
		return updateFile(output, file.baseName, parseSavedAttributes(stored))
	})
	if errors.Is(err, os.ErrPermission) { // Another user's file can still be replaced.
		return d.getFile(ctx, file)
	}
	d.progress.addUnchanged(stored.Size)
	return err
}

// updateFile is updateEntry, but replaces the file name by a copy if other hard links would change with it.
func updateFile(directory outputDirectory, name string, attributes localAttributes) error {
	info, err := directory.Lstat(name)
	if err != nil || attributes.chooseMode(info) == info.Mode().Perm() && !attributes.changesTime(info) {
		return err
	}
	if !hasOtherHardLinks(info) {
		return attributes.updateEntry(directory.Root, name)
	}
	content, err := directory.Open(name)
	if err != nil {
		return err
	}
	defer content.Close()
	return writeRegularFile(directory, name, content, attributes, &progress{})
}

func (d *recursiveDownload) startWrite(
	ctx context.Context, writes *errgroup.Group, file *plannedFile, result *client.ReadResult,
) error {
	switch {
	case result.Err != nil || isDirectoryMarker(&file.File):
		return result.Err
	case result.IsUnchanged:
		return d.keepFile(ctx, file, &result.File)
	case result.Body != nil:
		return d.writeFile(file, result)
	}
	if err := d.writeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	writes.Go(func() error {
		defer d.writeSlots.Release(1)
		return d.writeFile(file, result)
	})
	return nil
}

// hasLocalContent reports whether the local name is a regular file with the SHA-256 of file.
func (d *recursiveDownload) hasLocalContent(file *plannedFile) (isEqual bool) {
	if file.directory.isNew || file.baseName == "" || isSymlink(&file.File) {
		return false
	}
	// After any failure the file is downloaded.
	_ = d.target.handles.useDirectory(file.directory.name, func(directory *os.Root) error {
		info, err := directory.Lstat(file.baseName)
		if err != nil || !info.Mode().IsRegular() || info.Size() != file.Size {
			return err
		}
		local, err := directory.OpenFile(file.baseName, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer local.Close()
		hash := sha256.New()
		err = copyPooled(hash, io.LimitReader(local, file.Size+1))
		isEqual = err == nil && hex.EncodeToString(hash.Sum(nil)) == file.SHA256
		return err
	})
	return isEqual
}

func isSymlink(file *client.File) bool {
	return file.Metadata[fileTypeKey] == symlinkType && file.Size <= maxSymlinkSize
}

// writeFile takes the attributes from result, because the path may have changed since it was listed.
func (d *recursiveDownload) writeFile(file *plannedFile, result *client.ReadResult) error {
	content := result.Body
	if content == nil {
		content = bytes.NewReader(result.Data)
	}
	if isSymlink(&result.File) {
		var target strings.Builder
		err := copyContent(&target, content, d.progress)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.symlinks[filepath.Join(file.directory.name, file.baseName)] = target.String()
		return err
	}
	attributes := parseSavedAttributes(&result.File)
	return d.target.handles.useDirectory(file.directory.name, func(directory *os.Root) error {
		output := outputDirectory{directory, &file.directory.entryMutex}
		return writeRegularFile(output, file.baseName, content, attributes, d.progress)
	})
}
