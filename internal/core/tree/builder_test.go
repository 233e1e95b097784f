package tree

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBuiltNodesDecodeAndVerifyInTheirOrder(t *testing.T) {
	forEachSeed(t, func(t *testing.T, _ *rand.Rand, entries []Entry) {
		expected := Summary{EntryCount: int64(len(entries))}
		sizes, subtrees := map[Fingerprint]int64{}, map[Fingerprint]Summary{}
		for _, entry := range entries {
			if entry.Type == File {
				sizes[entry.Fingerprint] = entry.Size
				expected.FileCount++
			}
			expected.TotalSize += entry.Size + int64(len(entry.Target))
		}
		built := buildTree(t, entries)
		for _, node := range built.nodes {
			decoded, err := Decode(node.Data)
			require.NoError(t, err)
			require.Equal(t, node, decoded)
			require.NoError(t, decoded.Verify(sizes, subtrees))
			require.NotContains(t, subtrees, node.Fingerprint)
			subtrees[node.Fingerprint] = decoded.Summary
		}
		root := built.root
		require.Equal(t, expected, Summary{EntryCount: root.EntryCount, FileCount: root.FileCount, TotalSize: root.TotalSize})
		require.NotEqual(t, 1, len(root.Children), "a root with one child is a needless level")
	})
}

func listNumberedFiles(count int) []Entry {
	entries := []Entry{newDirectory("")}
	for index := range count {
		entries = append(entries, newFile(fmt.Sprintf("%06d", index), "content"))
	}
	return entries
}

// Stored trees have these fingerprints. A change needs a new magic, or for the boundaries costs all sharing with them.
func TestEncodingAndBoundariesAreStable(t *testing.T) {
	entries := []Entry{
		newDirectory(""), newDirectory("bin"), newFile("bin/a", "x"), newFile("bin/b", ""), newSymlink("c", "bin"),
	}
	expected := "64767401" + "000005" + "0000" + "02ed03" + "000362696e" + "02ed03" +
		"03022f61" + "01a40301" + Fingerprint(sha256.Sum256([]byte("x"))).String() +
		"040162" + "01a40300" + "000163" + "030362696e"
	require.Equal(t, expected, hex.EncodeToString(buildChunkedTree(t, entries, defaultChunking, nil).root.Data))

	root := buildChunkedTree(t, listNumberedFiles(3000), defaultChunking, &Fingerprint{1}).root
	require.Equal(t, 2, root.Level)
	require.Equal(t, "c9f9be6a245a705e640f8d11c20d24b7d6c71aac49294911e51c371aaaaf08e2", root.Fingerprint.String())
}

func TestFanoutBoundsTheDepthAndTheNodeSize(t *testing.T) {
	require.GreaterOrEqual(t, math.Pow(float64(defaultChunking.minFanout), MaxDepth), float64(MaxEntryCount))
	for _, parameters := range []chunking{{defaultChunking.minFanout, 1}, {defaultChunking.minFanout, math.MaxUint32}} {
		entries := listNumberedFiles(1000)
		for _, node := range buildChunkedTree(t, entries, parameters, nil).nodes {
			fanout := len(node.Entries) + len(node.Children)
			require.LessOrEqual(t, fanout, MaxFanout)
			require.True(t, fanout >= parameters.minFanout || node.LastPath == entries[len(entries)-1].Path)
		}
	}
	const maxOverhead = 128 // the numbers and the fingerprint of an item, or of the header
	require.Less(t, (MaxFanout+1)*(MaxPathLength+max(MaxTargetLength, MaxPathLength)+maxOverhead), MaxNodeSize)
}

func TestBuilderAcceptsTheOrderOfWalkDir(t *testing.T) {
	fileSystem := fstest.MapFS{
		"a/b": {Data: []byte("x"), Mode: 0o600}, "a-b": {}, "a.b/c": {}, "a0": {Mode: fs.ModeDir | 0o700},
		"link": {Mode: fs.ModeSymlink, Data: []byte("/outside")},
	}
	entries := readEntries(t, fileSystem)
	require.Len(t, entries, 8)
	require.Equal(t, entries, buildChunkedTree(t, entries, defaultChunking, nil).root.Entries)
}

