package native_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// testTree has files whose names are their indexes, in leaves of four entries.
type testTree struct {
	contents []string
	// nodes ends with the root.
	nodes []*tree.Node
}

func buildTree(t *testing.T, contents ...string) testTree { return buildNamedTree(t, "", contents) }

func buildNamedTree(t *testing.T, suffix string, contents []string) (built testTree) {
	built.contents = contents
	builder := tree.NewBuilder(func(node *tree.Node) error {
		built.nodes = append(built.nodes, node)
		return nil
	})
	builder.SetFanout(4, 1)
	require.NoError(t, builder.Add(tree.Entry{Type: tree.Directory}))
	for index, content := range contents {
		require.NoError(t, builder.Add(tree.Entry{
			Path: fmt.Sprintf("f%d%s", index, suffix), Type: tree.File, Size: int64(len(content)), Fingerprint: sha256.Sum256([]byte(content)),
		}))
	}
	_, err := builder.Finish(nil)
	require.NoError(t, err)
	return built
}

func generateTree(t *testing.T, seed byte) testTree {
	var contents []string
	for index := range byte(7) {
		contents = append(contents, generateText(8*seed+index, 2000))
	}
	return buildTree(t, contents...)
}

func (b testTree) getRoot() *tree.Node { return b.nodes[len(b.nodes)-1] }

func (b testTree) listNodeItems() []wire.TreeItem {
	return batching.Map(b.nodes, func(node *tree.Node) wire.TreeItem { return wire.TreeItem{Node: node.Data} })
}

func (b testTree) listAllItems() []wire.TreeItem {
	return append(batching.Map(b.contents, newDataItem), b.listNodeItems()...)
}

func newDataItem(content string) wire.TreeItem {
	fingerprint := sha256.Sum256([]byte(content))
	return wire.TreeItem{SHA256: fingerprint[:], Size: int64(len(content)), Data: []byte(content)}
}

func (c caller) newProofItem(content string) wire.TreeItem {
	item, digest := newDataItem(content), sha256.New()
	digest.Write(item.Data)
	_, secret := auth.SplitBearer(c.token)
	item.Data, item.Proof = nil, wire.MaskProof(wire.ComputeProof(digest), secret, hashText(content))
	return item
}

// openLease returns the header that names the lease.
func (c caller) openLease(base, target string) (header string, response wire.LeaseResponse) {
	body := c.expectStatus(200, "POST tree-lease", fmt.Sprintf(`{"base":%q,"target":%q}`, base, target)).body
	require.NoError(c.t, json.Unmarshal([]byte(body), &response))
	return wire.LeaseHeader + ": " + response.Lease, response
}

func encodeItems(items ...wire.TreeItem) string {
	var body []byte
	for _, item := range items {
		body, _ = item.MarshalMsg(body)
	}
	return string(body)
}

func (c caller) stageItems(lease string, items ...wire.TreeItem) (missing wire.MissingContent) {
	c.t.Helper()
	body := compression.AppendFrame(nil, []byte(encodeItems(items...)))
	response := c.expectStatus(200, "POST tree-lease/stage", string(body), lease, "Content-Encoding: zstd")
	require.NoError(c.t, json.Unmarshal([]byte(response.body), &missing))
	return missing
}

func (c caller) publishRoot(status int, path string, root *tree.Node, header string) reply {
	c.t.Helper()
	return c.expectStatus(status, "PUT trees/"+path, "", header, "X-Checksum-Deploy: true",
		"X-Checksum-Sha256: "+root.Fingerprint.String(), fmt.Sprint("X-Content-Size: ", root.NodeSize))
}

func (c caller) saveTree(path string, saved testTree) {
	lease, _ := c.openLease("", path)
	require.Zero(c.t, c.stageItems(lease, saved.listAllItems()...))
	c.publishRoot(201, path, saved.getRoot(), lease)
}

func (c caller) readBlock(status int, lease string, selections ...wire.TreeSelection) string {
	c.t.Helper()
	var body []byte
	for _, selection := range selections {
		body, _ = selection.MarshalMsg(body)
	}
	response := c.expectStatus(status, "POST tree-lease/read", string(body), lease).body
	if status != 200 {
		return response
	}
	return decodeZstd(c.t, response)
}

