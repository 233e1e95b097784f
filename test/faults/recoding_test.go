package faults_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

func startExhaustiveCluster(t *testing.T) *testcluster.Cluster {
	if !*isExhaustive {
		t.Skip("run `make test-erasure`")
	}
	t.Parallel()
	return startCluster(t, codedHostCount)
}

func TestEncodingFollowsTheHostCount(t *testing.T) {
	cluster, content := startExhaustiveCluster(t), testcluster.GenerateContent("recoded", 5<<20)
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "file", content))
	for _, stage := range []struct {
		hostCount int
		scheme    string
	}{{8, "rs(4,2)"}, {11, "rs(6,3)"}, {8, "rs(4,2)"}, {5, "replicas(2)"}} {
		for len(cluster.Nodes) < stage.hostCount {
			cluster.AddNode()
		}
		for len(cluster.Nodes) > stage.hostCount {
			removed := cluster.Nodes[1]
			id := removed.GetReport().Node.String()
			cluster.RetryCommand("node", "drain", id)
			cluster.RetryCommand("node", "remove", id)
			removed.WaitForExit()
			cluster.DiscardHost(removed)
		}
		cluster.WaitForScheme(content, stage.scheme)
		cluster.WaitForFinalBlobs(content)
		cluster.WaitForConvergence()
		require.NoError(t, cluster.Nodes[0].VerifyFile(t.Context(), "file", content))
	}
}

// TestDuplicateUploadHealsAnEncoding reads without a pause while the new replicas are encoded.
func TestDuplicateUploadHealsAnEncoding(t *testing.T) {
	cluster := startExhaustiveCluster(t)
	for round := range 10 {
		path := fmt.Sprint(round)
		content := testcluster.GenerateContent(path, 5<<20)
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), path, content))
		holders, toleratedCount := cluster.WaitForFinalBlobs(content)
		for _, holder := range holders[:toleratedCount+1] {
			overwriteFile(t, holder.FindFragments(content)[0].Path, []byte("corrupt"), 1000)
		}
		for _, node := range cluster.Nodes {
			require.Error(t, node.VerifyFile(t.Context(), path, content))
		}
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), path+"-duplicate", content))
		ctx, stopReads := context.WithCancel(t.Context())
		reads := runInBackground(func() (err error) {
			for index := 0; err == nil && ctx.Err() == nil; index++ {
				err = cluster.GetNode(index).VerifyFile(t.Context(), path, content)
			}
			return err
		})
		cluster.WaitForFinalBlobs(content)
		stopReads()
		require.NoError(t, <-reads)
	}
	cluster.WaitForConvergence()
}
