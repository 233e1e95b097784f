package tree

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// editEntries removes a subtree, changes some files and adds some entries, each in about half of the calls.
func editEntries(random *rand.Rand, entries []Entry) []Entry {
	entries = slices.Clone(entries)
	if removed := entries[random.IntN(len(entries))].Path; removed != "" && random.IntN(2) == 0 {
		entries = slices.DeleteFunc(entries, func(entry Entry) bool {
			return entry.Path == removed || isBelow(entry.Path, removed)
		})
	}
	if random.IntN(2) == 0 {
		entries = editScatteredFiles(random, entries)
	}
	return addEntries(random, entries, random.IntN(2)*random.IntN(200))
}

func listChanges(oldEntries, newEntries []Entry) (changes []Change) {
	byPath := map[string]Change{}
	for _, entry := range oldEntries {
		byPath[entry.Path] = Change{Old: &entry}
	}
	for _, entry := range newEntries {
		byPath[entry.Path] = Change{Old: byPath[entry.Path].Old, New: &entry}
	}
	for _, path := range slices.SortedFunc(maps.Keys(byPath), ComparePaths) {
		if change := byPath[path]; change.Old == nil || change.New == nil || *change.Old != *change.New {
			changes = append(changes, change)
		}
	}
	return changes
}

// listExclusiveNodes returns the nodes that other lacks, by level and path.
func (b *builtTree) listExclusiveNodes(other *builtTree) (nodes []*Node) {
	for level := range MaxDepth {
		for _, node := range b.nodes {
			if node.Level == level && other.set[node.Fingerprint] == nil {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func requireDifference(t *testing.T, oldEntries, newEntries []Entry) {
	base, next := buildTree(t, oldEntries), buildTree(t, newEntries)
	difference, err := next.reader.ComputeDifference(t.Context(), base.reader)
	require.NoError(t, err)
	require.Equal(t, listChanges(oldEntries, newEntries), difference.Changes)
	require.True(t, slices.Equal(next.listExclusiveNodes(base), difference.AddedNodes))
	for _, fingerprint := range slices.Concat(base.loaded, next.loaded) {
		require.False(t, base.set[fingerprint] != nil && next.set[fingerprint] != nil, "a shared node was loaded")
	}
}

func TestDifferenceEqualsThatOfTheEntriesAndNodes(t *testing.T) {
	forEachSeed(t, func(t *testing.T, random *rand.Rand, entries []Entry) {
		for _, edited := range [][]Entry{entries, editEntries(random, entries), entries[:1+random.IntN(len(entries))]} {
			requireDifference(t, entries, edited)
			requireDifference(t, edited, entries)
		}
	})
}

func TestDifferenceFromNoBaseIsTheWholeTree(t *testing.T) {
	entries := listNumberedFiles(10 * MaxFanout)
	built := buildTree(t, entries)
	difference, err := built.reader.ComputeDifference(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, Difference{built.listExclusiveNodes(&builtTree{}), listChanges(nil, entries)}, difference)
}

func TestOneEditReplacesFewNodes(t *testing.T) {
	const editCount = 30
	random, entries := newRandom(1), listNumberedFiles(3000)
	base := buildChunkedTree(t, entries, defaultChunking, nil)
	countAddedNodes := func(edited []Entry) int {
		return len(buildChunkedTree(t, edited, defaultChunking, nil).listExclusiveNodes(base))
	}
	depth, removalNodeCount := base.root.Level+1, 0
	for range editCount {
		edited, index := slices.Clone(entries), 1+random.IntN(len(entries)-1)
		edited[index] = newFile(edited[index].Path, "edited")
		require.Equal(t, depth, countAddedNodes(edited))
		removalNodeCount += countAddedNodes(slices.Delete(edited, index, index+1))
	}
	require.Less(t, removalNodeCount, editCount*(depth+1), "boundaries do not resynchronize")
}
