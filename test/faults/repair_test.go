package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// fileSet maps paths to their contents.
type fileSet map[string][]byte

// saveFiles saves small and large files through all running nodes.
func saveFiles(t testing.TB, cluster *testcluster.Cluster, prefix string) fileSet {
	files, nodes := fileSet{}, cluster.ListRunningNodes()
	for index := range 24 {
		path := fmt.Sprint(prefix, "/", index)
		files[path] = testcluster.GenerateContent(path, 5000+(index/20)<<20)
		require.NoError(t, nodes[index%len(nodes)].PutFile(t.Context(), path, files[path]))
	}
	return files
}

func (files fileSet) verifyThrough(t testing.TB, node *testcluster.Node) {
	for path, content := range files {
		require.NoError(t, node.VerifyFile(t.Context(), path, content))
	}
}

func hasProblem(code string) func(schema.Status) bool {
	return func(status schema.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem schema.Problem) bool { return problem.Code == code })
	}
}

func TestDeadHostIsReplacedAndTrimmedOnReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	files, dead := saveFiles(t, cluster, "file"), cluster.Nodes[0]
	initial, report := cluster.WaitForConvergence(), dead.GetReport()
	require.NotEmpty(t, report.Shards)
	require.Positive(t, report.Usage.BlobCount)
	dead.Kill()
	cluster.WaitForStatus(func(status schema.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(s schema.Shard) bool {
			return len(s.Voters) != 3 || slices.Contains(s.Voters, report.Node.String())
		})
	})
	require.Equal(t, initial.PhysicalBytes, cluster.WaitForConvergence().PhysicalBytes)

	// The cluster now survives a second failure.
	cluster.Nodes[1].Kill()
	files.verifyThrough(t, cluster.Nodes[2])
	cluster.StartNodes()
	cluster.WaitUntilHealthy()
	require.Equal(t, initial.PhysicalBytes, cluster.WaitForConvergence().PhysicalBytes)
	for _, content := range files {
		for _, holder := range cluster.WaitForHolders(content, 2) {
			testcluster.WaitUntil(t, func() error {
				count := len(holder.FindReplicas(content))
				return testcluster.Checkf(count == 1, "%s has %d copies of content %s, expected 1",
					holder.Host, count, testcluster.HashContent(content))
			})
		}
	}
	files.verifyThrough(t, dead)
}

func TestPopularContentGetsThirdReplica(t *testing.T) {
	t.Parallel()
	cluster, content := startCluster(t, 4), testcluster.GenerateContent("popular", 5000)
	require.NoError(t, testcluster.RunParallel(99, 8, func(index int) error {
		return cluster.GetNode(index).PutFile(t.Context(), fmt.Sprint("build/", index), content)
	}))
	cluster.RequireContents(content)
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "hundredth", content))
	require.EqualValues(t, 3, cluster.WaitForConvergence().BlobCount)
	cluster.WaitForHolders(content, 3)
	require.NoError(t, cluster.Nodes[0].DeletePrefix(t.Context(), "build/"))
	cluster.RequireContents(content)
}

func TestFullDisksRefuseSavesAndRecoverAfterDeletes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, fmt.Sprint("--reserve=", reserveBytes))
	limitDisk(cluster.Nodes[0], 0)
	files := saveFiles(t, cluster, "kept")
	require.Zero(t, cluster.Nodes[0].GetReport().Usage.BlobCount, "the saves went elsewhere")
	for _, node := range cluster.Nodes[1:] {
		limitDisk(node, 8<<20)
	}
	for index, size := range []int{2 << 20, 100_000} {
		var err error
		path := ""
		for count := 0; count < 100 && err == nil; count++ {
			path = fmt.Sprintf("filler/%d/%d", size, count)
			err = cluster.GetNode(count).PutFile(t.Context(), path, testcluster.GenerateContent(path, size),
				"Expect", "100-continue")
		}
		require.ErrorContains(t, err, "status 507")
		_, err = cluster.Nodes[index].GetFile(t.Context(), path)
		require.ErrorContains(t, err, "status 404")
	}
	cluster.WaitForStatus(hasProblem("low_space"))
	files.verifyThrough(t, cluster.Nodes[0])
	require.NoError(t, cluster.Nodes[0].DeletePrefix(t.Context(), "filler/"))
	testcluster.WaitUntil(t, func() error {
		return cluster.Nodes[0].PutFile(t.Context(), "new", testcluster.GenerateContent("new", 6<<20))
	})
	require.EqualValues(t, len(files)+1, cluster.WaitForConvergence().EntryCount)
}

func TestSaveWithOneHostIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	node, content := cluster.Nodes[0], testcluster.GenerateContent("file", 5000)
	startPartition(cluster, isolateNodes(node))
	start := time.Now()
	require.ErrorContains(t, node.PutFile(t.Context(), "file", content), `status 503: {"code":"unavailable"`)
	require.Less(t, time.Since(start), 15*time.Second)
	clearFaults(cluster)
	cluster.WaitUntilHealthy()

	// Here the shards have their quorum, and only the second copy is impossible.
	for _, peer := range cluster.Nodes[1:] {
		fillBlobDirectory(peer)
	}
	require.ErrorContains(t, node.PutFile(t.Context(), "file", content), "status 507")
	require.Zero(t, cluster.RequireContents().LinkCount)
}

func TestForcedRecoveryAfterLossOfQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	files, survivor := saveFiles(t, cluster, "file"), cluster.Nodes[2]
	cluster.WaitForConvergence()
	blobCount, arguments := survivor.GetReport().Usage.BlobCount, []string{"recover", "declare-lost"}
	for _, node := range cluster.Nodes[:2] {
		arguments = append(arguments, node.GetReport().Node.String())
		node.Kill()
	}
	status := cluster.WaitForStatus(hasProblem("shards_waiting"))
	require.Regexp(t, "host node-1.*dedupvol recover declare-lost", fmt.Sprint(status.Problems))
	_, err := cluster.RunCommand(arguments...)
	require.NoError(t, err)
	for _, node := range []*testcluster.Node{cluster.AddNode(), cluster.AddNode()} {
		node.WaitUntilReady()
	}

	// Content without a replica on the survivor gives an error, until a duplicate upload heals it.
	var readableCount int64
	for path, content := range files {
		if err := cluster.Nodes[3].VerifyFile(t.Context(), path, content); err == nil {
			readableCount++
		} else {
			require.ErrorContains(t, err, "status 5")
			require.NoError(t, cluster.Nodes[4].PutFile(t.Context(), "duplicate/"+path, content))
		}
	}
	require.Equal(t, blobCount, readableCount)
	files.verifyThrough(t, survivor)

	require.NoError(t, survivor.DeletePrefix(t.Context(), ""))
	// Once every ref is released, only the suspension keeps the entries past fenceDelay.
	cluster.WaitForStatus(func(status schema.Status) bool {
		return status.FileCount == 0 && status.ReclaimableBytes == status.DistinctBytes
	})
	time.Sleep(fenceDelay)
	status = cluster.WaitForStatus(hasProblem("reclamation_suspended"))
	require.EqualValues(t, len(files), status.ContentCount)
	require.Equal(t, status.DistinctBytes, status.ReclaimableBytes)
	_, err = cluster.RunCommand("recover", "resume")
	require.NoError(t, err)
	cluster.RequireContents()
	cluster.WaitUntilHealthy()
}
