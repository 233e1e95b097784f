package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// startWithInheritedBlobs returns a cluster whose draining node 3 has the last replicas of the files under "a". The
// index lists them under the ID that it had before it lost its metadata.
func startWithInheritedBlobs(t *testing.T) *nodetest.Cluster {
	cluster := nodetest.Start(t, 4)
	saveFiles(t, cluster.Nodes[3], "a")
	time.Sleep(time.Minute)
	require.EqualValues(t, filesPerPrefix, cluster.Nodes[3].Blobs.GetUsage().BlobCount)
	cluster.StopNode(3)
	for _, other := range cluster.Nodes[:3] {
		infos, err := other.Blobs.Scan(blob.Key{}, filesPerPrefix)
		require.NoError(t, err)
		for _, info := range infos {
			require.NoError(t, other.Blobs.Delete([]blob.Key{info.Key}))
		}
	}
	require.NoError(t, cluster.Disks[3].RemoveAll("/data/metadata"))
	require.NoError(t, cluster.StartNode(3))
	cluster.WaitUntilReady()
	require.NoError(t, cluster.Nodes[0].DrainMember(t.Context(), cluster.Nodes[3].ID()))
	return cluster
}

func TestRemovalWaitsForTheReplacementOfInheritedBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithInheritedBlobs(t)
		staying, leaving := cluster.Nodes[0], cluster.Nodes[3].ID()
		time.Sleep(2 * time.Minute)
		cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), leaving) })
		cluster.StopNode(3)
		requireFiles(t, staying, "a")
	})
}

func TestRemovalIsRefusedWhileTheHolderOfInheritedBlobsRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithInheritedBlobs(t)
		staying, leaving := cluster.Nodes[0], cluster.Nodes[3].ID()
		time.Sleep(time.Minute)
		cluster.StopNode(3)
		time.Sleep(20 * time.Second)
		err := staying.RemoveMember(t.Context(), leaving)
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.ErrorContains(t, err, "does not answer")
	})
}
