package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/urfave/cli/v3"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/client"
)

const (
	maxSymlinkSize = 4096
	// A file of up to maxSmallFileSize mostly waits for its fsync, so smallFileFactor times as many are
	// read at once as of larger ones, which need buffers on both ends (journal/recursive-get.md).
	maxSmallFileSize = 1 << 20
	smallFileFactor  = 4
)

// getTree writes only through an os.Root, so no stored path or symbolic link leads outside
// directory. It creates symbolic links last, so that none redirects a file of the same tree.
func getTree(ctx context.Context, command *cli.Command, worker transferWorker, prefix, directory string) error {
	if err := checkTree(ctx, worker.remote, prefix); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	tree := treeWriter{directories: directoryCache{root: root, entries: map[string]*cachedDirectory{}}, prefix: prefix, symlinks: map[string]string{}}
	tree.largeFileSlots = semaphore.NewWeighted(int64(max(defaultParallelism, command.Int("parallel")/smallFileFactor)))
	files := worker.progress.expectFiles(rejectNameConflicts(listTree(ctx, worker.remote, prefix)))
	if err := runTransfers(ctx, command, worker, files, tree.writeEntry); err != nil {
		return err
	}
	for name, target := range tree.symlinks {
		if err := replaceAtomically(root, name, func(temporary string) error { return root.Symlink(target, temporary) }); err != nil {
			return err
		}
	}
	return nil
}

// rejectNameConflicts ends the sorted files with an error at a path whose directory is a file too.
func rejectNameConflicts(files iter.Seq2[client.File, error]) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		var prefixes []string // the earlier paths with which the current one starts
		for file, err := range files {
			prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return !strings.HasPrefix(file.Path, prefix) })
			for _, prefix := range prefixes {
				if strings.HasPrefix(file.Path, prefix+"/") {
					err = fmt.Errorf("both %q and %q are stored, but a local name cannot be a file and a directory", prefix, file.Path)
				}
			}
			if !yield(file, err) || err != nil {
				return
			}
			prefixes = append(prefixes, file.Path)
		}
	}
}

type treeWriter struct {
	directories    directoryCache
	largeFileSlots *semaphore.Weighted
	prefix         string
	mutex          sync.Mutex
	// symlinks maps local names to targets.
	symlinks map[string]string
}

func (t *treeWriter) writeEntry(ctx context.Context, worker *transferWorker, file client.File) error {
	relativePath := strings.TrimPrefix(file.Path, t.prefix)
	isDirectoryMarker := file.Size == 0 && strings.HasSuffix(file.Path, "/") // S3 tools create these.
	if isDirectoryMarker {
		relativePath = cmp.Or(strings.TrimSuffix(relativePath, "/"), ".")
	}
	name, err := filepath.Localize(relativePath)
	switch {
	case err != nil:
		return fmt.Errorf("get %q: %q is not a valid name inside the target directory", file.Path, relativePath)
	case isDirectoryMarker:
		return t.directories.root.MkdirAll(name, 0o777)
	case file.Size > maxSmallFileSize:
		if err := t.largeFileSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.largeFileSlots.Release(1)
	}
	return t.directories.useDirectory(filepath.Dir(name), func(directory *os.Root) error {
		reader, err := worker.remote.Get(ctx, file.Path, nil)
		if err != nil {
			return err
		}
		defer reader.Close()
		if reader.Metadata[fileTypeKey] != symlinkType || reader.Size > maxSymlinkSize {
			return writeRegularFile(directory, filepath.Base(name), reader, worker.progress)
		}
		var target strings.Builder
		err = copyContent(&target, reader, worker.progress)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.symlinks[name] = target.String()
		return err
	})
}
