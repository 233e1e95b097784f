package node_test

import (
	"crypto/sha256"
	"fmt"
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

// The draining node has the only replicas of linked content, and a forced recovery has lost their entries.
func TestRemovalWaitsForTheReplacementOfUnlistedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4)
		staying, leaving := cluster.Nodes[0], cluster.Nodes[3]
		require.NoError(t, staying.DrainMember(t.Context(), leaving.ID()))
		time.Sleep(5 * time.Minute)
		require.NoError(t, staying.Control.RecordLoss(t.Context(), nil))
		for fileIndex := range filesPerPrefix {
			path := fmt.Sprintf("a/%d", fileIndex)
			key := blob.Key{Fingerprint: sha256.Sum256([]byte(path)), ID: core.NewID[core.BlobID]()}
			_, err := leaving.Blobs.PutBlock(key, blob.NewRawBlock([]byte(path)))
			require.NoError(t, err)
			require.NoError(t, leaving.Blobs.Confirm([]blob.Key{key}))
			linkWithoutEntry(t, staying, path, []byte(path))
		}
		time.Sleep(10 * time.Second)
		err := staying.RemoveMember(t.Context(), leaving.ID())
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.ErrorContains(t, err, "dedupvol recover resume")

		require.NoError(t, staying.ResumeReclamation(t.Context()))
		cluster.WaitUntil(func() error { return staying.RemoveMember(t.Context(), leaving.ID()) })
		cluster.StopNode(3)
		requireFiles(t, staying, "a")
	})
}