func TestTreesByLeases(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	job, peer := cluster.CreateToken(auth.Read|auth.Write, "team/"), cluster.CreateToken(auth.Read|auth.Write, "team/")
	for name, check := range map[string]func(t *testing.T, root, job, peer caller){
		"hashes": checkHashesGiveNoAccess, "proofs": checkProofsOfFiles, "base": checkBaseProvesSharedFiles,
		"ownership": checkLeaseOwnership, "blocks": checkBlockReads, "nodes": checkNodeRefusals,
		"compression": checkCompressedUploads,
	} {
		t.Run(name, func(t *testing.T) {
			check(t, caller{t, urls[0], cluster.RootToken.FormatBearer()}, caller{t, urls[1], job.FormatBearer()},
				caller{t, urls[2], peer.FormatBearer()})
		})
	}
}

func checkCompressedUploads(_ *testing.T, _, job, _ caller) {
	lease, _ := job.openLease("", "team/compressed")
	upload := func(status int, content, body string, size int) {
		job.expectStatus(status, "PUT tree-lease/upload", body, lease, "X-Checksum-Sha256: "+hashText(content),
			"Content-Encoding: zstd", fmt.Sprint("X-Content-Size: ", size))
	}
	content := generateText(1, 5000)
	frame := string(compression.AppendFrame(nil, []byte(content)))
	upload(204, content+content, frame+frame, 2*len(content))
	upload(400, content, frame, -1)
	upload(400, content, frame, len(content)-1)
	upload(400, content, frame, len(content)+1)
	upload(400, content, frame[:len(frame)-1], len(content))
	upload(400, content, content, len(content))
	zeros := make([]byte, wire.MaxUploadFrameSize)
	upload(413, strings.Repeat(string(zeros), 3), strings.Repeat(string(compression.AppendFrame(nil, zeros)), 3), 3*len(zeros))
}

// checkHashesGiveNoAccess has all nodes of a tree, and expects the same answers whether or not its files are stored.
func checkHashesGiveNoAccess(t *testing.T, root, job, _ caller) {
	suffix := strings.Repeat("n", 250)
	secret := buildNamedTree(t, suffix, generateTree(t, 1).contents)
	require.Greater(t, secret.nodes[1].NodeSize, int64(wire.MinProofSize))
	attemptSaves := func() (answers []any) {
		lease, opened := job.openLease("private/secret", "team/stolen")
		require.Empty(t, opened.Root)
		var nodeFiles, nodeProofs, basePaths []wire.TreeItem
		for _, node := range secret.nodes {
			nodeFiles, nodeProofs = append(nodeFiles, newDataItem(string(node.Data))), append(nodeProofs, job.newProofItem(string(node.Data)))
		}
		for index, content := range secret.contents {
			item := newDataItem(content)
			item.Data, item.BasePath = nil, fmt.Sprintf("f%d%s", index, suffix)
			basePaths = append(basePaths, item)
		}
		job.stageItems(lease, nodeFiles...) // The lease now holds the bytes of each node as a file.
		for _, items := range [][]wire.TreeItem{secret.listNodeItems(), {{Node: secret.getRoot().Data}}} {
			missing := job.stageItems(lease, slices.Concat(nodeProofs, basePaths, items)...)
			require.Contains(t, missing.Nodes, secret.getRoot().Fingerprint.String())
			answers = append(answers, missing)
		}
		job.readBlock(400, lease, wire.TreeSelection{FirstIndex: 1, EntryCount: 1})
		return append(answers, job.publishRoot(404, "team/stolen", secret.getRoot(), lease).body,
			job.publishRoot(404, "team/stolen", secret.getRoot(), "X-Tree-Base: private/secret").body)
	}
	whileAbsent := attemptSaves()
	root.saveTree("private/secret", secret)
	require.Equal(t, whileAbsent, attemptSaves())
	job.expectStatus(403, "POST tree-lease", `{"base":"private/secret"}`)
	job.expectStatus(403, "PUT trees/team/stolen", "", "X-Copy-Source: private/secret")

	lease, opened := root.openLease("", "private/linked")
	require.True(t, opened.CanLink)
	require.Zero(t, root.stageItems(lease, secret.listNodeItems()...))
}

