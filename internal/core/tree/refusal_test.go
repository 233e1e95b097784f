package tree

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeLeaf(entries ...Entry) []byte { return (&Node{Entries: entries}).encode() }

func encodeParent(children ...Summary) []byte {
	return (&Node{Summary: Summary{Level: children[0].Level + 1}, Children: children}).encode()
}

func TestInvalidEntriesAreRefusedByBuilderAndDecode(t *testing.T) {
	file := func(path string) Entry { return newFile(path, "x") }
	for name, test := range map[string]struct {
		entries  []Entry
		expected error
		message  string
	}{
		"parent name":         {[]Entry{newDirectory("..")}, ErrInvalid, `the name ".."`},
		"inner parent name":   {[]Entry{newDirectory("a"), file("a/../b")}, ErrInvalid, `the name ".."`},
		"dot":                 {[]Entry{newDirectory(".")}, ErrInvalid, `the name "."`},
		"absolute path":       {[]Entry{file("/a")}, ErrInvalid, `the name ""`},
		"trailing slash":      {[]Entry{newDirectory("a"), newDirectory("a/")}, ErrInvalid, `the name ""`},
		"NUL":                 {[]Entry{file("a\x00")}, ErrInvalid, "NUL"},
		"not UTF-8":           {[]Entry{file("\xff")}, ErrInvalid, "UTF-8"},
		"duplicate name":      {[]Entry{newSymlink("a", "/"), newDirectory("a")}, ErrInvalid, "twice"},
		"second root":         {[]Entry{newDirectory("")}, ErrInvalid, "twice"},
		"unsorted":            {[]Entry{file("b"), file("a")}, ErrInvalid, "sorts before"},
		"below a link":        {[]Entry{newSymlink("a", "/"), file("a/b")}, ErrInvalid, "not a directory"},
		"below a file":        {[]Entry{file("a"), file("a/b")}, ErrInvalid, "not a directory"},
		"missing parent":      {[]Entry{newDirectory("a"), file("a/b/c")}, ErrInvalid, "not a directory"},
		"prefix of a parent":  {[]Entry{newDirectory("a"), file("a/b"), file("ab/c")}, ErrInvalid, "not a directory"},
		"file as the root":    {[]Entry{file("")}, ErrInvalid, "empty path"},
		"unknown type":        {[]Entry{{Path: "a", Type: Symlink + 1}}, ErrInvalid, "unknown type"},
		"setuid":              {[]Entry{{Path: "a", Type: Directory, Mode: 0o4755}}, ErrInvalid, "mode"},
		"empty target":        {[]Entry{newSymlink("a", "")}, ErrInvalid, "target"},
		"NUL in a target":     {[]Entry{newSymlink("a", "b\x00")}, ErrInvalid, "target"},
		"size of no bytes":    {[]Entry{{Path: "a", Type: File, Size: 1, Fingerprint: emptyFingerprint}}, ErrInvalid, "size 1"},
		"long name":           {[]Entry{file(strings.Repeat("a", MaxNameLength+1))}, ErrTooLarge, "255"},
		"long path":           {[]Entry{file(strings.Repeat("a/", MaxPathLength/2) + "a")}, ErrTooLarge, "1024"},
		"long target":         {[]Entry{newSymlink("a", strings.Repeat("a", MaxTargetLength+1))}, ErrTooLarge, "4095"},
		"file over the limit": {[]Entry{{Path: "a", Type: File, Size: MaxFileSize + 1}}, ErrTooLarge, "1099511627776"},
	} {
		t.Run(name, func(t *testing.T) {
			entries, builder := append([]Entry{newDirectory("")}, test.entries...), NewBuilder(NodeSet{}.Add)
			for _, entry := range entries[:len(entries)-1] {
				require.NoError(t, builder.Add(entry))
			}
			_, decodeErr := Decode(encodeLeaf(entries...))
			for _, err := range []error{builder.Add(entries[len(entries)-1]), decodeErr} {
				require.ErrorIs(t, err, test.expected)
				require.ErrorContains(t, err, test.message)
			}
		})
	}
}

func TestEntriesThatTheEncodingWouldChangeAreInvalid(t *testing.T) {
	for _, entry := range []Entry{
		{Path: "a", Type: Directory, Size: 1},
		{Path: "a", Type: Symlink, Target: "b", Mode: fs.ModePerm},
		{Path: "a", Type: File, Size: 1, Target: "b"},
		{Path: "a", Type: File, Size: -1},
		{Path: "a", Type: File, Fingerprint: Fingerprint{1}},
	} {
		require.ErrorIs(t, entry.Validate(), ErrInvalid, "%+v", entry)
	}
}

