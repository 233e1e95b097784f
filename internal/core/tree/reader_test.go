package tree

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func collectMembers(t testing.TB, members iter.Seq2[Member, error]) (collected []Member) {
	for member, err := range members {
		require.NoError(t, err)
		collected = append(collected, member)
	}
	return collected
}

func filterMembers(entries []Entry, isSelected func(path string) bool) (members []Member) {
	for index, entry := range entries {
		if isSelected(entry.Path) {
			members = append(members, Member{entry, int64(index)})
		}
	}
	return members
}

// choosePaths returns the root, and paths that exist, that nearly exist, and that are malformed.
func choosePaths(random *rand.Rand, entries []Entry) []string {
	paths := []string{"", "/", "..", "\xff"}
	for range 20 {
		path := entries[random.IntN(len(entries))].Path
		paths = append(paths, path, getParent(path), path+"a", path+"/", path+"/a")
	}
	return paths
}

func TestReadsEqualFiltersOfTheEntries(t *testing.T) {
	forEachSeed(t, func(t *testing.T, random *rand.Rand, entries []Entry) {
		built, ctx := buildTree(t, entries), t.Context()
		for _, path := range choosePaths(random, entries) {
			isBelowPath := func(other string) bool { return other != "" && (path == "" || strings.HasPrefix(other, path+"/")) }
			expected := filterMembers(entries, func(other string) bool { return other == path || isBelowPath(other) })
			require.Equal(t, expected, collectMembers(t, built.reader.Walk(ctx, path)), "walk of %q", path)

			children := filterMembers(entries, func(other string) bool { return other != "" && getParent(other) == path })
			require.Equal(t, children, collectMembers(t, built.reader.ListDirectory(ctx, path)), "listing of %q", path)

			loadCount := built.countLoads(func() {
				if member, err := built.reader.Lookup(ctx, path); len(expected) == 0 {
					require.ErrorIs(t, err, fs.ErrNotExist)
				} else {
					require.NoError(t, err)
					require.Equal(t, expected[0], member)
				}
			})
			require.LessOrEqual(t, loadCount, built.root.Level)
		}
	})
}

func TestWalkRangeEqualsASliceOfTheEntries(t *testing.T) {
	forEachSeed(t, func(t *testing.T, random *rand.Rand, entries []Entry) {
		built, all := buildTree(t, entries), filterMembers(entries, func(string) bool { return true })
		for range 20 {
			first, count := random.IntN(len(all)), 1+random.IntN(len(all))
			actual := collectMembers(t, built.reader.WalkRange(t.Context(), int64(first), int64(count)))
			require.Equal(t, all[first:min(first+count, len(all))], actual)
			loadCount := built.countLoads(func() { collectMembers(t, built.reader.WalkRange(t.Context(), int64(first), 1)) })
			require.Equal(t, built.root.Level, loadCount)
		}
	})
}

func TestFindNodeAddressesEveryNode(t *testing.T) {
	forEachSeed(t, func(t *testing.T, _ *rand.Rand, entries []Entry) {
		built := buildTree(t, entries)
		for _, node := range built.nodes {
			for _, path := range []string{node.FirstPath, node.LastPath} {
				summary, err := built.reader.FindNode(t.Context(), node.Level, path)
				require.NoError(t, err)
				require.Equal(t, node.Summary, summary)
			}
		}
		for level, path := range map[int]string{-1: "", 0: "\xff", built.root.Level: "\xff", built.root.Level + 1: ""} {
			_, err := built.reader.FindNode(t.Context(), level, path)
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
	})
}

func TestReadsSkipUnrelatedDirectories(t *testing.T) {
	entries := []Entry{newDirectory(""), newDirectory("large")}
	for _, entry := range listNumberedFiles(1000)[1:] {
		entries = append(entries, newFile("large/"+entry.Path, "x"))
	}
	built := buildTree(t, append(entries, newDirectory("small"), newFile("small/a", "x")))
	for _, members := range []iter.Seq2[Member, error]{
		built.reader.ListDirectory(t.Context(), ""), built.reader.Walk(t.Context(), "small"),
	} {
		require.LessOrEqual(t, built.countLoads(func() { require.Len(t, collectMembers(t, members), 2) }), 2*built.root.Level)
	}
}

func TestReadsReportAFailingOrWrongLoader(t *testing.T) {
	built, errLoad := buildTree(t, listNumberedFiles(200)), errors.New("load failed")
	for name, test := range map[string]struct {
		load     Loader
		expected error
	}{
		"error":    {func(context.Context, []Summary) ([]*Node, error) { return nil, errLoad }, errLoad},
		"no nodes": {func(context.Context, []Summary) ([]*Node, error) { return nil, nil }, ErrInvalid},
		"other node": {func(_ context.Context, summaries []Summary) ([]*Node, error) {
			return slices.Repeat([]*Node{built.root}, len(summaries)), nil
		}, ErrInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			reader, err := NewReader(built.root, test.load)
			require.NoError(t, err)
			_, err = reader.Lookup(t.Context(), "000100")
			require.ErrorIs(t, err, test.expected)
			_, err = reader.FindNode(t.Context(), 0, "000100")
			require.ErrorIs(t, err, test.expected)
			_, err = reader.ComputeDifference(t.Context(), nil)
			require.ErrorIs(t, err, test.expected)
			_, err = buildTree(t, listNumberedFiles(1)).reader.ComputeDifference(t.Context(), reader)
			require.ErrorIs(t, err, test.expected)
			var errs []error
			for _, err := range reader.Walk(t.Context(), "") {
				errs = append(errs, err)
			}
			require.Len(t, errs, 1)
			require.ErrorIs(t, errs[0], test.expected)
		})
	}
}

func TestOnlyANodeWithTheRootDirectoryIsARoot(t *testing.T) {
	built := buildTree(t, listNumberedFiles(100))
	_, err := NewReader(built.set[built.root.Children[1].Fingerprint], built.set.Load)
	require.ErrorIs(t, err, ErrInvalid)
}
