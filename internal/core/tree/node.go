package tree

import (
	"cmp"
	"fmt"
)

// minMeanFanout bounds the nodes of a tree by its entries. A child at level L that is not its parent's last has at least
// minMeanFanout^(L+1) entries.
const minMeanFanout = 4

// Summary is what a parent states about a child. Level and FirstPath identify a node within its tree.
type Summary struct {
	// Fingerprint and NodeSize are those of the node's encoding.
	Fingerprint Fingerprint
	NodeSize    int64
	// Level is 0 for a leaf.
	Level int
	// The remaining fields describe all entries below the node. TotalSize sums the files and the targets of the
	// symbolic links, which a quota must count too.
	FirstPath, LastPath              string
	EndsWithDirectory                bool
	EntryCount, FileCount, TotalSize int64
	// HasTimes is never set for a child.
	HasTimes bool
}

// Node is the result of Decode or of a Builder, and must not be modified.
type Node struct {
	Summary
	// A leaf has only Entries, and any other node only Children.
	Entries  []Entry
	Children []Summary
	// Times, with HasTimes, is the fingerprint of the file of modification times. See AppendTime.
	Times Fingerprint
	// Data is the encoding.
	Data []byte
}

// Content identifies the bytes of a file.
type Content struct {
	Fingerprint Fingerprint
	Size        int64
}

// ListContents returns the distinct nonempty files that n names itself, with that of its times.
func (n *Node) ListContents() (contents []Content) {
	isListed := make(map[Content]bool, len(n.Entries))
	add := func(content Content) {
		if content.Size > 0 && !isListed[content] {
			isListed[content], contents = true, append(contents, content)
		}
	}
	for index := range n.Entries {
		add(Content{n.Entries[index].Fingerprint, n.Entries[index].Size})
	}
	if n.HasTimes {
		add(Content{n.Times, n.EntryCount * TimeSize})
	}
	return contents
}

// Verify compares what n states with sizes, which has those of stored files, and subtrees, which has the summaries of
// verified nodes. It returns ErrInvalid if one differs or is absent.
func (n *Node) Verify(sizes map[Fingerprint]int64, subtrees map[Fingerprint]Summary) error {
	for _, content := range n.ListContents() {
		switch size, exists := sizes[content.Fingerprint]; {
		case !exists:
			return fmt.Errorf("%w: node %s names the unknown file %s", ErrInvalid, n.Fingerprint, content.Fingerprint)
		case size != content.Size:
			return fmt.Errorf("%w: node %s states size %d for file %s, which has %d bytes",
				ErrInvalid, n.Fingerprint, content.Size, content.Fingerprint, size)
		}
	}
	for _, stated := range n.Children {
		actual, exists := subtrees[stated.Fingerprint]
		if !exists {
			return fmt.Errorf("%w: node %s names the unknown node %s", ErrInvalid, n.Fingerprint, stated.Fingerprint)
		}
		if err := checkChild(stated, actual); err != nil {
			return err
		}
	}
	return nil
}

func checkChild(stated, actual Summary) error {
	if stated != actual {
		return fmt.Errorf("%w: a parent states %#v for the child %#v", ErrInvalid, stated, actual)
	}
	return nil
}

// CheckRoot returns ErrInvalid unless the node begins with the root directory. Only such a node may be linked.
func (s *Summary) CheckRoot() error {
	if s.FirstPath != "" {
		return fmt.Errorf("%w: node %s begins at %q, not at the root directory", ErrInvalid, s.Fingerprint, s.FirstPath)
	}
	return nil
}

// summarize validates n, and completes its Summary apart from Fingerprint and NodeSize.
func (n *Node) summarize() error {
	for index := range n.Entries {
		entry := &n.Entries[index]
		if err := entry.Validate(); err != nil {
			return err
		}
		if err := n.extend(summarizeEntry(entry)); err != nil {
			return err
		}
	}
	for index, child := range n.Children {
		if err := validateChild(&child, index == len(n.Children)-1); err != nil {
			return err
		}
		if err := n.extend(child); err != nil {
			return err
		}
	}
	if n.HasTimes {
		return n.CheckRoot()
	}
	return nil
}

func summarizeEntry(entry *Entry) Summary {
	summary := Summary{
		FirstPath: entry.Path, LastPath: entry.Path, EndsWithDirectory: entry.Type == Directory,
		EntryCount: 1, TotalSize: entry.Size + int64(len(entry.Target)),
	}
	if entry.Type == File {
		summary.FileCount = 1
	}
	return summary
}

// extend appends the entries of next to those of s.
func (s *Summary) extend(next Summary) error {
	if s.EntryCount == 0 {
		s.FirstPath = next.FirstPath
	} else if err := checkSuccessor(s.LastPath, s.EndsWithDirectory, next.FirstPath); err != nil {
		return err
	}
	if next.EntryCount > MaxEntryCount-s.EntryCount {
		return fmt.Errorf("%w: over %d entries up to %q", ErrTooLarge, MaxEntryCount, next.LastPath)
	}
	if next.TotalSize > MaxTotalSize-s.TotalSize {
		return fmt.Errorf("%w: over %d bytes up to %q", ErrTooLarge, int64(MaxTotalSize), next.LastPath)
	}
	s.LastPath, s.EndsWithDirectory = next.LastPath, next.EndsWithDirectory
	s.EntryCount += next.EntryCount
	s.FileCount += next.FileCount
	s.TotalSize += next.TotalSize
	return nil
}

// validateChild refuses a summary that no node can have, or that is too small. Its numbers are not negative.
func validateChild(child *Summary, isLast bool) error {
	if err := cmp.Or(validatePath(child.FirstPath), validatePath(child.LastPath)); err != nil {
		return err
	}
	minEntryCount := int64(1)
	if !isLast {
		for range child.Level + 1 {
			minEntryCount *= minMeanFanout
		}
	}
	switch {
	case child.EntryCount < minEntryCount:
		return fmt.Errorf("%w: child %s at level %d has %d entries, under %d",
			ErrInvalid, child.Fingerprint, child.Level, child.EntryCount, minEntryCount)
	case child.FileCount > child.EntryCount:
		return fmt.Errorf("%w: child %s has %d files in %d entries",
			ErrInvalid, child.Fingerprint, child.FileCount, child.EntryCount)
	case ComparePaths(child.FirstPath, child.LastPath) > 0:
		return fmt.Errorf("%w: child %s begins at %q, after its end %q",
			ErrInvalid, child.Fingerprint, child.FirstPath, child.LastPath)
	}
	return nil
}