func TestInvalidNodesAreRefused(t *testing.T) {
	child := func(first, last string, edits ...func(*Summary)) Summary {
		summary := Summary{FirstPath: first, LastPath: last, EntryCount: minMeanFanout}
		for _, edit := range edits {
			edit(&summary)
		}
		return summary
	}
	_, err := Decode(encodeParent(child("", "a"), child("b", "c")))
	require.NoError(t, err)
	const root = "\x00\x00\x02\x00" // the entry of a root directory with mode 0
	_, err = Decode([]byte(magic + "\x00\x00\x01" + root))
	require.NoError(t, err)

	withMaxEntries := func(s *Summary) { s.EntryCount = MaxEntryCount }
	withTooFewEntries := func(s *Summary) { s.EntryCount-- }
	withMaxLevel := func(s *Summary) { s.Level = MaxDepth - 1 }
	withMaxSize := func(s *Summary) { s.TotalSize = MaxTotalSize }
	for name, test := range map[string]struct {
		data     []byte
		expected error
		message  string
	}{
		"other version":      {[]byte("dvt\x02\x00\x00\x01" + root), ErrInvalid, "begins with"},
		"no items":           {[]byte(magic + "\x00\x00\x00"), ErrInvalid, "empty"},
		"trailing byte":      {[]byte(magic + "\x00\x00\x01" + root + "\x00"), ErrInvalid, "canonical"},
		"padded number":      {[]byte(magic + "\x00\x00\x81\x00" + root), ErrInvalid, "canonical"},
		"unshared prefix":    {[]byte(magic + "\x00\x00\x02\x00\x01a\x02\x00\x00\x02ab\x02\x00"), ErrInvalid, "canonical"},
		"excessive prefix":   {[]byte(magic + "\x00\x00\x01" + "\x01\x01a\x02\x00"), ErrInvalid, "shares"},
		"large node":         {make([]byte, MaxNodeSize+1), ErrTooLarge, "1048576"},
		"high fanout":        {encodeLeaf(listNumberedFiles(MaxFanout)...), ErrTooLarge, "fanout 129"},
		"deep":               {encodeParent(child("", "a", withMaxLevel)), ErrTooLarge, "level 8"},
		"repeated child":     {encodeParent(child("a", "b"), child("a", "b")), ErrInvalid, "sorts before"},
		"duplicate name":     {encodeParent(child("", "a"), child("a", "b")), ErrInvalid, "twice"},
		"child below a link": {encodeParent(child("", "a"), child("a/b", "c")), ErrInvalid, "not a directory"},
		"parent name":        {encodeParent(child("", "..")), ErrInvalid, `".."`},
		"reversed range":     {encodeParent(child("b", "a")), ErrInvalid, "after its end"},
		"small child":        {encodeParent(child("", "a", withTooFewEntries), child("b", "c")), ErrInvalid, "under 4"},
		"empty child":        {encodeParent(child("", "a", func(s *Summary) { s.EntryCount = 0 })), ErrInvalid, "under 1"},
		"excessive files":    {encodeParent(child("", "a", func(s *Summary) { s.FileCount = 5 })), ErrInvalid, "5 files"},
		"many entries":       {encodeParent(child("", "a", withMaxEntries), child("b", "c")), ErrTooLarge, "entries"},
		"many bytes":         {encodeParent(child("", "a", withMaxSize), child("b", "c", withMaxSize)), ErrTooLarge, "bytes"},
		"times below the root": {
			(&Node{Summary: Summary{HasTimes: true}, Entries: []Entry{newDirectory("a")}}).encode(),
			ErrInvalid, "root directory",
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Decode(test.data)
			require.ErrorIs(t, err, test.expected)
			require.ErrorContains(t, err, test.message)
		})
	}
}

func TestVerifyRefusesWrongFileSizes(t *testing.T) {
	first, second := newFile("a", "x"), newFile("b", "x")
	entries, times := []Entry{newDirectory(""), first, second}, Fingerprint{1}
	leaf := buildChunkedTree(t, entries, defaultChunking, &times).root
	sizes := map[Fingerprint]int64{first.Fingerprint: 1, times: 3 * TimeSize}
	require.NoError(t, leaf.Verify(sizes, nil))
	for fingerprint := range sizes {
		wrong := maps.Clone(sizes)
		wrong[fingerprint]++
		require.ErrorContains(t, leaf.Verify(wrong, nil), "states size")
		delete(wrong, fingerprint)
		require.ErrorContains(t, leaf.Verify(wrong, nil), "unknown file")
	}
	entries[2].Size++
	require.ErrorContains(t, buildTree(t, entries).root.Verify(sizes, nil), "states size 2")
}

