package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/client/localtree"
	"github.com/wutong-build/dedupvol/internal/core"
)

// A member of a tree is named by the tree's path, a slash and its own path. Ordinary paths take precedence, so the
// commands look for a tree only after they have found nothing else.

func newCacheFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{
			Name: "cache-dir", Usage: "keep the files and hashes of trees in `DIRECTORY`, which concurrent jobs may share",
			Sources: newVariableChain("DEDUPVOL_CACHE_DIR"), TakesFile: true,
		},
		&cli.StringFlag{
			Name: "cache-size", Value: "10GiB", Usage: "limit the cache to `SIZE`",
			Sources: newVariableChain("DEDUPVOL_CACHE_SIZE"),
		},
	}
}

// readTreeOptions returns a nil cache without --cache-dir.
func readTreeOptions(command *cli.Command) (options client.TreeOptions, cache *localtree.Cache, _ error) {
	if command.Value("parallel") != nil {
		options.Parallelism = command.Int("parallel")
	}
	if command.Value("cache-dir") == nil || command.String("cache-dir") == "" {
		return options, nil, nil
	}
	maxSize, err := parseSize("--cache-size", command.String("cache-size"))
	if err == nil {
		cache, err = localtree.OpenCache(command.String("cache-dir"), maxSize)
		options.Cache = cache
	}
	return options, cache, err
}

// treePart is a tree, or one of its members with all below it.
type treePart struct {
	treePath string
	// member is empty for the whole tree. It keeps a trailing slash.
	member string
}

// isTree reports whether path names a tree that the token may read.
func isTree(ctx context.Context, remote *client.Client, path string) (bool, error) {
	if path == "" {
		return false, nil
	}
	file, err := remote.Stat(client.KeepLastRead(ctx), path)
	if isUnreadable(err) {
		return false, nil
	}
	return file.Tree != nil, err
}

// findTreePart returns the innermost tree whose path is path, or is followed by a slash in it. It returns nil if there is
// none.
func findTreePart(ctx context.Context, remote *client.Client, path string) (*treePart, error) {
	isTreeByLength := make([]bool, len(path)+1)
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(defaultParallelism)
	for length := range min(len(path), core.MaxPathLength) + 1 {
		if length == len(path) || path[length] == '/' {
			lookups.Go(func() (err error) {
				isTreeByLength[length], err = isTree(ctx, remote, path[:length])
				return err
			})
		}
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	for length, isFound := range slices.Backward(isTreeByLength) {
		if isFound {
			return &treePart{path[:length], strings.TrimPrefix(path[length:], "/")}, nil
		}
	}
	return nil, nil
}

// partAction is the form of a command for a tree or a part of one.
type partAction func(context.Context, *cli.Command, *client.Client, treePart) error

// runInsideTree runs action if the first argument names a part of a tree, and otherwise returns absentErr.
func runInsideTree(ctx context.Context, command *cli.Command, remote *client.Client, action partAction, absentErr error) error {
	part, err := findTreePart(ctx, remote, command.Args().First())
	if part == nil {
		return cmp.Or(err, absentErr)
	}
	return action(ctx, command, remote, *part)
}

// refuseTreeSource returns client.ErrIsTree if a recursive command's first argument names a tree, and another error if it
// names ordinary paths too.
func refuseTreeSource(ctx context.Context, command *cli.Command, remote *client.Client) error {
	if !command.Bool("recursive") {
		return nil
	}
	isFound, err := isTree(ctx, remote, command.Args().First())
	if isFound {
		return cmp.Or(checkTreeName(ctx, remote, command.Args().First()), client.ErrIsTree)
	}
	return err
}

// checkTreeName refuses a tree at path beside ordinary files under it, since a reader could not tell which is current.
func checkTreeName(ctx context.Context, remote *client.Client, path string) error {
	err := checkPrefix(ctx, remote, path+"/")
	if err == nil {
		return fmt.Errorf("the ordinary files under %q conflict with a tree at %q; rm -r %[1]q deletes them", path+"/", path)
	}
	if isUnreadable(err) {
		return nil
	}
	return err
}

// checkPrefixName is checkTreeName for a command that saves ordinary files under prefix.
func checkPrefixName(ctx context.Context, remote *client.Client, prefix string) error {
	path := strings.TrimSuffix(prefix, "/")
	isFound, err := isTree(ctx, remote, path)
	if isFound {
		return fmt.Errorf("%q is a tree; replace it with put --tree, or delete it first", path)
	}
	return err
}

// isUnreadable reports whether err means that a path or a prefix is absent, forbidden or invalid.
func isUnreadable(err error) bool {
	failure, isResponse := errors.AsType[*client.Error](err)
	return isResponse && failure.Status == http.StatusBadRequest ||
		errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrForbidden)
}

// openedPart is a treePart with a lease.
type openedPart struct {
	*client.Tree
	// path is that of the member, without a trailing slash.
	path  string
	cache *localtree.Cache
}

// useTreePart calls use with the current version of part.
func useTreePart(
	ctx context.Context, command *cli.Command, remote *client.Client, part treePart, use func(openedPart) error,
) error {
	options, cache, err := readTreeOptions(command)
	if err != nil {
		return err
	}
	opened, err := remote.OpenTree(ctx, part.treePath, &options)
	if err != nil {
		return err
	}
	defer opened.Close()
	return use(openedPart{opened, strings.TrimSuffix(part.member, "/"), cache})
}

// formatMemberPath returns the name by which the commands select the member at path.
func (p openedPart) formatMemberPath(path string) string {
	if path == "" {
		return p.Path
	}
	return p.Path + "/" + path
}

func newUseRecursiveError(path string) error { return fmt.Errorf("%q is a directory; use -r", path) }
