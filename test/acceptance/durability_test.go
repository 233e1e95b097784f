package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

var fileSizes = []int{0, 1, 4000, 16 << 10, 100_000, 1 << 20, 1<<20 + 1}

// visitFiles calls visit for each file of a generated set, through all running nodes.
func visitFiles(
	t *testing.T, cluster *testcluster.Cluster, prefix string,
	visit func(node *testcluster.Node, path string, content []byte) error,
) {
	t.Helper()
	nodes := cluster.ListRunningNodes()
	require.NoError(t, testcluster.RunParallel(selectSize(28, 1000), 16, func(index int) error {
		path := fmt.Sprint(prefix, "/", index)
		return visit(nodes[index%len(nodes)], path, testcluster.GenerateContent(path, fileSizes[index%len(fileSizes)]))
	}))
}

func saveFiles(t *testing.T, cluster *testcluster.Cluster, prefix string) {
	t.Helper()
	visitFiles(t, cluster, prefix, func(node *testcluster.Node, path string, content []byte) error {
		return node.PutFile(t.Context(), path, content)
	})
}

func verifyFiles(t *testing.T, cluster *testcluster.Cluster, prefix string) {
	t.Helper()
	visitFiles(t, cluster, prefix, func(node *testcluster.Node, path string, content []byte) error {
		return node.VerifyFile(t.Context(), path, content)
	})
}

func TestKillOfAllNodesLosesNoFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	for _, prefix := range []string{"first", "second"} {
		saveFiles(t, cluster, prefix)
		cluster.KillNodes()
		cluster.StartNodes()
		for _, node := range cluster.Nodes {
			node.WaitUntilReady()
		}
		verifyFiles(t, cluster, prefix)
	}
	cluster.WaitForConvergence()
	verifyFiles(t, cluster, "first")
}

func TestReadsAndSavesContinueWithAnyNodeDown(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ServeFlags: []string{"--content-cache=0", "--dead-timeout=1h"}})
	previous := "initial"
	saveFiles(t, cluster, previous)
	for _, node := range cluster.Nodes {
		node.Kill()
		verifyFiles(t, cluster, previous)
		saveFiles(t, cluster, previous) // duplicates of content that has just lost a replica
		saveFiles(t, cluster, node.Host)
		node.Start()
		cluster.WaitUntilHealthy()
		previous = node.Host
	}
	cluster.WaitForConvergence()
	verifyFiles(t, cluster, previous)
}

func TestDeletingEverythingFreesTheDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ServeFlags: []string{"--reclaim-delay=2s"}})
	saveFiles(t, cluster, "build")
	require.GreaterOrEqual(t, cluster.MeasureBlobBytes(), 2*cluster.WaitForConvergence().DistinctBytes)
	sizeBefore := cluster.MeasureBlobBytes()
	_, err := cluster.RunCommand("rm", "-r", "build/")
	require.NoError(t, err)
	require.Zero(t, cluster.RequireContents().LinkCount)
	cluster.WaitForBlobBytes(0)
	t.Logf("the blob files shrank from %d to 0 bytes", sizeBefore)
}
