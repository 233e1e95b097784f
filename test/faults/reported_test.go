package faults_test

// This file reproduces failures that users of similar stores have reported.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

func TestReclaimedContentIsUploadedAgain(t *testing.T) {
	t.Parallel()
	cluster, content := startCluster(t, 4, "--content-cache=64MiB"), testcluster.GenerateContent("file", 100_000)
	for index := range 2 * len(cluster.Nodes) {
		if node := cluster.GetNode(index); index < len(cluster.Nodes) {
			require.NoError(t, node.PutFile(t.Context(), "file", content))
		} else {
			isUploaded, err := node.PutDigestFirst(t.Context(), "file", testcluster.HashContent(content), content)
			require.NoError(t, err)
			require.True(t, isUploaded)
		}
		require.GreaterOrEqual(t, len(cluster.ListHolders(content)), 2)
		for _, node := range cluster.Nodes { // fills the caches of every node
			require.NoError(t, node.VerifyFile(t.Context(), "file", content))
		}
		require.NoError(t, cluster.GetNode(index+2).DeleteFile(t.Context(), "file"))
		cluster.WaitForBlobBytes(0)
	}
}

func TestBytesWithoutRecordAreRemoved(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	for _, size := range []int{5000, 3 << 20} {
		content := testcluster.GenerateContent("file", size)
		fingerprint := testcluster.HashContent(content)
		testcluster.WaitUntil(t, func() error {
			coordinator := cluster.ListRunningNodes(
				findLeader(t, cluster, shard.Index, string(fingerprint[:])),
				findLeader(t, cluster, shard.Namespace, "file"),
			)[0]
			defer coordinator.SetFaults(faultinject.Settings{})
			breakpoint := faultinject.Breakpoint{Step: faultinject.StepCommitAndLink, Fingerprint: fingerprint}
			_, isSuspended := runToBreakpoint(coordinator, breakpoint, func() error {
				return coordinator.PutFile(t.Context(), "file", content)
			})
			if !isSuspended {
				require.NoError(t, coordinator.DeleteFile(t.Context(), "file"))
				cluster.WaitForBlobBytes(0)
				return fmt.Errorf("%s became a leader", coordinator.Host)
			}
			require.GreaterOrEqual(t, len(cluster.ListHolders(content)), 2)
			coordinator.Kill()
			cluster.StartNodes()
			// The breakpoint suspends only calls to peers, so a coordinator that has just become the leader links.
			if coordinator.DeleteFile(t.Context(), "file") == nil {
				cluster.WaitForBlobBytes(0)
				return fmt.Errorf("%s linked the file as its leader", coordinator.Host)
			}
			return nil
		})
		cluster.WaitForBlobBytes(0)
		require.Zero(t, cluster.RequireContents().LinkCount)
		cluster.WaitUntilHealthy()
	}
}

func TestAbandonedUploadsAreRemovedAndSlowOneSurvives(t *testing.T) {
	t.Parallel()
	cluster, content := startCluster(t, 4), testcluster.GenerateContent("file", 8<<20)
	startPartialUpload := func(node *testcluster.Node, path string) *upload {
		started := startUpload(t, node, path, content)
		require.NoError(t, started.sendBytes(5<<20))
		testcluster.WaitUntil(t, func() error {
			return testcluster.Checkf(cluster.MeasureBlobBytes() >= 6<<20, "no bytes reached the disks")
		})
		return started
	}
	startPartialUpload(cluster.Nodes[0], "closed").closeConnection()
	cluster.WaitForBlobBytes(0)

	startPartialUpload(cluster.Nodes[0], "orphaned")
	cluster.Nodes[0].Kill()
	cluster.StartNodes()
	cluster.WaitForBlobBytes(0)
	cluster.WaitUntilHealthy()

	// The slow upload outlasts the silent one, and each of its pauses outlasts the peer timeouts.
	slow := startPartialUpload(cluster.Nodes[1], "slow")
	startPartialUpload(cluster.Nodes[2], "silent")
	for start := time.Now(); time.Since(start) < api.BodyStallTimeout; {
		time.Sleep(longestPeerTimeout + 2*time.Second)
		require.NoError(t, slow.sendBytes(8<<10))
	}
	require.NoError(t, slow.finishBody())
	require.EqualValues(t, 1, cluster.RequireContents(content).LinkCount)
	require.NoError(t, cluster.Nodes[3].VerifyFile(t.Context(), "slow", content))
	cluster.WaitForBlobBytes(2*int64(len(content)) + 32<<10)
}

func TestReadOutlastsReclamation(t *testing.T) {
	t.Parallel()
	cluster, content := startCluster(t, 3), testcluster.GenerateContent("file", largeSize)
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "file", content))
	var downloads []func()
	for _, node := range cluster.Nodes {
		downloads = append(downloads, startDownload(t, node, "file", content))
	}
	require.NoError(t, cluster.Nodes[1].DeleteFile(t.Context(), "file"))
	cluster.RequireContents()
	time.Sleep(longestPeerTimeout + 2*time.Second)
	for _, finish := range downloads {
		finish()
	}
	cluster.WaitForBlobBytes(0)
}

func TestCompactionWithoutSpaceKeepsLiveData(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize = 120, 50_000
	cluster := startCluster(t, 3)
	generateContent := func(index int) []byte { return testcluster.GenerateContent(fmt.Sprint(index), fileSize) }
	formatPath := func(index int) string { return fmt.Sprint([]string{"live/", "deleted/"}[index%2], index) }
	verifyLiveFiles := func() {
		for index := 0; index < fileCount; index += 2 {
			require.NoError(t, cluster.GetNode(index).VerifyFile(t.Context(), formatPath(index),
				generateContent(index)))
		}
	}
	for index := range fileCount {
		require.NoError(t, cluster.GetNode(index).PutFile(t.Context(), formatPath(index), generateContent(index)))
	}
	for _, node := range cluster.Nodes {
		fillBlobDirectory(node)
	}
	require.NoError(t, cluster.Nodes[0].DeletePrefix(t.Context(), "deleted/"))
	for _, node := range cluster.Nodes {
		node.WaitForReport(func(report faultinject.Report) bool { return report.RefusedWriteCount > 0 })
	}
	verifyLiveFiles()
	cluster.KillNodes()
	cluster.StartNodes()
	cluster.WaitUntilHealthy()
	verifyLiveFiles()
	clearFaults(cluster)
	cluster.WaitForBlobBytes(fileCount * fileSize * 11 / 10)
	require.EqualValues(t, fileCount*fileSize, cluster.WaitForConvergence().PhysicalBytes)
	verifyLiveFiles()
}
