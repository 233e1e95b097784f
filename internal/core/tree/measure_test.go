package tree

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkChunking reports the figures of journal/tree-format.md for the directory that TREE_DIRECTORY names:
//
//	TREE_DIRECTORY=$(go env GOROOT)/src go test ./internal/core/tree -run '^$' -bench Chunking -benchtime 3x
func BenchmarkChunking(b *testing.B) {
	directory := os.Getenv("TREE_DIRECTORY")
	if directory == "" {
		b.Skip("TREE_DIRECTORY is not set")
	}
	entries := readEntries(b, os.DirFS(directory))
	edits := map[string]func(*rand.Rand, []Entry) []Entry{
		"scattered": editScatteredFiles, "clustered": editDirectories, "renamed": renameScatteredFiles,
	}
	for _, parameters := range []chunking{{4, 5}, {8, 9}, {8, 25}, {16, 17}, {16, 57}} {
		b.Run(fmt.Sprintf("min=%d,interval=%d", parameters.minFanout, parameters.boundaryInterval), func(b *testing.B) {
			var base *builtTree
			for b.Loop() {
				base = buildChunkedTree(b, entries, parameters, nil)
			}
			b.ReportMetric(float64(base.root.FileCount), "files")
			b.ReportMetric(float64(base.root.Level+1), "levels")
			for unit, value := range measureNodes(base.nodes) {
				b.ReportMetric(value, unit)
			}
			const seedCount = 5
			for name, edit := range edits {
				var added []*Node
				for seed := range uint64(seedCount) {
					edited := buildChunkedTree(b, edit(newRandom(seed), slices.Clone(entries)), parameters, nil)
					difference, err := edited.reader.ComputeDifference(b.Context(), base.reader)
					require.NoError(b, err)
					added = append(added, difference.AddedNodes...)
				}
				for unit, value := range measureNodes(added) {
					b.ReportMetric(value/seedCount, name+"-"+unit)
				}
			}
		})
	}
}

// measureNodes counts as refs those on the contents, on the children and on a node's own bytes.
func measureNodes(nodes []*Node) map[string]float64 {
	totals := map[string]float64{"nodes": float64(len(nodes))}
	for _, node := range nodes {
		totals["kB"] += float64(node.NodeSize) / 1000
		totals["refs"] += float64(len(node.ListContents()) + len(node.Children) + 1)
	}
	return totals
}

const editedShare = 0.03

func editScatteredFiles(random *rand.Rand, entries []Entry) []Entry {
	for index := range entries {
		if entries[index].Type == File && random.Float64() < editedShare {
			entries[index] = newFile(entries[index].Path, strconv.FormatUint(random.Uint64(), 16))
		}
	}
	return entries
}

// editDirectories edits all files below random directories of up to 1% of the entries, as an update of packages does.
func editDirectories(random *rand.Rand, entries []Entry) []Entry {
	fileCount := 0
	for _, entry := range entries {
		if entry.Type == File {
			fileCount++
		}
	}
	for remainingCount := int(editedShare * float64(fileCount)); remainingCount > 0; {
		first := random.IntN(len(entries))
		end := first + 1
		for end < len(entries) && isBelow(entries[end].Path, entries[first].Path) {
			end++
		}
		for index := first + 1; index < end && end-first <= len(entries)/100 && remainingCount > 0; index++ {
			if entries[index].Type == File {
				entries[index] = newFile(entries[index].Path, strconv.FormatUint(random.Uint64(), 16))
				remainingCount--
			}
		}
	}
	return entries
}

func renameScatteredFiles(random *rand.Rand, entries []Entry) []Entry {
	for index := range entries {
		if entries[index].Type == File && random.Float64() < editedShare {
			entries[index].Path = joinPath(getParent(entries[index].Path), strconv.FormatUint(random.Uint64(), 36))
		}
	}
	return sortEntries(entries)
}

// readEntries returns the entries of fileSystem in the order of fs.WalkDir.
func readEntries(t testing.TB, fileSystem fs.FS) (entries []Entry) {
	require.NoError(t, fs.WalkDir(fileSystem, ".", func(path string, item fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := item.Info()
		require.NoError(t, err)
		entry := Entry{Path: path, Type: Directory, Mode: info.Mode().Perm()}
		switch {
		case path == ".":
			entry.Path = ""
		case item.Type() == fs.ModeSymlink:
			entry.Type, entry.Mode = Symlink, 0
			entry.Target, err = fs.ReadLink(fileSystem, path)
		case item.Type().IsRegular():
			var data []byte
			data, err = fs.ReadFile(fileSystem, path)
			entry.Type, entry.Size, entry.Fingerprint = File, int64(len(data)), sha256.Sum256(data)
		}
		entries = append(entries, entry)
		return err
	}))
	return entries
}
