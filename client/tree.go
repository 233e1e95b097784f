package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"sync"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

const (
	defaultTreeParallelism = 16
	// maxTreeAttempts bounds the repetitions of a step after its lease has ended, or its content was lost.
	maxTreeAttempts = 4
)

type (
	// TreeCounts has the EntryCount and the FileCount of a tree.
	TreeCounts = wire.TreeCounts
	// TreeEntry has the Path, Type and Mode of a member of a tree, the Size and Fingerprint of a file, and the Target of a
	// symbolic link. Path is relative to the root directory, whose own is empty.
	TreeEntry = tree.Entry
	// TreeMember is a TreeEntry with its Index in the order of fs.WalkDir.
	TreeMember = tree.Member
	// Fingerprint is a SHA-256.
	Fingerprint = tree.Fingerprint
)

// The values of TreeEntry.Type.
const (
	TypeFile      = tree.File
	TypeDirectory = tree.Directory
	TypeSymlink   = tree.Symlink
)

// TreeOptions holds the optional parameters of OpenTree. A nil pointer means the zero value.
type TreeOptions struct {
	// Cache, if not nil, is read before the cluster, and receives what is downloaded.
	Cache ContentCache
	// Parallelism bounds the concurrent requests of one call. Zero means 16.
	Parallelism int
}

func (o *TreeOptions) applyDefaults() TreeOptions {
	options := *cmp.Or(o, &TreeOptions{})
	if options.Parallelism <= 0 {
		options.Parallelism = defaultTreeParallelism
	}
	return options
}

// Tree reads one version of a directory tree, which stays readable until Close, also if its path is overwritten or
// deleted. It verifies all that it returns, changes nodes if one fails, and is safe for concurrent use.
type Tree struct {
	File
	client  *Client
	options TreeOptions
	lease   *lease
	root    *tree.Node
	reader  *tree.Reader

	mutex sync.Mutex
	nodes tree.NodeSet
}

// StatTree returns the tree at path, ErrNotFound or ErrNotTree.
func (c *Client) StatTree(ctx context.Context, path string) (file File, err error) {
	reply, err := c.sendRequest(ctx, &request{method: http.MethodHead, route: formatTreeRoute(path)})
	if err == nil {
		file, err = decodeDescription(reply.response.Header)
	} else if errors.Is(err, ErrIsTree) { // The response has no body, and both codes have one status.
		err = ErrNotTree
	}
	return file, wrapError("stat", path, err)
}

// OpenTree opens the tree at path, or returns ErrNotFound or ErrNotTree. The caller must close it.
func (c *Client) OpenTree(ctx context.Context, path string, options *TreeOptions) (*Tree, error) {
	opened, err := c.openLease(ctx, wire.LeaseRequest{Base: path})
	if err != nil {
		return nil, wrapError("open", path, err)
	}
	t, err := c.newTree(opened, options.applyDefaults())
	if err != nil {
		opened.close()
	}
	return t, wrapError("open", path, err)
}

// newTree returns a reader of the base of held.
func (c *Client) newTree(held *lease, options TreeOptions) (_ *Tree, err error) {
	t := &Tree{File: held.base, client: c, options: options, lease: held, nodes: tree.NodeSet{}}
	if t.root, err = tree.Decode(held.rootData); err != nil {
		return nil, err
	}
	if actual := t.root.Fingerprint.String(); actual != t.SHA256 {
		return nil, fmt.Errorf("%w: the root node has the SHA-256 %s, expected %s", ErrHashMismatch, actual, t.SHA256)
	}
	t.reader, err = tree.NewReader(t.root, t.loadNodes)
	return t, err
}

// Close lets the cluster free a version that was overwritten or deleted.
func (t *Tree) Close() { t.lease.close() }

// Lookup returns the member at path, or ErrNotFound. It follows no symbolic link.
func (t *Tree) Lookup(ctx context.Context, path string) (TreeMember, error) {
	member, err := t.reader.Lookup(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return member, fmt.Errorf("%w: tree %q has no member %q", ErrNotFound, t.Path, path)
	}
	return member, wrapError("read", t.Path, err)
}

// ListDirectory yields the members whose parent is directory, sorted by name. An error ends the sequence.
func (t *Tree) ListDirectory(ctx context.Context, directory string) iter.Seq2[TreeMember, error] {
	return t.reader.ListDirectory(ctx, directory)
}

// ListPart returns the member at part and all below it, in the order of fs.WalkDir, or ErrNotFound. An empty part is
// the whole tree.
func (t *Tree) ListPart(ctx context.Context, part string) (members []TreeMember, _ error) {
	if _, err := t.loadSelectedNodes(ctx, func(node *tree.Summary) bool { return node.OverlapsPart(part) }); err != nil {
		return nil, wrapError("read", t.Path, err)
	}
	if _, err := t.Lookup(ctx, part); err != nil {
		return nil, err
	}
	if part == "" {
		members = make([]TreeMember, 0, t.root.EntryCount)
	}
	for member, err := range t.reader.Walk(ctx, part) {
		if err != nil {
			return nil, wrapError("read", t.Path, err)
		}
		members = append(members, member)
	}
	return members, nil
}

// ReadNodes returns the encodings of all nodes, with the root first. Versions of a tree share most of them.
func (t *Tree) ReadNodes(ctx context.Context) (encodings [][]byte, _ error) {
	nodes, err := t.loadSelectedNodes(ctx, func(*tree.Summary) bool { return true })
	for _, node := range nodes {
		encodings = append(encodings, node.Data)
	}
	return encodings, wrapError("read", t.Path, err)
}

func formatTreeRoute(path string) string {
	return (&url.URL{Path: wire.TreesRoute + "/" + path}).EscapedPath()
}