func TestWrongSummariesAreRefusedByVerifyAndReader(t *testing.T) {
	entries := []Entry{newDirectory(""), newFile("a", "x"), newSymlink("b", "/")}
	leaf, timed := buildTree(t, entries).root, buildChunkedTree(t, entries, smallChunking, &Fingerprint{1}).root
	set := NodeSet{leaf.Fingerprint: leaf, timed.Fingerprint: timed}
	subtrees := map[Fingerprint]Summary{leaf.Fingerprint: leaf.Summary, timed.Fingerprint: timed.Summary}
	for name, edit := range map[string]func(*Summary){
		"level":             func(s *Summary) { s.Level++ },
		"node size":         func(s *Summary) { s.NodeSize++ },
		"last path":         func(s *Summary) { s.LastPath = "a" },
		"link as directory": func(s *Summary) { s.EndsWithDirectory = true },
		"entry count":       func(s *Summary) { s.EntryCount-- },
		"file count":        func(s *Summary) { s.FileCount-- },
		"total size":        func(s *Summary) { s.TotalSize-- },
		"child with times":  func(s *Summary) { *s = timed.Summary },
	} {
		t.Run(name, func(t *testing.T) {
			stated := leaf.Summary
			edit(&stated)
			parent, err := Decode(encodeParent(stated))
			require.NoError(t, err)
			require.ErrorIs(t, parent.Verify(nil, subtrees), ErrInvalid)
			require.ErrorContains(t, parent.Verify(nil, nil), "unknown node")
			reader, err := NewReader(parent, set.Load)
			require.NoError(t, err)
			_, err = reader.Lookup(t.Context(), "a")
			require.ErrorIs(t, err, ErrInvalid)
		})
	}
}

// isExtractable is a definition of a valid list of entries that does not use the package's rules.
func isExtractable(entries []Entry) bool {
	types := map[string]Type{}
	for index, entry := range entries {
		name := path.Clean(entry.Path)
		if _, exists := types[name]; exists || index == 0 && name != "." ||
			index > 0 && (!fs.ValidPath(entry.Path) || types[path.Dir(name)] != Directory) {
			return false
		}
		types[name] = entry.Type
	}
	return types["."] == Directory && slices.Equal(entries, sortEntries(slices.Clone(entries)))
}

// The checks within the leaves and those between them must together equal the global rule, wherever the leaves end.
func TestTreesAreAcceptedExactlyIfExtractable(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(3000) {
		random := newRandom(seed)
		entries := generateEntries(random, 25)
		switch index, other := random.IntN(len(entries)), random.IntN(len(entries)); random.IntN(4) {
		case 0:
			entries = slices.Delete(entries, index, index+1)
		case 1:
			entries[index] = newSymlink(entries[index].Path, "/")
		case 2:
			entries[index].Path = entries[other].Path
		case 3:
			entries[index].Path = joinPath(entries[other].Path, "a")
			sortEntries(entries)
		}
		isAccepted := decodeInLeaves(random, entries) == nil
		require.Equal(t, isExtractable(entries), isAccepted, "seed %d", seed)
		outcomeCounts[isAccepted]++
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 500)
}

func decodeInLeaves(random *rand.Rand, entries []Entry) error {
	var children []Summary
	for chunk := range slices.Chunk(entries, minMeanFanout+random.IntN(4)) {
		leaf, err := Decode(encodeLeaf(chunk...))
		if err != nil {
			return err
		}
		children = append(children, leaf.Summary)
	}
	root, err := Decode(encodeParent(children...))
	if err != nil {
		return err
	}
	return root.CheckRoot()
}

func TestTruncatedNodesAreInvalid(t *testing.T) {
	for _, node := range buildChunkedTree(t, generateEntries(newRandom(1), 30), smallChunking, &Fingerprint{1}).nodes {
		for length := range node.Data {
			_, err := Decode(node.Data[:length])
			require.ErrorIs(t, err, ErrInvalid)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, node := range buildChunkedTree(f, generateEntries(newRandom(1), 30), smallChunking, &Fingerprint{1}).nodes {
		f.Add(node.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		node, err := Decode(data)
		if err != nil {
			require.Regexp(t, "^("+ErrInvalid.Error()+"|"+ErrTooLarge.Error()+"): ", err.Error())
			return
		}
		require.Equal(t, Fingerprint(sha256.Sum256(data)), node.Fingerprint)
		require.LessOrEqual(t, node.FileCount, node.EntryCount)
		require.GreaterOrEqual(t, node.TotalSize, int64(0))
		if node.Level == 0 && node.CheckRoot() == nil {
			require.True(t, isExtractable(node.Entries))
		}
	})
}
