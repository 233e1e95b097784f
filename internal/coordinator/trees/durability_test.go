package trees_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

func withDefaultEpochs(config *node.Config) { config.EpochInterval = 10 * time.Second }

func (f *fixture) lookUpContent(content string) index.Entry {
	entry, err := index.NewClient(f.node.Router).Lookup(f.t.Context(), sha256.Sum256([]byte(content)))
	require.NoError(f.t, err)
	return entry
}

func (f *fixture) findNodeIndex(id core.NodeID) int {
	return slices.IndexFunc(f.Nodes, func(member *node.Node) bool { return member != nil && member.ID() == id })
}

// stopTwoHosts stops two nodes that have a replica of content, and spares the coordinator.
func (f *fixture) stopTwoHosts(content string) (stopped []core.NodeID) {
	for _, replica := range f.lookUpContent(content).Replicas {
		if replica.Node != f.node.ID() && len(stopped) < 2 {
			f.StopNode(f.findNodeIndex(replica.Node))
			stopped = append(stopped, replica.Node)
		}
	}
	return stopped
}

// byteCounter counts the bytes of peer calls.
type byteCounter struct {
	rpc.Transport
	count *atomic.Int64
}

func (c byteCounter) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	response, err := c.Transport.Call(ctx, address, request)
	c.count.Add(int64(len(request) + len(response)))
	return response, err
}

func (f *fixture) countProposals() (count int64) {
	for _, member := range f.Nodes {
		if member != nil {
			count += member.Shards.CountWork().Proposals
		}
	}
	return count
}

func TestWorkOfASaveFollowsItsChangeWhileAHostIsDown(t *testing.T) {
	byteCount := new(atomic.Int64)
	runWithNodes(t, 8, func(t *testing.T, f *fixture) {
		files := map[string]string{}
		for position := range 1000 {
			files[fmt.Sprint(position)] = fmt.Sprint("file ", position)
		}
		measureSave := func() (peerByteCount int64) {
			before := byteCount.Load()
			_, err := treetest.SaveFiles(t.Context(), f.node.Trees, "a", files)
			require.NoError(t, err)
			return byteCount.Load() - before
		}
		time.Sleep(time.Minute) // The balancer adds the voters.
		firstByteCount := measureSave()
		mark := f.mustResolve("a").File.Tree.Mark
		require.Equal(t, core.NewTreeMark(mark.GetGeneration(), true), mark)
		f.StopNode(7)
		time.Sleep(30 * time.Second)

		before := f.countProposals()
		require.Less(t, measureSave(), firstByteCount/50, "unchanged")
		time.Sleep(5 * time.Second)
		require.Less(t, f.countProposals()-before, int64(10))
		files["500"] = "changed"
		require.Less(t, measureSave(), firstByteCount/20)
	}, withDefaultEpochs, func(config *node.Config) { config.Transport = byteCounter{config.Transport, byteCount} })
}

func countProbes(t *testing.T) float64 {
	var metric dto.Metric
	require.NoError(t, counters.TreeProbes.Write(&metric))
	return metric.GetCounter().GetValue()
}

// Most pairs of so few hosts share contents, so this is a harder case than a large cluster.
func TestSavesUsuallySkipTheProbesWhileHostsKeepFailing(t *testing.T) {
	const nodeCount, downCount, failureCount, savesPerFailure = 12, 3, 6, 8
	runWithNodes(t, nodeCount, func(t *testing.T, f *fixture) {
		files := map[string]string{}
		saveTree := func() (hasProbed bool) {
			before := countProbes(t)
			_, err := treetest.SaveFiles(t.Context(), f.node.Trees, "a", files)
			require.NoError(t, err)
			return countProbes(t) > before
		}
		time.Sleep(2 * time.Minute) // The balancer adds the voters.
		for position := range 40 {  // The contents of one request would share their hosts.
			files[fmt.Sprint(position)] = fmt.Sprint("file ", position)
			saveTree()
		}
		probedCount := 0
		for failure := range failureCount {
			if failure >= downCount {
				require.NoError(t, f.StartNode(1+failure-downCount))
			}
			f.StopNode(1 + failure)
			for save := range savesPerFailure {
				files[fmt.Sprint(save)] = fmt.Sprint("version ", failure, save)
				if saveTree() {
					probedCount++
				}
				time.Sleep(10 * time.Second)
			}
		}
		t.Logf("%d of %d saves have probed", probedCount, failureCount*savesPerFailure)
		require.LessOrEqual(t, probedCount, failureCount*savesPerFailure/4)

		for index, member := range f.Nodes {
			if member == nil {
				require.NoError(t, f.StartNode(index))
			}
		}
		time.Sleep(time.Minute)
		f.stopTwoHosts(files["0"])
		require.True(t, saveTree(), "beside two hosts that have just failed")
	}, withDefaultEpochs, func(config *node.Config) { config.DeadTimeout = 15 * time.Second })
}

