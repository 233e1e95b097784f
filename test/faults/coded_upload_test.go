package faults_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// Eleven hosts use rs(6,3). A save is then acknowledged with eight fragments, and with fewer it falls back to replicas.
func TestCodedSaveSurvivesFailuresDuringAndAfterItsUpload(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 11, "--dead-timeout=1h")
	cluster.WaitForTolerance(2)
	coordinator := cluster.Nodes[0]
	for _, failures := range [][]string{{"kill"}, {"pause", "kill"}} {
		path := failures[0]
		content := testcluster.GenerateContent(path, largeSize)
		save := startUpload(t, coordinator, path, content,
			"Expect", "100-continue", wire.ChecksumHeader, testcluster.HashContent(content).String())
		require.NoError(t, save.sendBytes(largeSize/2))
		var hosts []*testcluster.Node
		testcluster.WaitUntil(t, func() error {
			hosts = slices.DeleteFunc(cluster.ListRunningNodes(coordinator), func(node *testcluster.Node) bool {
				return node.GetReport().Usage.UploadCount == 0
			})
			return testcluster.Checkf(len(hosts) >= 8, "%d other hosts receive a fragment", len(hosts))
		})
		var restores []func()
		for index, name := range failures {
			restores = append(restores, hostFailures[name](cluster, hosts[index]))
		}
		require.NoError(t, save.finishBody())
		for _, node := range cluster.ListRunningNodes(hosts[:len(failures)]...) {
			node.CutPower()
		}
		for _, restore := range restores {
			restore()
		}
		cluster.StartNodes()
		cluster.WaitForScheme(content, "rs(6,3)")
		cluster.WaitForTolerance(2)
		require.NoError(t, hosts[0].VerifyFile(t.Context(), path, content))
	}
}
