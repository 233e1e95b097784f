package tree

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// chunking decides where nodes end. Readers do not depend on it, but trees that were built with different values
// share only their files. journal/tree-format.md compares several.
type chunking struct {
	// minFanout^MaxDepth must reach MaxEntryCount.
	minFanout int
	// From minFanout on, a node ends after one in boundaryInterval paths.
	boundaryInterval uint32
}

var defaultChunking = chunking{minFanout: 16, boundaryInterval: 17}

// isComplete reports whether node takes no further item. Only paths decide that, so a change of a file or a mode replaces
// exactly one node on each level, and an added or removed path moves only the boundaries near it.
func (c chunking) isComplete(node *Node) bool {
	var lastPath string
	switch count := len(node.Entries) + len(node.Children); {
	case count < c.minFanout || count == MaxFanout:
		return count == MaxFanout
	case node.Level == 0:
		lastPath = node.Entries[count-1].Path
	default:
		lastPath = node.Children[count-1].LastPath
	}
	digest := sha256.Sum256([]byte(lastPath)) // 4 bytes for each of the MaxDepth levels
	return binary.BigEndian.Uint32(digest[4*node.Level:])%c.boundaryInterval == 0
}

// Builder turns entries into nodes, and keeps only one node for each level. Equal entries give equal nodes.
// It must not be used after an error or after Finish.
type Builder struct {
	emit     func(*Node) error
	chunking chunking
	// added summarizes all entries so far.
	added Summary
	// openNodes has the last node of each level, which is never empty.
	openNodes []*Node
}

// NewBuilder returns a Builder that passes each node to emit after its children, and returns the errors of emit.
func NewBuilder(emit func(*Node) error) *Builder {
	return &Builder{emit: emit, chunking: defaultChunking}
}

// SetFanout must precede Add. A node then ends after one in boundaryInterval paths once it has minFanout items, which must
// be at least 4. The tree shares no nodes with those of the default values.
func (b *Builder) SetFanout(minFanout int, boundaryInterval uint32) {
	b.chunking = chunking{minFanout: minFanout, boundaryInterval: boundaryInterval}
}

// Add takes the entries in the order of ComparePaths, beginning with the root directory. It returns ErrInvalid or
// ErrTooLarge for the first that a tree cannot have.
func (b *Builder) Add(entry Entry) error {
	if err := entry.Validate(); err != nil {
		return err
	}
	if b.added.EntryCount == 0 && entry.Path != "" {
		return fmt.Errorf("%w: the first entry is %q, not the root directory", ErrInvalid, entry.Path)
	}
	if err := b.added.extend(summarizeEntry(&entry)); err != nil {
		return err
	}
	leaf, err := b.prepareNode(0)
	if err != nil {
		return err
	}
	leaf.Entries = append(leaf.Entries, entry)
	return nil
}

// Finish emits the remaining nodes, and returns the root. times is nil, or the fingerprint of the file that AppendTime
// has made for all entries.
func (b *Builder) Finish(times *Fingerprint) (*Node, error) {
	if len(b.openNodes) == 0 {
		return nil, fmt.Errorf("%w: no entry was added for the root directory", ErrInvalid)
	}
	root := b.openNodes[0]
	for ; root.Level+1 < len(b.openNodes); root = b.openNodes[root.Level+1] { // closeNode may add a level
		if err := b.closeNode(root); err != nil {
			return nil, err
		}
	}
	if times != nil {
		root.HasTimes, root.Times = true, *times
	}
	if err := b.emitNode(root); err != nil {
		return nil, err
	}
	return root, nil
}

// prepareNode returns the node for the next item of level.
func (b *Builder) prepareNode(level int) (*Node, error) {
	if level == len(b.openNodes) {
		b.openNodes = append(b.openNodes, &Node{Summary: Summary{Level: level}})
	} else if b.chunking.isComplete(b.openNodes[level]) {
		if err := b.closeNode(b.openNodes[level]); err != nil {
			return nil, err
		}
		b.openNodes[level] = &Node{Summary: Summary{Level: level}}
	}
	return b.openNodes[level], nil
}

// closeNode emits node, and adds it to its parent.
func (b *Builder) closeNode(node *Node) error {
	if err := b.emitNode(node); err != nil {
		return err
	}
	parent, err := b.prepareNode(node.Level + 1)
	if err != nil {
		return err
	}
	parent.Children = append(parent.Children, node.Summary)
	return nil
}

func (b *Builder) emitNode(node *Node) error {
	if err := node.seal(); err != nil {
		return err
	}
	return b.emit(node)
}
