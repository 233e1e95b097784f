package trees_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

const testEpochInterval = time.Second

// fixture is a cluster, and the files that a client can supply.
type fixture struct {
	*nodetest.Cluster
	t           *testing.T
	node        *node.Node
	files       map[tree.Fingerprint][]byte
	openedCount int
}

func runFixture(t *testing.T, test func(*testing.T, *fixture), options ...nodetest.Option) {
	runWithNodes(t, 3, test, options...)
}

func runWithNodes(t *testing.T, nodeCount int, test func(*testing.T, *fixture), options ...nodetest.Option) {
	synctest.Test(t, func(t *testing.T) {
		setInterval := func(config *node.Config) { config.EpochInterval = testEpochInterval }
		cluster := nodetest.Start(t, nodeCount, append([]nodetest.Option{setInterval}, options...)...)
		test(t, &fixture{Cluster: cluster, t: t, node: cluster.Nodes[0], files: map[tree.Fingerprint][]byte{}})
	})
}

func (f *fixture) readFile(fingerprint tree.Fingerprint) []byte {
	f.openedCount++
	return f.files[fingerprint]
}

// buildTree returns three levels over 20 files, of which the last has lastContent. Each size is too high by sizeError.
func (f *fixture) buildTree(lastContent string, sizeError int64) (nodes []*tree.Node) {
	const fileCount = 20
	builder := tree.NewBuilder(func(built *tree.Node) error {
		nodes = append(nodes, built)
		return nil
	})
	builder.SetFanout(4, 1)
	require.NoError(f.t, builder.Add(tree.Entry{Type: tree.Directory}))
	for position := range fileCount {
		path := fmt.Sprintf("%02d", position)
		data := []byte("file " + path)
		if position == fileCount-1 {
			data = []byte(lastContent)
		}
		f.files[sha256.Sum256(data)] = data
		entry := tree.Entry{Path: path, Type: tree.File, Size: int64(len(data)) + sizeError, Fingerprint: sha256.Sum256(data)}
		require.NoError(f.t, builder.Add(entry))
	}
	root, err := builder.Finish(nil)
	require.NoError(f.t, err)
	require.Equal(f.t, 2, root.Level)
	return nodes
}

func (f *fixture) newSave(path core.Path, nodes []*tree.Node) *treetest.Save {
	return &treetest.Save{Target: volume.Target{Path: path}, BasePath: path, Nodes: nodes, ReadFile: f.readFile, MayLink: true}
}

func (f *fixture) saveTree(path core.Path, nodes []*tree.Node) (core.File, error) {
	return f.newSave(path, nodes).Run(f.t.Context(), f.node.Trees)
}

func (f *fixture) copyTree(source, path core.Path) (volume.SaveResult, error) {
	return f.node.Volume.Copy(f.t.Context(), source, func(core.File) (volume.Target, error) {
		return volume.Target{Path: path, AcceptsTree: true}, nil
	})
}

func (f *fixture) mustSaveTree(path core.Path, lastContent string) core.File {
	file, err := f.saveTree(path, f.buildTree(lastContent, 0))
	require.NoError(f.t, err)
	return file
}

func (f *fixture) deletePath(path core.Path) {
	require.NoError(f.t, f.node.Volume.Delete(f.t.Context(), volume.DeleteRequest{Path: path}))
}

func (f *fixture) readLastFile(lease *trees.Lease) string {
	data, err := treetest.ReadFile(f.t.Context(), lease.Base, "19")
	require.NoError(f.t, err)
	return string(data)
}

// waitForEntries waits until fsck has no finding, and the index has expectedCount contents.
func (f *fixture) waitForEntries(expectedCount int64) {
	f.t.Helper()
	f.WaitUntil(func() error {
		report, err := f.node.Fsck.Run(f.t.Context(), false)
		if err == nil && (!report.Converged || report.EntryCount != expectedCount) {
			return fmt.Errorf("%d entries, problems %v", report.EntryCount, report.Problems)
		}
		return err
	})
}

// treeEntryCount counts the 20 files and the 9 nodes of buildTree.
const treeEntryCount = 29

func TestOverwriteUploadsAndKeepsOnlyWhatHasChanged(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.mustSaveTree("a", "first")
		require.Equal(t, 20, f.openedCount)
		require.EqualValues(t, 19*len("file 00")+len("first"), first.GetLogicalSize())
		f.waitForEntries(treeEntryCount)
		f.mustSaveTree("a", "first")
		require.Equal(t, 20, f.openedCount)
		second := f.mustSaveTree("a", "second")
		require.Equal(t, 21, f.openedCount)
		require.Equal(t, first.Tree.Group, second.Tree.Group)
		f.waitForEntries(treeEntryCount)
		lease, err := f.Nodes[1].Trees.OpenTree(t.Context(), treetest.Owner, "a")
		require.NoError(t, err)
		require.Equal(t, "second", f.readLastFile(lease))
	})
}

func TestCopyOutlivesItsSource(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.mustSaveTree("a", "first")
		time.Sleep(30 * testEpochInterval) // The logged epoch of the idle shard is no longer recent.
		_, err := f.copyTree("a", "b")
		require.NoError(t, err)
		f.deletePath("a")
		time.Sleep(30 * testEpochInterval)
		f.waitForEntries(treeEntryCount)
		f.deletePath("b")
		f.waitForEntries(0)
	})
}

func TestLeaseKeepsADeletedTreeUntilItExpires(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.mustSaveTree("a", "first")
		lease, err := f.node.Trees.OpenTree(t.Context(), treetest.Owner, "a")
		require.NoError(t, err)
		f.deletePath("a")
		for range 8 {
			time.Sleep(5 * testEpochInterval)
			require.NoError(t, lease.Renew(t.Context()))
		}
		require.Equal(t, "first", f.readLastFile(lease))
		f.waitForEntries(0)
		require.ErrorIs(t, lease.Renew(t.Context()), trees.ErrLeaseEnded)
		_, err = treetest.ReadFile(t.Context(), lease.Base, "00")
		require.ErrorIs(t, err, trees.ErrLeaseEnded)
	})
}

func TestRefusedSavesLeaveNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		nodes := f.buildTree("first", 0)
		save := f.newSave("a", nodes)
		save.ReadFile = func(tree.Fingerprint) []byte { return nil }
		_, err := save.Run(t.Context(), f.node.Trees)
		require.ErrorIs(t, err, core.ErrContentMissing, "without files")
		_, err = f.saveTree("a", nodes[1:])
		require.ErrorIs(t, err, core.ErrContentMissing, "without a leaf")
		_, err = f.saveTree("a", nodes[1:2])
		require.ErrorIs(t, err, core.ErrInvalid, "without the root directory")
		f.mustSaveTree("b", "first")
		_, err = f.saveTree("a", f.buildTree("first", 1))
		require.ErrorIs(t, err, core.ErrSizeMismatch)
		wrongNodes := f.buildTree("second", 0)
		f.files[sha256.Sum256([]byte("second"))] = []byte("others")
		save = f.newSave("a", wrongNodes)
		save.StreamsFiles = true
		_, err = save.Run(t.Context(), f.node.Trees)
		require.ErrorIs(t, err, core.ErrHashMismatch)
		f.deletePath("b")
		f.waitForEntries(0)
	})
}

func TestTreeDiffersFromAFileWithTheBytesOfItsRoot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		saved := f.mustSaveTree("a", "first")
		_, _, err := f.node.Volume.Get(t.Context(), "a", nil)
		require.ErrorIs(t, err, core.ErrInvalid)
		for _, outcome := range f.node.Volume.GetAll(t.Context(), volume.GetAllRequest{Paths: []core.Path{"a"}}) {
			require.ErrorIs(t, outcome.Err, core.ErrInvalid)
		}
		_, err = f.node.Volume.Copy(t.Context(), "a", func(core.File) (volume.Target, error) { return volume.Target{Path: "b"}, nil })
		require.ErrorIs(t, err, volume.ErrIsTree)
		link := volume.LinkRequest{Target: volume.Target{Path: "a"}, Fingerprint: saved.Fingerprint, Size: saved.Size}
		_, err = f.node.Volume.Link(t.Context(), link)
		require.NoError(t, err)
		f.waitForEntries(1)
		_, err = f.node.Trees.OpenTree(t.Context(), treetest.Owner, "a")
		require.ErrorIs(t, err, core.ErrInvalid)
		f.mustSaveTree("a", "first")
		f.waitForEntries(treeEntryCount)
	})
}

func TestTreesRequireVersion5(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.saveTree("a", f.buildTree("first", 0))
		require.ErrorIs(t, err, core.ErrVersionInactive)
		require.Zero(t, f.openedCount)
		f.RaiseVersion()
		f.mustSaveTree("a", "first")
	}, nodetest.WithVersion(core.Version4))
}

func TestAllLevelsOfADeletedTreeWaitForOneWatermark(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		files := map[string]string{}
		for position := range 300 {
			files[fmt.Sprint(position)] = "same"
		}
		saved, err := treetest.SaveFiles(t.Context(), f.node.Trees, "a", files)
		require.NoError(t, err)
		root, err := f.mustResolve("a").LoadRoot(t.Context())
		require.NoError(t, err)
		require.Equal(t, 4, root.Level)
		require.EqualValues(t, 300, saved.Tree.FileCount)
		start := time.Now()
		f.deletePath("a")
		for f.countEntries() > 0 {
			require.Less(t, time.Since(start), 7*time.Minute)
			time.Sleep(20 * time.Second)
		}
	}, func(config *node.Config) {
		config.EpochInterval, config.Maintenance.ReclaimDelay = 10*time.Second, 2*time.Minute
	})
}

func TestFencedCommandsRenewEvidenceThatLooksRecent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		raiseFloors := func() {
			time.Sleep(2 * testEpochInterval)
			target := f.node.Endpoint.Epochs().Now()
			reached, err := namespace.NewClient(f.node.Router).RaiseWatermark(t.Context(), target)
			require.NoError(t, err)
			require.GreaterOrEqual(t, reached, target)
		}
		f.mustSaveTree("a", "first")
		raiseFloors()
		nodes := f.buildTree("second", 0) // It names registered subtrees, and files whose entries the node has cached.
		_, err := f.saveTree("b", nodes)
		require.NoError(t, err)
		save := f.newSave("b", f.buildTree("third", 0))
		lease, err := save.StageChanges(t.Context(), f.node.Trees)
		require.NoError(t, err)
		raiseFloors()
		root := save.Nodes[len(save.Nodes)-1]
		_, err = f.node.Trees.Publish(t.Context(), trees.PublishRequest{
			Target: save.Target, Root: tree.Content{Fingerprint: root.Fingerprint, Size: root.NodeSize}, Owner: treetest.Owner, Lease: lease.ID,
		})
		require.NoError(t, err)
		raiseFloors()
		_, err = f.copyTree("b", "c")
		require.NoError(t, err)
	}, func(config *node.Config) { config.Maintenance.ReclaimDelay = 12 * testEpochInterval })
}

func (f *fixture) mustResolve(path core.Path) *trees.Version {
	version, err := f.node.Trees.ResolveTree(f.t.Context(), path)
	require.NoError(f.t, err)
	return version
}

func (f *fixture) countEntries() int64 {
	report, err := f.node.Fsck.Run(f.t.Context(), false)
	require.NoError(f.t, err)
	return report.EntryCount
}
