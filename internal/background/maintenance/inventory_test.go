package maintenance_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestNodesThatStartTogetherShareTheFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 6)
		getAppliedIndex := func() (index uint64) {
			for _, member := range cluster.Nodes {
				for _, status := range member.Shards.ListStatuses() {
					if status.Descriptor.Kind == shard.Index && status.Descriptor.Start == "" {
						index = max(index, status.Applied.Index)
					}
				}
			}
			return index
		}
		time.Sleep(150 * time.Second)
		indexBefore := getAppliedIndex()
		time.Sleep(time.Minute)
		require.Contains(t, []uint64{1, 2}, getAppliedIndex()-indexBefore, "the nodes' epochs differ by at most one")
	})
}

func TestRestoredDiskIsReportedUntilItsBlobsAreReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 40
		cluster := nodetest.Start(t, 4)
		image := cluster.Disks[1].CrashClone(vfs.CrashCloneCfg{})
		for fileIndex := range fileCount {
			putFile(t, cluster.Nodes[1], fileIndex)
		}
		cluster.StopNode(1)
		cluster.Disks[1] = image
		require.NoError(t, cluster.StartNode(1))
		isComplete := func() bool { return !cluster.Nodes[1].Maintenance.MayLackBlobs() }
		require.Eventually(t, isComplete, time.Minute, 10*time.Millisecond)

		var blobCount, copiedBytes int64
		for _, member := range cluster.Nodes {
			blobCount += member.Blobs.GetUsage().BlobCount
			copiedBytes += member.Repairer.Progress.CopiedBytes.Load()
		}
		require.EqualValues(t, 2*fileCount, blobCount)
		require.EqualValues(t, fileCount*fileSize, copiedBytes)
	})
}