func checkProofsOfFiles(t *testing.T, root, job, peer caller) {
	owned := buildTree(t, generateText(20, 2000), generateText(21, 2000), "short")
	root.saveTree("private/proven", owned)
	lease, _ := job.openLease("", "team/proven")
	job.expectStatus(403, "POST tree-lease/stage", encodeItems(peer.newProofItem(owned.contents[0])), lease)
	items := append(batching.Map(owned.contents, job.newProofItem), owned.listNodeItems()...)
	require.Equal(t, []string{hashText("short")}, job.stageItems(lease, items...).Files)
	job.expectStatus(400, "PUT tree-lease/upload", "wrong", lease, "X-Checksum-Sha256: "+hashText("short"))
	job.expectStatus(204, "PUT tree-lease/upload", "short", lease, "X-Checksum-Sha256: "+hashText("short"))
	require.Zero(t, job.stageItems(lease, items...))
	require.Contains(t, job.publishRoot(201, "team/proven", owned.getRoot(), lease).body, `"deduplicated":false`)
	require.Equal(t, owned.contents[1], job.expectStatus(200, "GET trees/team/proven?member=f1", "").body)
}

func checkBaseProvesSharedFiles(t *testing.T, root, job, _ caller) {
	base := generateTree(t, 3)
	root.saveTree("team/base", base)
	job.publishRoot(201, "team/unchanged", base.getRoot(), "X-Tree-Base: team/base")

	changed := buildTree(t, slices.Concat(base.contents[:6], base.contents[:1], []string{"new"})...)
	job.publishRoot(404, "team/changed", changed.getRoot(), "X-Tree-Base: team/base")
	lease, opened := job.openLease("team/base", "team/changed")
	require.Equal(t, base.getRoot().Data, opened.Root)
	root.expectStatus(204, "DELETE files/team/base", "")
	moved := newDataItem(base.contents[0])
	moved.Data, moved.BasePath = nil, "f0"
	require.Zero(t, job.stageItems(lease, append(changed.listNodeItems()[1:], moved, newDataItem("new"))...))
	job.publishRoot(201, "team/changed", changed.getRoot(), lease)
	require.Equal(t, base.contents[0], job.expectStatus(200, "GET trees/team/changed?member=f6", "").body)
}

func checkLeaseOwnership(t *testing.T, _, job, peer caller) {
	saved := generateTree(t, 4)
	job.saveTree("team/owned", saved)
	job.expectStatus(403, "POST tree-lease", `{"target":"private/a"}`)
	lease, _ := job.openLease("team/owned", "team/target")
	require.Zero(t, job.stageItems(lease, saved.listNodeItems()...))
	requireEnded := func(c caller) {
		for _, line := range []string{
			"PUT tree-lease", "DELETE tree-lease", "POST tree-lease/stage", "POST tree-lease/read", "PUT tree-lease/upload",
			"GET trees/team/owned?member=f0",
		} {
			require.Contains(t, c.expectStatus(410, line, "", lease).body, wire.LeaseEndedCode)
		}
		c.publishRoot(410, "team/target", saved.getRoot(), lease)
	}
	require.Equal(t, saved.contents[0], job.readBlock(200, lease, wire.TreeSelection{EntryCount: 2})) // The node caches the lease.
	peer.url = job.url
	requireEnded(peer)
	job.publishRoot(400, "team/other", saved.getRoot(), lease)
	job.expectStatus(400, "GET trees/team/other?member=f0", "", lease)
	job.expectStatus(204, "PUT tree-lease", "", lease)
	job.expectStatus(204, "DELETE tree-lease", "", lease)
	requireEnded(job)

	reading, _ := job.openLease("team/owned", "")
	job.expectStatus(400, "POST tree-lease/stage", encodeItems(newDataItem("a")), reading)
	job.expectStatus(400, "PUT tree-lease/upload", "a", reading, "X-Checksum-Sha256: "+hashText("a"))
	job.publishRoot(400, "team/target", saved.getRoot(), reading)
	job.expectStatus(400, "PUT tree-lease", "", "X-Tree-Lease: malformed")
	job.expectStatus(400, "PUT tree-lease", "")
}