func TestBuilderAcceptsEntriesAtTheLimits(t *testing.T) {
	entries, path := []Entry{newDirectory("")}, ""
	for range 4 {
		path = joinPath(path, strings.Repeat("n", MaxNameLength-1))
		entries = append(entries, newDirectory(path))
	}
	entries = append(entries, newSymlink(path+"/link", strings.Repeat("t", MaxTargetLength)),
		Entry{Path: strings.Repeat("z", MaxNameLength), Type: File, Mode: fs.ModePerm, Size: MaxFileSize})
	require.Len(t, entries[5].Path, MaxPathLength)
	for _, node := range buildTree(t, entries).nodes {
		_, err := Decode(node.Data)
		require.NoError(t, err)
	}
}

func TestBuilderNeedsTheRootDirectoryFirst(t *testing.T) {
	require.ErrorContains(t, NewBuilder(NodeSet{}.Add).Add(newFile("a", "x")), "not the root directory")
	_, err := NewBuilder(NodeSet{}.Add).Finish(nil)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestBuilderRefusesATotalSizeOverTheLimit(t *testing.T) {
	builder := NewBuilder(NodeSet{}.Add)
	for _, entry := range listNumberedFiles(MaxTotalSize / MaxFileSize) {
		if entry.Type == File {
			entry.Size = MaxFileSize
		}
		require.NoError(t, builder.Add(entry))
	}
	require.ErrorIs(t, builder.Add(newFile("last", "x")), ErrTooLarge)
}

func TestBuilderReturnsEachErrorOfEmit(t *testing.T) {
	entries, errEmit := listNumberedFiles(60), errors.New("emit failed")
	for failingIndex := range buildTree(t, entries).nodes {
		callCount := 0
		builder := NewBuilder(func(*Node) error {
			if callCount++; callCount > failingIndex {
				return errEmit
			}
			return nil
		})
		builder.chunking = smallChunking
		var err error
		for index := 0; err == nil && index < len(entries); index++ {
			err = builder.Add(entries[index])
		}
		if err == nil {
			_, err = builder.Finish(nil)
		}
		require.ErrorIs(t, err, errEmit)
		require.Equal(t, failingIndex+1, callCount)
	}
}

func TestTimesChangeOnlyTheRoot(t *testing.T) {
	entries := generateEntries(newRandom(1), 200)
	plain, timed := buildTree(t, entries), buildChunkedTree(t, entries, smallChunking, &Fingerprint{1})
	difference, err := timed.reader.ComputeDifference(t.Context(), plain.reader)
	require.NoError(t, err)
	require.Equal(t, Difference{AddedNodes: []*Node{timed.root}}, difference)

	decoded, err := Decode(timed.root.Data)
	require.NoError(t, err)
	require.Equal(t, []Content{{Fingerprint{1}, int64(len(entries)) * TimeSize}}, decoded.ListContents())
}

func TestTimesKeepNanosecondsAndAreClamped(t *testing.T) {
	for modified, expected := range map[time.Time]time.Time{
		time.Unix(1700000000, 123456789): time.Unix(1700000000, 123456789),
		time.Unix(-1, 5):                 time.Unix(-1, 5),
		{}:                               time.Unix(0, math.MinInt64),
		time.Unix(1<<40, 0):              time.Unix(0, math.MaxInt64),
	} {
		require.Equal(t, expected.UTC(), DecodeTime([TimeSize]byte(AppendTime([]byte("x"), modified)[1:])))
	}
}

func TestContentsAreDistinctAndNotEmpty(t *testing.T) {
	leaf := buildTree(t, []Entry{newDirectory(""), newFile("a", "x"), newFile("b", ""), newFile("c", "x")}).root
	require.Equal(t, []Content{{sha256.Sum256([]byte("x")), 1}}, leaf.ListContents())
}
