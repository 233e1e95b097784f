package trees_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

func (f *fixture) openLease(path, basePath core.Path) *trees.Lease {
	request := trees.LeaseRequest{Owner: treetest.Owner, Path: path, BasePath: basePath, TotalSize: core.UnknownSize}
	lease, err := f.node.Trees.OpenLease(f.t.Context(), request)
	require.NoError(f.t, err)
	return lease
}

func (f *fixture) mustStage(lease *trees.Lease, request trees.StageRequest) trees.Missing {
	missing, err := lease.Stage(f.t.Context(), request)
	require.NoError(f.t, err)
	return missing
}

func newPublication(lease *trees.Lease, nodes []*tree.Node) trees.PublishRequest {
	root := nodes[len(nodes)-1]
	return trees.PublishRequest{
		Target: volume.Target{Path: lease.Path}, Root: tree.Content{Fingerprint: root.Fingerprint, Size: root.NodeSize},
		Owner: treetest.Owner, Lease: lease.ID,
	}
}

func TestHashesAloneNameNothingAndRevealNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		nodes := f.buildTree("first", 0)
		requests := []trees.StageRequest{{Nodes: nodes}, {Nodes: nodes[len(nodes)-1:]}}
		var expected []trees.Missing
		for _, request := range requests {
			expected = append(expected, f.mustStage(f.openLease("b", ""), request))
		}
		require.Len(t, expected[0].Files, 20)
		f.mustSaveTree("a", "first")
		f.waitForEntries(treeEntryCount)

		lease := f.openLease("b", "")
		for position, request := range requests {
			require.Equal(t, expected[position], f.mustStage(lease, request))
		}
		proofsOfNodes := trees.StageRequest{Nodes: nodes, Proven: map[tree.Fingerprint]bool{}}
		for _, node := range nodes {
			proofsOfNodes.Proven[node.Fingerprint] = true
			require.Zero(t, f.mustStage(lease, trees.StageRequest{Files: [][]byte{node.Data}}))
		}
		require.Equal(t, expected[0], f.mustStage(lease, proofsOfNodes), "the bytes of a node do not prove its files")
		_, err := f.node.Trees.Publish(t.Context(), newPublication(lease, nodes))
		require.ErrorIs(t, err, core.ErrContentMissing)

		require.Zero(t, f.mustStage(lease, trees.StageRequest{Nodes: nodes[len(nodes)-1:], MayLink: true}))
		_, err = f.node.Trees.Publish(t.Context(), newPublication(lease, nodes))
		require.NoError(t, err)
	})
}

func TestBaseAndProofsSpareTheUpload(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.mustSaveTree("a", "first")
		f.mustSaveTree("other", "proven")
		nodes, err := treetest.Build(map[string]string{"00": "file 00", "00-moved": "file 18", "01": "proven"})
		require.NoError(t, err)
		moved, proven := tree.Fingerprint(sha256.Sum256([]byte("file 18"))), tree.Fingerprint(sha256.Sum256([]byte("proven")))
		lease, request := f.openLease("b", "a"), trees.StageRequest{Nodes: nodes}
		require.Equal(t, []tree.Content{{Fingerprint: moved, Size: 7}, {Fingerprint: proven, Size: 6}}, f.mustStage(lease, request).Files)
		request.BasePaths = map[tree.Fingerprint]string{moved: "18", proven: "19"}
		require.Equal(t, []tree.Content{{Fingerprint: proven, Size: 6}}, f.mustStage(lease, request).Files)
		request.Proven = map[tree.Fingerprint]bool{proven: true}
		require.Zero(t, f.mustStage(lease, request))
		_, err = f.node.Trees.Publish(t.Context(), newPublication(lease, nodes))
		require.NoError(t, err)
		f.deletePath("a")
		f.deletePath("other")
		f.waitForEntries(4)
	})
}

func TestParentMustStateTheSummaryOfItsChild(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.mustSaveTree("a", "first")
		f.waitForEntries(treeEntryCount)
		nodes := f.buildTree("first", 0)
		root := nodes[len(nodes)-1]
		var forged *tree.Node
		// The first change of a byte that leaves the encoding valid, and only changes a size.
		for position := 0; forged == nil; position++ {
			data := append([]byte(nil), root.Data...)
			data[position]--
			if decoded, err := tree.Decode(data); err == nil && decoded.TotalSize < root.TotalSize {
				forged = decoded
			}
		}
		_, err := f.openLease("a", "a").Stage(t.Context(), trees.StageRequest{Nodes: []*tree.Node{forged}, MayLink: true})
		require.ErrorIs(t, err, core.ErrInvalid)
	})
}
