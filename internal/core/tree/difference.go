package tree

import (
	"context"
	"slices"
)

// Change is a path whose entry differs between two trees. Old or New is nil if that tree lacks the path.
type Change struct{ Old, New *Entry }

// Difference is what a tree has, and its base lacks.
type Difference struct {
	// AddedNodes is sorted by level and then by path, so each node follows its children.
	AddedNodes []*Node
	// Changes is sorted by path. Every other entry of AddedNodes is in the base too.
	Changes []Change
}

// ComputeDifference compares r with base, which may be nil. It loads only the nodes that just one of them has.
func (r *Reader) ComputeDifference(ctx context.Context, base *Reader) (Difference, error) {
	var difference Difference
	oldSide, newSide := frontier{reader: base}, frontier{reader: r}
	for level := MaxDepth - 1; level >= 0; level-- {
		// A node occurs only once in a tree, so a shared one is in both lists unless its parent is shared too.
		oldSummaries, newSummaries := oldSide.listSummaries(level), newSide.listSummaries(level)
		if err := oldSide.descend(ctx, subtractSummaries(oldSummaries, newSummaries)); err != nil {
			return Difference{}, err
		}
		if err := newSide.descend(ctx, subtractSummaries(newSummaries, oldSummaries)); err != nil {
			return Difference{}, err
		}
		difference.AddedNodes = slices.Concat(newSide.nodes, difference.AddedNodes)
	}
	difference.Changes = compareEntries(oldSide.listEntries(), newSide.listEntries())
	return difference, nil
}

// frontier has the nodes of one level that the other tree lacks.
type frontier struct {
	reader *Reader // may be nil
	nodes  []*Node
}

// listSummaries returns the candidates of level, which is the one below f.nodes.
func (f *frontier) listSummaries(level int) (summaries []Summary) {
	if f.reader != nil && f.reader.root.Level == level {
		return []Summary{f.reader.root.Summary}
	}
	for _, node := range f.nodes {
		summaries = append(summaries, node.Children...)
	}
	return summaries
}

func (f *frontier) descend(ctx context.Context, summaries []Summary) (err error) {
	switch {
	case len(summaries) == 0:
		f.nodes = nil
	case summaries[0].Level == f.reader.root.Level:
		f.nodes = []*Node{f.reader.root}
	default:
		f.nodes, err = f.reader.loadNodes(ctx, summaries)
	}
	return err
}

func (f *frontier) listEntries() (entries []*Entry) {
	for _, node := range f.nodes {
		for index := range node.Entries {
			entries = append(entries, &node.Entries[index])
		}
	}
	return entries
}

func subtractSummaries(summaries, removed []Summary) []Summary {
	isRemoved := make(map[Summary]bool, len(removed))
	for _, summary := range removed {
		isRemoved[summary] = true
	}
	return slices.DeleteFunc(slices.Clone(summaries), func(summary Summary) bool { return isRemoved[summary] })
}

func compareEntries(oldEntries, newEntries []*Entry) (changes []Change) {
	for len(oldEntries) > 0 || len(newEntries) > 0 {
		switch {
		case len(newEntries) == 0 || len(oldEntries) > 0 && ComparePaths(oldEntries[0].Path, newEntries[0].Path) < 0:
			changes, oldEntries = append(changes, Change{Old: oldEntries[0]}), oldEntries[1:]
		case len(oldEntries) == 0 || oldEntries[0].Path != newEntries[0].Path:
			changes, newEntries = append(changes, Change{New: newEntries[0]}), newEntries[1:]
		default:
			if *oldEntries[0] != *newEntries[0] {
				changes = append(changes, Change{Old: oldEntries[0], New: newEntries[0]})
			}
			oldEntries, newEntries = oldEntries[1:], newEntries[1:]
		}
	}
	return changes
}
