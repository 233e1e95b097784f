package trees

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// baseIndex finds the nodes and files of a request in the base of its lease. It treats a lost node as absent, so that a
// save can replace a damaged tree. The zero value finds nothing.
type baseIndex struct {
	reader *tree.Reader
	nodes  *nodeCache
	files  map[tree.Content]bool
	// leaves are those that loadFiles reads.
	leaves map[tree.Fingerprint]tree.Summary
	// err is the first failure of a read.
	err error
}

func (l *Lease) newBaseIndex(ctx context.Context) *baseIndex {
	b := &baseIndex{nodes: l.coordinator.nodes, files: map[tree.Content]bool{}, leaves: map[tree.Fingerprint]tree.Summary{}}
	if l.Base == nil {
		return b
	}
	root, err := b.nodes.loadRoot(ctx, getRootContent(&l.Base.File))
	if err == nil {
		b.addFiles(root)
		b.reader, err = tree.NewReader(root, b.nodes.loadNodes)
	}
	b.recordError(err)
	return b
}

func (b *baseIndex) recordError(err error) {
	if b.err == nil && !isLost(err) && !errors.Is(err, fs.ErrNotExist) {
		b.err = err
	}
}

func (b *baseIndex) addFiles(node *tree.Node) {
	for _, file := range node.ListContents() {
		b.files[file] = true
	}
}

// findNode returns the node at level whose range has path.
func (b *baseIndex) findNode(ctx context.Context, level int, path string) (_ tree.Summary, exists bool) {
	if b.reader == nil || b.err != nil {
		return tree.Summary{}, false
	}
	found, err := b.reader.FindNode(ctx, level, path)
	b.recordError(err)
	return found, err == nil
}

func (b *baseIndex) hasNode(ctx context.Context, summary *tree.Summary) bool {
	found, exists := b.findNode(ctx, summary.Level, summary.FirstPath)
	return exists && found == *summary
}

// selectReplaced returns the nodes at level that have any of the sorted paths, and selects the leaves among them.
func (b *baseIndex) selectReplaced(ctx context.Context, level int, paths []string) (replaced []core.Fingerprint) {
	var last tree.Summary
	for _, path := range paths {
		if len(replaced) > 0 && tree.ComparePaths(path, last.LastPath) <= 0 {
			continue
		}
		if found, exists := b.findNode(ctx, level, path); exists {
			if last, replaced = found, append(replaced, core.Fingerprint(found.Fingerprint)); level == 0 {
				b.leaves[found.Fingerprint] = found
			}
		}
	}
	return replaced
}

// loadFiles adds the files of the selected leaves to b.files.
func (b *baseIndex) loadFiles(ctx context.Context) error {
	leaves := make([]tree.Summary, 0, len(b.leaves))
	for _, leaf := range b.leaves {
		leaves = append(leaves, leaf)
	}
	slices.SortFunc(leaves, func(a, b tree.Summary) int { return tree.ComparePaths(a.FirstPath, b.FirstPath) })
	nodes, errs := b.nodes.loadEach(ctx, leaves)
	fileCount := len(b.files)
	for _, leaf := range leaves {
		fileCount += int(leaf.FileCount)
	}
	rootFiles := b.files
	b.files = make(map[tree.Content]bool, fileCount)
	maps.Copy(b.files, rootFiles)
	for position, leaf := range nodes {
		if b.recordError(errs[position]); errs[position] == nil {
			b.addFiles(leaf)
		}
	}
	return b.err
}

// listPaths returns the paths of a leaf's entries, or the first path of each child.
func listPaths(node *tree.Node) (paths []string) {
	for index := range node.Entries {
		paths = append(paths, node.Entries[index].Path)
	}
	for index := range node.Children {
		paths = append(paths, node.Children[index].FirstPath)
	}
	return paths
}
