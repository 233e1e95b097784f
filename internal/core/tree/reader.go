package tree

import (
	"context"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"
)

// Loader returns the nodes that 1 to MaxFanout summaries name, in their order. It need not check them. A Reader keeps
// no node but its root, so the Loader should have a cache.
type Loader func(ctx context.Context, summaries []Summary) ([]*Node, error)

// NodeSet holds nodes in memory.
type NodeSet map[Fingerprint]*Node

// Add suits NewBuilder, and returns nil.
func (s NodeSet) Add(node *Node) error {
	s[node.Fingerprint] = node
	return nil
}

// Load is a Loader.
func (s NodeSet) Load(_ context.Context, summaries []Summary) ([]*Node, error) {
	nodes := make([]*Node, len(summaries))
	for index, summary := range summaries {
		if nodes[index] = s[summary.Fingerprint]; nodes[index] == nil {
			return nil, fmt.Errorf("node %s is not in the set", summary.Fingerprint)
		}
	}
	return nodes, nil
}

// Member is an Entry, and the number of entries that precede it.
type Member struct {
	Entry
	Index int64
}

// Reader reads one tree, and is safe for concurrent use if its Loader is. It compares each node with the summary in its
// parent, and returns ErrInvalid if they differ. A Walk therefore ends before any entry that breaks an invariant.
type Reader struct {
	root *Node
	load Loader
}

// NewReader returns the error of CheckRoot. The caller must have compared the fingerprint of root.
func NewReader(root *Node, load Loader) (*Reader, error) {
	if err := root.CheckRoot(); err != nil {
		return nil, err
	}
	return &Reader{root: root, load: load}, nil
}

// Lookup returns the member at path, or fs.ErrNotExist. It follows no symbolic link, and loads at most
// one node of each level.
func (r *Reader) Lookup(ctx context.Context, path string) (Member, error) {
	for member, err := range r.scanMembers(ctx, func(first, last string) bool { return isInRange(path, first, last) }) {
		return member, err
	}
	return Member{}, fmt.Errorf("member %q: %w", path, fs.ErrNotExist)
}

// FindNode returns the summary of the node of level whose range has path, or fs.ErrNotExist. It loads only
// the nodes above it.
func (r *Reader) FindNode(ctx context.Context, level int, path string) (Summary, error) {
	for node := r.root; node.Level > level; {
		index := slices.IndexFunc(node.Children, func(child Summary) bool {
			return isInRange(path, child.FirstPath, child.LastPath)
		})
		if index < 0 {
			break
		}
		if node.Level == level+1 {
			return node.Children[index], nil
		}
		children, err := r.loadNodes(ctx, node.Children[index:index+1])
		if err != nil {
			return Summary{}, err
		}
		node = children[0]
	}
	if level == r.root.Level && isInRange(path, r.root.FirstPath, r.root.LastPath) {
		return r.root.Summary, nil
	}
	return Summary{}, fmt.Errorf("node of level %d at %q: %w", level, path, fs.ErrNotExist)
}

// Walk yields the member at path and all below it, in order, or nothing if there is none. It ends after an error.
func (r *Reader) Walk(ctx context.Context, path string) iter.Seq2[Member, error] {
	return r.scanMembers(ctx, func(first, last string) bool { return overlapsPart(path, first, last) })
}

// OverlapsPart reports whether a Walk of path loads the node.
func (s *Summary) OverlapsPart(path string) bool { return overlapsPart(path, s.FirstPath, s.LastPath) }

func overlapsPart(path, first, last string) bool {
	return isInRange(path, first, last) || isBelow(first, path)
}

// WalkRange yields those of the count members from firstIndex on that the tree has. It ends after an error.
func (r *Reader) WalkRange(ctx context.Context, firstIndex, count int64) iter.Seq2[Member, error] {
	return func(yield func(Member, error) bool) {
		r.scanNode(ctx, r.root, 0, func(_, _ string, index, entryCount int64) bool {
			return count > 0 && index+entryCount > firstIndex && index-firstIndex < count
		}, yield)
	}
}

// ListDirectory is Walk for only the members whose parent is directory. It skips the nodes within a subdirectory.
func (r *Reader) ListDirectory(ctx context.Context, directory string) iter.Seq2[Member, error] {
	return r.scanMembers(ctx, func(first, last string) bool {
		if !isBelow(first, directory) {
			return isInRange(directory, first, last) && last != directory
		}
		start := len(directory) + 1
		length := strings.IndexByte(first[start:], '/')
		return length < 0 || !isBelow(last, first[:start+length]) && first != last
	})
}

func isInRange(path, first, last string) bool {
	return ComparePaths(first, path) <= 0 && ComparePaths(path, last) <= 0
}

// selector reports whether the entries with the paths from first to last may have a selected one. It is exact for one.
type selector func(first, last string, firstIndex, entryCount int64) bool

func (r *Reader) scanMembers(ctx context.Context, isSelected func(first, last string) bool) iter.Seq2[Member, error] {
	return func(yield func(Member, error) bool) {
		r.scanNode(ctx, r.root, 0, func(first, last string, _, _ int64) bool { return isSelected(first, last) }, yield)
	}
}

// scanNode reports whether the scan continues. firstIndex is that of the first member below node.
func (r *Reader) scanNode(
	ctx context.Context, node *Node, firstIndex int64, isSelected selector, yield func(Member, error) bool,
) bool {
	for offset, entry := range node.Entries {
		index := firstIndex + int64(offset)
		if isSelected(entry.Path, entry.Path, index, 1) && !yield(Member{entry, index}, nil) {
			return false
		}
	}
	var selected []Summary
	var firstIndexes []int64
	for _, child := range node.Children {
		if isSelected(child.FirstPath, child.LastPath, firstIndex, child.EntryCount) {
			selected, firstIndexes = append(selected, child), append(firstIndexes, firstIndex)
		}
		firstIndex += child.EntryCount
	}
	children, err := r.loadNodes(ctx, selected)
	if err != nil {
		yield(Member{}, err)
		return false
	}
	for index, child := range children {
		if !r.scanNode(ctx, child, firstIndexes[index], isSelected, yield) {
			return false
		}
	}
	return true
}

func (r *Reader) loadNodes(ctx context.Context, summaries []Summary) (nodes []*Node, _ error) {
	for batch := range slices.Chunk(summaries, MaxFanout) {
		loaded, err := r.load(ctx, batch)
		if err != nil {
			return nil, fmt.Errorf("load %d nodes from %q: %w", len(batch), batch[0].FirstPath, err)
		}
		if len(loaded) != len(batch) {
			return nil, fmt.Errorf("%w: got %d nodes instead of %d", ErrInvalid, len(loaded), len(batch))
		}
		for index, node := range loaded {
			if err := checkChild(batch[index], node.Summary); err != nil {
				return nil, err
			}
		}
		nodes = append(nodes, loaded...)
	}
	return nodes, nil
}