func countBuiltBlocks(t *testing.T) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counters.TreeBlocks.WithLabelValues("built"))
	families, err := registry.Gather()
	require.NoError(t, err)
	return families[0].GetMetric()[0].GetCounter().GetValue()
}

func checkBlockReads(t *testing.T, _, job, _ caller) {
	saved := generateTree(t, 5)
	job.saveTree("team/blocks", saved)
	lease, _ := job.openLease("team/blocks", "")
	job.expectStatus(201, "PUT trees/team/blocks", encodeTar(t,
		newFileMember("large", generateText(50, 1<<20+1)), newFileMember("small", generateText(51, 1<<20))))
	builtCount := countBuiltBlocks(t)
	for range 3 {
		require.Equal(t, saved.contents[0]+saved.contents[1]+string(saved.nodes[1].Data)+saved.contents[6], job.readBlock(200, lease,
			wire.TreeSelection{EntryCount: 3}, wire.TreeSelection{Path: "f4"}, wire.TreeSelection{FirstIndex: 7, EntryCount: 1}))
	}
	require.Equal(t, builtCount+1, countBuiltBlocks(t))
	job.saveTree("team/next", buildTree(t, slices.Concat([]string{"inserted"}, saved.contents)...))
	next, _ := job.openLease("team/next", "")
	expected := saved.contents[0] + saved.contents[1]
	require.Equal(t, expected, job.readBlock(200, lease, wire.TreeSelection{FirstIndex: 1, EntryCount: 2}))
	require.Equal(t, expected, job.readBlock(200, next, wire.TreeSelection{FirstIndex: 2, EntryCount: 2}))
	require.Equal(t, builtCount+2, countBuiltBlocks(t), "the versions share the block")
	require.Equal(t, "inserted"+saved.contents[0], job.readBlock(200, next, wire.TreeSelection{FirstIndex: 1, EntryCount: 2}))
	require.Equal(t, saved.contents[2], job.expectStatus(200, "GET trees/team/blocks?member=f2", "", lease).body)
	job.readBlock(400, lease, wire.TreeSelection{FirstIndex: 7, EntryCount: 2})
	job.readBlock(400, lease, wire.TreeSelection{FirstIndex: -1, EntryCount: 2})
	job.readBlock(404, lease, wire.TreeSelection{Level: 2})
	job.readBlock(404, lease, wire.TreeSelection{Level: -1})
	job.readBlock(413, lease, slices.Repeat([]wire.TreeSelection{{EntryCount: 8}}, wire.MaxTreeItems/8+1)...)

	lease, _ = job.openLease("team/blocks", "")
	large := generateText(50, 1<<20+1)
	require.True(t, large == job.readBlock(200, lease, wire.TreeSelection{FirstIndex: 1, EntryCount: 1}))
	job.readBlock(413, lease, wire.TreeSelection{FirstIndex: 1, EntryCount: 2})
	selectRange := func(index, offset, length int64) wire.TreeSelection {
		return wire.TreeSelection{FirstIndex: index, EntryCount: 1, Offset: offset, Length: length}
	}
	digest := sha256.Sum256([]byte(large[1<<20-9:]))
	require.Equal(t, large[1<<20-9:]+string(digest[:]), job.readBlock(200, lease, selectRange(1, 1<<20-9, 10)))
	for _, invalid := range []wire.TreeSelection{
		selectRange(1, 1<<20, 2), selectRange(1, -1, 2), selectRange(1, 1, 0), selectRange(0, 0, 1), selectRange(3, 0, 1), {Length: 1},
	} {
		job.readBlock(400, lease, invalid)
	}
	job.readBlock(400, lease, selectRange(1, 0, 1), selectRange(1, 1, 1))
	job.readBlock(413, lease, selectRange(1, 0, wire.MaxTreeReadBytes+1))
	job.readBlock(413, lease, slices.Repeat([]wire.TreeSelection{{FirstIndex: 2, EntryCount: 1}}, 9)...)
}

