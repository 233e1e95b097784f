package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"mime"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

const (
	// maxBatchedFileSize is the size above which a file is saved digest first, by itself.
	maxBatchedFileSize = 128 << 10

	// fileTypeKey is the metadata that marks an executable, or a symbolic link stored as its target.
	fileTypeKey    = "file-type"
	executableType = "executable"
	symlinkType    = "symlink"
)

func newPutCommand() *cli.Command {
	return &cli.Command{
		Name: "put", Usage: "save a file or a directory tree", ArgsUsage: "LOCAL PATH",
		Description: `LOCAL "-" is standard input. A PATH that ends in "/" gets the name of LOCAL appended.`,
		Flags: append(newTransferFlags("save the contents of the directory LOCAL under PATH/", defaultParallelism),
			&cli.StringFlag{Name: "content-type", Usage: "the media `TYPE` that reads return (default: by the extension)"},
			&cli.StringMapFlag{Name: "metadata", Usage: "store `NAME=VALUE` with each file"},
			&cli.BoolFlag{Name: "if-absent", Usage: "fail instead of overwriting a path"},
		),
		DisableSliceFlagSeparator: true,
		Action:                    withClient(runPut),
	}
}

func runPut(ctx context.Context, command *cli.Command, remote *client.Client) error {
	local, path := command.Args().Get(0), command.Args().Get(1)
	options := client.WriteOptions{ContentType: command.String("content-type"), Metadata: command.StringMap("metadata")}
	if command.Bool("if-absent") {
		options.IfNoneMatch = "*"
	}
	return reportProgress(command, "saved", func(counters *progress) error {
		worker := transferWorker{remote: remote, progress: counters}
		if local == "-" {
			if strings.HasSuffix(path, "/") {
				return fmt.Errorf("PATH %q needs a file name for standard input", path)
			}
			options.ContentType = chooseContentType(options, path, "")
			return worker.putStream(ctx, command.Root().Reader, path, options)
		}
		switch info, err := os.Stat(local); {
		case err != nil:
			return err
		case !info.IsDir():
			counters.expectedBytes.Add(info.Size())
			return worker.putFile(ctx, local, resolveTargetPath(path, filepath.Base(local)), addFileType(options, info.Mode()))
		case !command.Bool("recursive"):
			return fmt.Errorf("%q is a directory; use -r", local)
		}
		if err := checkPutConflicts(ctx, command, remote, local, formatDirectoryPrefix(path), options); err != nil {
			return err
		}
		return runTransfers(ctx, command, worker, walkTree(local, counters), func(ctx context.Context, worker *transferWorker, file localFile) error {
			if file.info.Mode().Type()&^fs.ModeSymlink != 0 {
				_, err := fmt.Fprintf(command.Root().ErrWriter, "skipped %q: not a regular file or a symbolic link\n", file.name)
				return err
			}
			return worker.putTreeEntry(ctx, file, formatDirectoryPrefix(path)+file.relativePath, addFileType(options, file.info.Mode()))
		})
	})
}

type localFile struct {
	name string
	// relativePath is slash-separated.
	relativePath string
	info         fs.FileInfo
}

// walkTree yields everything under directory except directories. It follows no symbolic link below directory.
func walkTree(directory string, counters *progress) iter.Seq2[localFile, error] {
	return func(yield func(localFile, error) bool) {
		_ = fs.WalkDir(os.DirFS(directory), ".", func(relativePath string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				return nil
			}
			// filepath.Join would resolve a ".." in directory lexically, which differs after a symbolic link.
			file := localFile{name: formatDirectoryPrefix(directory) + relativePath, relativePath: relativePath}
			if err == nil {
				file.info, err = entry.Info()
			}
			if err == nil {
				counters.expectedBytes.Add(file.info.Size())
			}
			if !yield(file, err) {
				return fs.SkipAll
			}
			return nil
		})
	}
}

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

func (w *transferWorker) putTreeEntry(ctx context.Context, file localFile, path string, options client.WriteOptions) error {
	switch {
	case !file.info.Mode().IsRegular():
		target, err := os.Readlink(file.name)
		if err != nil {
			return err
		}
		return w.putStream(ctx, strings.NewReader(target), path, options)
	case file.info.Size() > maxBatchedFileSize || options.IfNoneMatch != "":
		return w.putFile(ctx, file.name, path, options)
	}
	data, err := os.ReadFile(file.name)
	if err == nil {
		w.batch.Put(path, data, chooseContentType(options, path, file.name), options.Metadata)
	}
	return err
}

func (w *transferWorker) putFile(ctx context.Context, name, path string, options client.WriteOptions) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	initial, err := file.Stat()
	if err != nil {
		return err
	}
	options.ContentType = chooseContentType(options, path, name)
	err = w.putStream(ctx, file, path, options)
	if errors.Is(err, client.ErrHashMismatch) || err != nil && hasShrunk(file, initial.Size()) {
		return fmt.Errorf("%q changed while it was being saved: %w", name, err)
	}
	return err
}

func hasShrunk(file *os.File, initialSize int64) bool {
	current, err := file.Stat()
	return err == nil && current.Size() < initialSize
}

// chooseContentType prefers the type in options, then that of the extension of path, then that of localName.
func chooseContentType(options client.WriteOptions, path, localName string) string {
	return cmp.Or(options.ContentType, mime.TypeByExtension(filepath.Ext(path)), mime.TypeByExtension(filepath.Ext(localName)))
}

func (w *transferWorker) putStream(ctx context.Context, source io.Reader, path string, options client.WriteOptions) error {
	var countedBytes atomic.Int64
	options.OnProgress = func(offset int64) { w.progress.byteCount.Add(offset - countedBytes.Swap(offset)) }
	result, err := w.remote.Put(ctx, path, source, &options)
	if err == nil {
		w.progress.addSave(result, countedBytes.Load())
	}
	return err
}
