package tree

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// smallChunking gives a few hundred entries several levels.
var smallChunking = chunking{minFanout: minMeanFanout, boundaryInterval: 2}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func newFile(path, content string) Entry {
	return Entry{
		Path: path, Type: File, Mode: 0o644, Size: int64(len(content)), Fingerprint: sha256.Sum256([]byte(content)),
	}
}

func newDirectory(path string) Entry { return Entry{Path: path, Type: Directory, Mode: 0o755} }

func newSymlink(path, target string) Entry { return Entry{Path: path, Type: Symlink, Target: target} }

func joinPath(directory, name string) string { return strings.TrimPrefix(directory+"/"+name, "/") }

// sortEntries does not use ComparePaths, so that it tests it.
func sortEntries(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int {
		return strings.Compare(strings.ReplaceAll(a.Path, "/", "\x00"), strings.ReplaceAll(b.Path, "/", "\x00"))
	})
	return entries
}

// addEntries adds up to count random entries. Their names are prefixes of each other, and have bytes
// that sort before and after '/'.
func addEntries(random *rand.Rand, entries []Entry, count int) []Entry {
	characters := []string{"a", "b", "-", ".x", "0", "é", " "}
	exists := map[string]bool{}
	var directories []string
	for _, entry := range entries {
		if exists[entry.Path] = true; entry.Type == Directory {
			directories = append(directories, entry.Path)
		}
	}
	for range count {
		name := ""
		for range 1 + random.IntN(3) {
			name += characters[random.IntN(len(characters))]
		}
		path := joinPath(directories[random.IntN(len(directories))], name)
		if exists[path] {
			continue
		}
		exists[path] = true
		entry := newFile(path, strings.Repeat(strconv.Itoa(random.IntN(50)), random.IntN(4)))
		switch random.IntN(10) {
		case 0, 1:
			entry, directories = newDirectory(path), append(directories, path)
			entry.Mode = fs.FileMode(random.IntN(0o1000))
		case 2:
			entry = newSymlink(path, "../"+name)
		case 3:
			entry.Mode = fs.FileMode(random.IntN(0o1000))
		}
		entries = append(entries, entry)
	}
	return sortEntries(entries)
}

func generateEntries(random *rand.Rand, count int) []Entry {
	return addEntries(random, []Entry{newDirectory("")}, count)
}

// forEachSeed runs test on trees of 1 to about 600 entries.
func forEachSeed(t *testing.T, test func(t *testing.T, random *rand.Rand, entries []Entry)) {
	for seed := range 40 {
		t.Run("seed="+strconv.Itoa(seed), func(t *testing.T) {
			random := newRandom(uint64(seed))
			test(t, random, generateEntries(random, seed*seed*2/5))
		})
	}
}

// builtTree has its nodes in the order of the Builder. Its reader records what it loads.
type builtTree struct {
	root   *Node
	nodes  []*Node
	set    NodeSet
	reader *Reader
	loaded []Fingerprint
}

func buildTree(t testing.TB, entries []Entry) *builtTree {
	return buildChunkedTree(t, entries, smallChunking, nil)
}

func buildChunkedTree(t testing.TB, entries []Entry, parameters chunking, times *Fingerprint) *builtTree {
	built := &builtTree{set: NodeSet{}}
	builder := NewBuilder(func(node *Node) error {
		built.nodes = append(built.nodes, node)
		return built.set.Add(node)
	})
	builder.chunking = parameters
	for _, entry := range entries {
		require.NoError(t, builder.Add(entry))
	}
	var err error
	built.root, err = builder.Finish(times)
	require.NoError(t, err)
	built.reader, err = NewReader(built.root, func(ctx context.Context, summaries []Summary) ([]*Node, error) {
		require.NotEmpty(t, summaries)
		require.LessOrEqual(t, len(summaries), MaxFanout)
		for _, summary := range summaries {
			built.loaded = append(built.loaded, summary.Fingerprint)
		}
		return built.set.Load(ctx, summaries)
	})
	require.NoError(t, err)
	return built
}

// countLoads returns the number of nodes that read loads.
func (b *builtTree) countLoads(read func()) int {
	b.loaded = nil
	read()
	return len(b.loaded)
}