func checkNodeRefusals(t *testing.T, root, _, _ caller) {
	small, large := buildTree(t, "content 0", "content 1"), generateTree(t, 7)
	root.saveTree("private/small", small)
	lease, _ := root.openLease("", "private/refused")
	require.Zero(t, root.stageItems(lease, large.listAllItems()...))
	patchRoot := func(original testTree, old, replacement string) string {
		require.Contains(t, string(original.getRoot().Data), old)
		return encodeItems(wire.TreeItem{Node: bytes.Replace(original.getRoot().Data, []byte(old), []byte(replacement), 1)})
	}
	file, child := string(small.getRoot().Entries[1].Fingerprint[:]), large.nodes[0]
	childFields := string(binary.AppendUvarint(slices.Clone(child.Fingerprint[:]), uint64(child.NodeSize))) + "\x04"
	wrongData := newDataItem("content")
	wrongData.Data = []byte("CONTENT")
	for _, refusal := range []struct {
		status      int
		cause, body string
	}{
		{400, `the name \"..\"`, patchRoot(buildTree(t, "a"), "f0", "..")},
		{400, "occurs twice", patchRoot(small, "\x01\x011\x01", "\x02\x00\x01")},
		{400, "size_mismatch", patchRoot(small, "\x09"+file, "\x08"+file)},
		{400, "size_mismatch", patchRoot(small, "\x09"+file, "\x07"+file) + encodeItems(newDataItem("content 0"))},
		{400, "a parent states", patchRoot(large, childFields+"\x03", childFields+"\x02")},
		{413, "is over", patchRoot(small, "\x09"+file, string(binary.AppendUvarint(nil, tree.MaxFileSize+1))+file)},
		{413, "level", patchRoot(large, "dvt\x01\x01", "dvt\x01\x08")},
		{413, "entry count", patchRoot(large, childFields, childFields[:len(childFields)-1]+string(binary.AppendUvarint(nil, tree.MaxEntryCount+1)))},
		{400, "hash_mismatch", encodeItems(wrongData)},
		{400, "needs a SHA-256", encodeItems(wire.TreeItem{Data: []byte("a")})},
		{400, "item 1", "garbage"},
		{413, "at most", encodeItems(slices.Repeat([]wire.TreeItem{newDataItem("a")}, wire.MaxTreeItems+1)...)},
		{413, "once decoded", encodeItems(slices.Repeat([]wire.TreeItem{{Node: buildExpandingLeaf(t).Data}}, 600)...)},
	} {
		require.Contains(t, root.expectStatus(refusal.status, "POST tree-lease/stage", refusal.body, lease).body, refusal.cause)
	}
	bomb := compression.AppendFrame(nil, make([]byte, wire.MaxTreeBodyBytes+1))
	root.expectStatus(413, "POST tree-lease/stage", string(bomb), lease, "Content-Encoding: zstd")
	require.Contains(t, root.publishRoot(400, "private/refused", large.nodes[1], lease).body, "not at the root directory")
}

// buildExpandingLeaf returns a node whose long paths differ only at their ends.
func buildExpandingLeaf(t *testing.T) *tree.Node {
	builder, path := tree.NewBuilder(tree.NodeSet{}.Add), ""
	builder.SetFanout(tree.MaxFanout, 1)
	for range 5 {
		require.NoError(t, builder.Add(tree.Entry{Path: strings.TrimPrefix(path, "/"), Type: tree.Directory}))
		path += "/" + strings.Repeat("d", 250)
	}
	for index := range tree.MaxFanout - 5 {
		require.NoError(t, builder.Add(tree.Entry{Path: fmt.Sprintf("%s/%03d", path[1:4*251], index), Type: tree.Directory}))
	}
	leaf, err := builder.Finish(nil)
	require.NoError(t, err)
	return leaf
}
