package trees_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

// suspendReclamation has the effect of a forced recovery that has lost nothing.
func (f *fixture) suspendReclamation() {
	require.NoError(f.t, f.node.Control.RecordLoss(f.t.Context(), nil))
	f.refreshMirrors()
}

func (f *fixture) resumeReclamation() {
	require.NoError(f.t, f.node.ResumeReclamation(f.t.Context()))
	f.refreshMirrors()
}

func (f *fixture) refreshMirrors() {
	for _, member := range f.Nodes {
		require.NoError(f.t, member.Mirror.Refresh(f.t.Context()))
	}
}

func (f *fixture) findRegistration(node *tree.Node) index.Registration {
	answer := index.NewClient(f.node.Router).LookupSubtrees(f.t.Context(), []core.Fingerprint{core.Fingerprint(node.Fingerprint)})[0]
	require.NoError(f.t, answer.Err)
	return index.Registration{Node: core.Fingerprint(node.Fingerprint), Group: answer.Subtree.Group, List: answer.Subtree.List}
}

func (f *fixture) dropList(node *tree.Node) {
	registered := f.findRegistration(node)
	calls := []namespace.DropCall{{Header: fsm.Header{Key: shard.Key(registered.Group)}, Request: registered.List}}
	require.Equal(f.t, []bool{true}, namespace.NewClient(f.node.Router).DropLists(f.t.Context(), calls))
}

func (f *fixture) formatFindings(problem string) string {
	report, err := f.node.Fsck.Run(f.t.Context(), false)
	require.NoError(f.t, err)
	return fmt.Sprint(report.Problems[problem].Examples)
}

func TestRecoveryRestoresRefsRegistrationsAndLists(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		nodes, saved := f.buildTree("first", 0), f.mustSaveTree("a", "first")
		f.waitForEntries(treeEntryCount)
		interrupted := f.openLease("b", "a")
		f.suspendReclamation()
		client, root := index.NewClient(f.node.Router), f.findRegistration(nodes[len(nodes)-1])
		lists := []namespace.ListRefsCall{{Header: fsm.Header{Key: shard.Key(root.Group)}, Request: root.List}}
		namespace.NewClient(f.node.Router).ReadLists(t.Context(), lists)
		lost := []index.Ref{{Fingerprint: saved.Fingerprint, ID: saved.Ref, IsSubtree: true}}
		for _, own := range lists[0].Response.Own {
			lost = append(lost, index.Ref{Fingerprint: own.Target.Fingerprint, ID: own.ID, IsSubtree: own.Target.IsSubtree})
		}
		require.NotContains(t, client.ReleaseRefs(t.Context(), lost), false)
		f.dropList(nodes[0])
		require.NoError(t, client.UnregisterLists(t.Context(), []index.Registration{f.findRegistration(nodes[1])}))
		require.Contains(t, f.formatFindings("dangling_links"), "has lost its child list")

		_, err := f.copyTree("a", "b")
		require.ErrorContains(t, err, "recover resume")
		reader, err := f.node.Trees.OpenTree(t.Context(), treetest.Owner, "a")
		require.NoError(t, err)
		require.Equal(t, "first", f.readLastFile(reader))

		f.resumeReclamation()
		require.ErrorIs(t, interrupted.Renew(t.Context()), trees.ErrLeaseEnded)
		time.Sleep(40 * testEpochInterval)
		f.waitForEntries(treeEntryCount)
		require.Greater(t, f.mustSaveTree("a", "first").Tree.Mark, saved.Tree.Mark)
		f.deletePath("a")
		f.waitForEntries(0)
	})
}

func TestSaveRepairsATreeThatLostANodeAndItsList(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		nodes := f.buildTree("first", 0)
		_, err := f.newSave("a", nodes).Run(t.Context(), f.Nodes[1].Trees) // f.node caches no node.
		require.NoError(t, err)
		f.waitForEntries(treeEntryCount)
		f.suspendReclamation()
		f.dropList(nodes[0])
		f.deleteBlobs(core.Fingerprint(nodes[0].Fingerprint))
		f.resumeReclamation()
		time.Sleep(40 * testEpochInterval) // The three files of the leaf are reclaimed.
		require.EqualValues(t, treeEntryCount-4, f.countEntries())
		require.Contains(t, f.formatFindings("lost_entries"), `path "a", a node of the tree`)
		require.NotEmpty(t, f.node.Mirror.ListDamage(shard.Index))

		// Other files have the bytes of the leaf and of its files, which restores no list.
		_, err = treetest.SaveFiles(t.Context(), f.node.Trees, "bytes",
			map[string]string{"leaf": string(nodes[0].Data), "x": "file 00", "y": "file 01", "z": "file 02"})
		require.NoError(t, err)
		_, err = f.copyTree("a", "b")
		require.ErrorIs(t, err, core.ErrCorrupt)
		f.mustSaveTree("a", "second")
		f.deletePath("bytes")
		time.Sleep(40 * testEpochInterval)
		f.waitForEntries(treeEntryCount)
		require.Empty(t, f.node.Mirror.ListDamage(shard.Index))
	})
}

func TestFsckComparesAListWithItsNode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		leaf := f.buildTree("first", 0)[0]
		f.mustSaveTree("a", "first")
		f.waitForEntries(treeEntryCount)
		f.suspendReclamation() // The surplus list is then not dropped.
		node, files := core.Fingerprint(leaf.Fingerprint), leaf.ListContents()
		children := []namespace.Target{{Fingerprint: node, Size: leaf.NodeSize}, {Fingerprint: core.Fingerprint{1}, Size: 1}}
		for _, file := range files[1:] {
			children = append(children, namespace.Target{Fingerprint: core.Fingerprint(file.Fingerprint), Size: file.Size})
		}
		require.NoError(t, namespace.NewClient(f.node.Router).OpenLease(t.Context(), namespace.StageCall{
			Lease: namespace.NewLeaseKey(namespace.NewGroup()), Lifetime: 100, Epoch: f.node.Endpoint.Epochs().Now(),
			Items: []namespace.StagedItem{{
				Hold: namespace.Hold{Target: namespace.Target{Fingerprint: node, IsSubtree: true}}, List: namespace.NewListID(), Children: children,
			}},
		}, namespace.Lease{}))
		require.Contains(t, f.formatFindings("dangling_links"), "has no ref on "+files[0].Fingerprint.String())
		require.Contains(t, f.formatFindings("orphaned_refs"), "does not name "+core.Fingerprint{1}.String())
	})
}
