package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
)

func newPutCommand() *cli.Command {
	return &cli.Command{
		Name: "put", Usage: "save a file or a directory tree", ArgsUsage: "LOCAL PATH",
		Description: `LOCAL "-" is standard input. A PATH that ends in "/" gets the name of LOCAL appended.`,
		Flags: append(slices.Concat(newTransferFlags("save the contents of the directory LOCAL under PATH/"), newPutTreeFlags()),
			newExcludeFlag(), newAllPathsFlag(),
			&cli.StringFlag{
				Name: "content-type", Usage: "the media `TYPE` that reads return (default: by the extension)",
			},
			&cli.StringMapFlag{Name: "metadata", Usage: "store `NAME=VALUE` with each file"},
			&cli.BoolFlag{Name: "if-absent", Usage: "fail instead of overwriting a path"},
			&cli.BoolFlag{Name: "verify", Usage: "have the cluster hash its copies of duplicates, and replace damaged ones"},
		),
		DisableSliceFlagSeparator: true,
		Action:                    withClient(runPut),
	}
}

func runPut(ctx context.Context, command *cli.Command, remote *client.Client) error {
	local, path := command.Args().Get(0), command.Args().Get(1)
	// HTTP trims the values of headers.
	options := client.WriteOptions{
		ContentType: textproto.TrimString(command.String("content-type")), Metadata: command.StringMap("metadata"),
	}
	for name, value := range options.Metadata {
		options.Metadata[name] = textproto.TrimString(value)
	}
	if command.Bool("if-absent") {
		options.IfNoneMatch = "*"
	}
	if command.Bool("verify") {
		ctx = client.VerifyDuplicates(ctx)
	}
	excluded, err := parseExclusions(command)
	if err = cmp.Or(err, checkPutTreeFlags(command)); err != nil {
		return err
	}
	return reportProgress(command, "saved", func(counters *progress) error {
		saver := transfer{remote, counters}
		if command.Bool("tree") {
			return saver.putTree(ctx, command, localDirectory{directory: local, exclusions: excluded}, path, options)
		}
		if local == "-" {
			if strings.HasSuffix(path, "/") {
				return fmt.Errorf("PATH %q needs a file name for standard input", path)
			}
			options.ContentType = chooseContentType(options, path, "")
			return saver.putStream(ctx, command.Root().Reader, path, options)
		}
		switch info, err := os.Stat(local); {
		case err != nil:
			return err
		case !info.IsDir():
			counters.expectedBytes.Add(info.Size())
			return saver.putFile(ctx, local, resolveTargetPath(path, filepath.Base(local)),
				addFileType(options, info.Mode()))
		case !command.Bool("recursive"):
			return fmt.Errorf("%q is a directory; use -r or --tree", local)
		}
		return saver.putRecursively(ctx, command, localDirectory{directory: local, exclusions: excluded},
			formatDirectoryPrefix(path), options)
	})
}

func (t transfer) putFile(ctx context.Context, name, path string, options client.WriteOptions) error {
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
	err = t.putStream(ctx, file, path, options)
	if errors.Is(err, client.ErrHashMismatch) || err != nil && hasChangedSize(file, initial.Size()) {
		return fmt.Errorf("%q changed while it was being saved: %w", name, err)
	}
	return err
}

func hasChangedSize(file *os.File, initialSize int64) bool {
	current, err := file.Stat()
	return err == nil && current.Mode().IsRegular() && current.Size() != initialSize
}

// chooseContentType prefers the type in options, then that of the extension of path, then that of localName.
func chooseContentType(options client.WriteOptions, path, localName string) string {
	return cmp.Or(options.ContentType, mime.TypeByExtension(filepath.Ext(path)),
		mime.TypeByExtension(filepath.Ext(localName)))
}

func (t transfer) putStream(ctx context.Context, source io.Reader, path string, options client.WriteOptions) error {
	var countedBytes atomic.Int64
	options.OnProgress = func(offset int64) { t.progress.byteCount.Add(offset - countedBytes.Swap(offset)) }
	result, err := t.remote.Put(ctx, path, source, &options)
	if err == nil {
		t.progress.addSave(result, countedBytes.Load())
	}
	return err
}
