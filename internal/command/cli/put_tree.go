package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/client/localtree"
)

func newPutTreeFlags() []cli.Flag {
	return append(newCacheFlags(),
		&cli.BoolFlag{Name: "tree", Usage: "save the directory LOCAL as one object at PATH, atomically"},
		&cli.StringFlag{Name: "base", Usage: "with --tree, send only what differs from the tree at `PATH` (default: the target)"},
		&cli.BoolFlag{Name: "times", Usage: "with --tree, keep the modification times"},
	)
}

func checkPutTreeFlags(command *cli.Command) error {
	switch path := command.Args().Get(1); {
	case !command.Bool("tree") && (command.IsSet("base") || command.Bool("times")):
		return errors.New("--base and --times need --tree")
	case !command.Bool("tree"):
	case command.Bool("recursive"):
		return errors.New("--tree and -r exclude each other")
	case command.Args().First() == "-":
		return errors.New("--tree needs a directory, not standard input")
	case path == "" || strings.HasSuffix(path, "/"):
		return fmt.Errorf("PATH %q needs a name for the tree", path)
	}
	return nil
}

// putTree saves directory as the tree at path.
func (t transfer) putTree(
	ctx context.Context, command *cli.Command, directory localDirectory, path string, attributes client.WriteOptions,
) error {
	if err := checkTreeName(ctx, t.remote, path); err != nil {
		return err
	}
	treeOptions, cache, err := readTreeOptions(command)
	if err != nil {
		return err
	}
	cachePath := findRelativePath(directory.directory, command.String("cache-dir"))
	source, err := localtree.Scan(ctx, directory.directory, &localtree.ScanOptions{
		KeepsTimes: command.Bool("times"), Cache: cache,
		IsExcluded: func(path string, isDirectory bool) bool {
			return path == cachePath || directory.exclusions.matchEntry(path, isDirectory)
		},
		OnSkip: func(path string) { reportSkipped(command, filepath.Join(directory.directory, path)) },
		OnFile: func(size int64, _ bool) { t.progress.addFile(size) },
	})
	if err != nil {
		return err
	}
	defer source.Close()
	result, err := t.remote.SaveTree(ctx, path, &source.TreeSource, &client.TreeSaveOptions{
		WriteOptions: attributes, TreeOptions: treeOptions, Base: strings.TrimSuffix(command.String("base"), "/"),
	})
	if err != nil {
		return err
	}
	t.progress.deduplicatedBytes.Store(t.progress.byteCount.Load() - result.SentBytes)
	return nil
}

// findRelativePath returns the slash-separated path of name from directory, or "" if one of them is absent.
func findRelativePath(directory, name string) string {
	names := []string{directory, name}
	for index := range names {
		resolved, err := filepath.Abs(names[index])
		if names[index], _ = filepath.EvalSymlinks(resolved); err != nil || name == "" || names[index] == "" {
			return ""
		}
	}
	relative, _ := filepath.Rel(names[0], names[1])
	return filepath.ToSlash(relative)
}