// measureRows returns the uncompressed bytes of the rows of the namespace and the index, summed over all replicas.
func (f *fixture) measureRows() (byteCount int) {
	for _, member := range f.Nodes {
		require.NoError(f.t, member.Shards.VisitReplicas(f.t.Context(), func(reader *fsm.Reader, state *fsm.State) {
			for key, value := range reader.ScanAll() {
				if state.Descriptor.Kind != shard.Control {
					byteCount += len(key) + len(value)
				}
			}
		}))
	}
	return byteCount
}

func TestWorkOfAnUnchangedSaveAtANewPath(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, f *fixture) {
		const base, path = "pipeline/builds/acme/app/16/workspace", "pipeline/builds/acme/app/17/workspace"
		time.Sleep(time.Minute) // The balancer adds the voters.
		f.mustSaveTree(base, "first")
		time.Sleep(4 * time.Minute) // The results of its commands are pruned.
		save := f.newSave(path, f.buildTree("first", 0))
		save.BasePath = base
		rowBytes, proposalCount := f.measureRows(), f.countProposals()
		_, err := save.Run(t.Context(), f.node.Trees)
		require.NoError(t, err)
		time.Sleep(4 * time.Minute)
		rowBytes, proposalCount = f.measureRows()-rowBytes, f.countProposals()-proposalCount
		t.Logf("%d log entries, and %d bytes of rows", proposalCount, rowBytes)
		require.Less(t, proposalCount, int64(10))
		require.Less(t, rowBytes, 2000)
	}, withDefaultEpochs)
}

func TestMarkedTreeAsksForAFileWhoseHostsAreDown(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before they are suspect": 0, "after they are suspect": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runWithNodes(t, 9, func(t *testing.T, f *fixture) {
				time.Sleep(2 * time.Minute) // The balancer adds the voters.
				saved := f.mustSaveTree("a", "first")
				require.Equal(t, core.NewTreeMark(saved.Tree.Mark.GetGeneration(), true), saved.Tree.Mark)
				f.mustSaveTree("a", "first") // The collector now has a report without exceptions.
				stopped := f.stopTwoHosts("first")
				time.Sleep(delay)
				f.mustSaveTree("a", "first")
				replicas := slices.DeleteFunc(f.lookUpContent("first").Replicas, func(replica core.Location) bool {
					return slices.Contains(stopped, replica.Node)
				})
				require.GreaterOrEqual(t, len(replicas), 2)
			}, withDefaultEpochs)
		})
	}
}

func (f *fixture) deleteBlobs(fingerprint core.Fingerprint) {
	entry, err := index.NewClient(f.node.Router).Lookup(f.t.Context(), fingerprint)
	require.NoError(f.t, err)
	for _, replica := range entry.Replicas {
		require.NoError(f.t, f.Nodes[f.findNodeIndex(replica.Node)].Blobs.Delete([]blob.Key{{Fingerprint: fingerprint, ID: replica.Blob}}))
	}
}

func TestSaveRestoresALostFileThatFsckNames(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.mustSaveTree("a", "first")
		f.mustSaveTree("b", "second")
		f.waitForEntries(treeEntryCount + 4)
		f.deleteBlobs(sha256.Sum256([]byte("file 03")))
		report, err := f.node.Fsck.Run(t.Context(), false)
		require.NoError(t, err)
		prefix := fmt.Sprintf("SHA-256 %x, path ", sha256.Sum256([]byte("file 03")))
		require.ElementsMatch(t, []string{prefix + `"a", member "03" of the tree`, prefix + `"b", member "03" of the tree`},
			report.Problems["lost_entries"].Examples)
		_, err = f.copyTree("a", "c")
		require.ErrorIs(t, err, core.ErrCorrupt)

		f.openedCount = 0
		f.mustSaveTree("a", "first")
		require.Equal(t, 1, f.openedCount)
		f.waitForEntries(treeEntryCount + 4)
	})
}

func TestMarkedTreeAsksForAFileThatRepairHasFoundLost(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute) // The balancer adds the voters.
		f.mustSaveTree("a", "first")
		f.waitForEntries(treeEntryCount)
		f.deleteBlobs(sha256.Sum256([]byte("first")))
		_, err := f.node.Fsck.RunAndRepair(t.Context(), false)
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		f.openedCount = 0
		f.mustSaveTree("a", "first")
		require.Equal(t, 1, f.openedCount)
		f.waitForEntries(treeEntryCount)
	}, withDefaultEpochs)
}
