package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/command/paging"
	"github.com/wutong-build/dedupvol/internal/core"
)

// localFile is a regular file, a symbolic link or a directory.
type localFile struct {
	name string
	// relativePath is slash-separated. That of a directory ends in a slash, or is empty for the root.
	relativePath string
	info         fs.FileInfo
	// modeFlags has the result of chooseModeFlag for each directory in relativePath.
	modeFlags string
	// isImplied marks a directory that its files would recreate, and that needs no marker.
	isImplied bool
}

func (f localFile) getSize() int64 {
	if f.info.IsDir() {
		return 0
	}
	return f.info.Size()
}

// buildOptions returns the options with which put -r saves f at path.
func (f localFile) buildOptions(path string, options client.WriteOptions) client.WriteOptions {
	options = addSavedAttributes(options, f.info)
	if strings.Contains(f.modeFlags, defaultModeFlag) {
		options.Metadata[core.FileParentsName] = formatSavedParents(f.relativePath, f.modeFlags)
	}
	if f.info.Mode().IsRegular() {
		options.ContentType = chooseContentType(options, path, f.name)
	}
	return options
}

// localDirectory is a directory to save.
type localDirectory struct {
	directory  string
	exclusions exclusions
	// includesImplied makes walkFiles yield every directory.
	includesImplied bool
	// reportSkipped, if not nil, receives the names of sockets, pipes and devices.
	reportSkipped func(name string)
}

// walkFiles follows no symbolic link below the directory. By default it omits the implied directories, so that
// an ordinary tree has one path for each file.
func (t localDirectory) walkFiles() iter.Seq2[localFile, error] {
	return func(yield func(localFile, error) bool) {
		info, err := os.Stat(t.directory)
		if err != nil {
			yield(localFile{}, err)
			return
		}
		t.walkDirectory(localFile{name: t.directory, info: info}, yield)
	}
}

// walkDirectory returns false once the walk has ended.
func (t localDirectory) walkDirectory(directory localFile, yield func(localFile, error) bool) bool {
	entries, err := os.ReadDir(directory.name)
	if err != nil {
		yield(directory, err)
		return false
	}
	isEmpty := true
	for _, entry := range entries {
		// filepath.Join would resolve a ".." in the name lexically, which differs after a symbolic link.
		file := localFile{
			name:         formatDirectoryPrefix(directory.name) + entry.Name(),
			relativePath: directory.relativePath + entry.Name(),
			modeFlags:    directory.modeFlags,
		}
		if t.exclusions.matchEntry(file.relativePath, entry.IsDir()) {
			continue
		}
		if file.info, err = entry.Info(); err != nil {
			yield(file, err)
			return false
		}
		switch file.info.Mode().Type() {
		case fs.ModeDir:
			file.relativePath += "/"
			file.modeFlags += chooseModeFlag(file.info)
			if isEmpty = false; !t.walkDirectory(file, yield) {
				return false
			}
		case 0, fs.ModeSymlink:
			if isEmpty = false; !yield(file, nil) {
				return false
			}
		default:
			if t.reportSkipped != nil {
				t.reportSkipped(file.name)
			}
		}
	}
	directory.isImplied = !isEmpty && (directory.relativePath == "" || hasDefaultMode(directory.info))
	return directory.isImplied && !t.includesImplied || yield(directory, nil)
}

// putRecursively saves tree under prefix.
func (t transfer) putRecursively(
	ctx context.Context, command *cli.Command, tree localDirectory, prefix string, options client.WriteOptions,
) error {
	if err := checkPrefixName(ctx, t.remote, prefix); err != nil {
		return err
	}
	if err := checkPutConflicts(ctx, command, t.remote, tree, prefix, options); err != nil {
		return err
	}
	if options.IfNoneMatch == "" {
		var err error
		if tree.includesImplied, err = t.mayHaveMarkers(ctx, prefix); err != nil {
			return err
		}
	}
	tree.reportSkipped = func(name string) { reportSkipped(command, name) }
	groups := paging.GroupBySize(expectBytes(t.progress, tree.walkFiles(), localFile.getSize), localFile.getSize)
	return runTransfers(ctx, command, groups, func(ctx context.Context, files []localFile) error {
		var saves, markerUpdates client.Batch
		for _, file := range files {
			path, batch := prefix+file.relativePath, &saves
			fileOptions := file.buildOptions(path, options)
			if file.isImplied { // The marker of an earlier save would otherwise restore outdated attributes.
				batch, fileOptions.IfMatch = &markerUpdates, "*"
			}
			if err := t.addLocalEntry(ctx, batch, file, path, fileOptions); err != nil {
				return err
			}
		}
		if err := t.applyBatch(ctx, &saves); err != nil {
			return err
		}
		return t.applyBatch(ctx, &markerUpdates, client.ErrPrecondition, client.ErrImmutable)
	})
}

func reportSkipped(command *cli.Command, name string) {
	fmt.Fprintf(command.Root().ErrWriter, "skipped %q: not a regular file or a symbolic link\n", name)
}

// mayHaveMarkers returns false if nothing is stored under prefix.
func (t transfer) mayHaveMarkers(ctx context.Context, prefix string) (bool, error) {
	for _, err := range t.remote.List(ctx, client.ListOptions{Prefix: prefix, Delimiter: "/"}) {
		if errors.Is(err, client.ErrForbidden) { // The token can write, but not read.
			return true, nil
		}
		return true, err
	}
	return false, nil
}

// addLocalEntry saves a large file at once, and adds any other to batch.
func (t transfer) addLocalEntry(
	ctx context.Context, batch *client.Batch, file localFile, path string, options client.WriteOptions,
) error {
	switch {
	case path == "": // The root of the volume needs no marker.
	case file.info.IsDir():
		batch.PutBytes(path, nil, &options)
	case !file.info.Mode().IsRegular():
		target, err := os.Readlink(file.name)
		if err != nil {
			return err
		}
		batch.PutBytes(path, []byte(target), &options)
	case file.info.Size() > client.MaxBatchFileSize:
		return t.putFile(ctx, file.name, path, options)
	default:
		return batch.PutFile(path, file.name, &options)
	}
	return nil
}
