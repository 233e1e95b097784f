package maintenance_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const fileSize = 10_000

// makeContent returns incompressible bytes, so that a blob occupies fileSize.
func makeContent(fileIndex int) []byte {
	content := make([]byte, fileSize)
	_, _ = rand.NewChaCha8([32]byte{byte(fileIndex)}).Read(content)
	return content
}

func putFile(t *testing.T, n *node.Node, index int) {
	target, body := volume.Target{Path: core.Path(fmt.Sprint(index))}, bytes.NewReader(makeContent(index))
	_, err := n.Volume.Put(t.Context(), volume.PutRequest{Target: target, Body: body, Size: fileSize})
	require.NoError(t, err)
}

func waitForBlobCount(t *testing.T, cluster *nodetest.Cluster, expected int64) {
	cluster.WaitUntil(func() error {
		time.Sleep(5 * time.Second)
		report, err := cluster.Nodes[1].Fsck.Run(t.Context(), true)
		if err == nil && (!report.Converged || report.BlobCount != expected) {
			err = fmt.Errorf("report: %+v", report)
		}
		return err
	})
}

func TestOldDiskIsReconciledInBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 4)
		putFile(t, cluster.Nodes[0], 1)
		waitForBlobCount(t, cluster, 2)
		time.Sleep(time.Minute)
		oldDisk := cluster.Disks[0].CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, cluster.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "1"}))
		putFile(t, cluster.Nodes[0], 2)
		putFile(t, cluster.Nodes[0], 3)
		waitForBlobCount(t, cluster, 4)

		cluster.StopNode(0)
		cluster.Disks[0] = oldDisk
		require.NoError(t, cluster.StartNode(0))
		require.EqualValues(t, 1, cluster.Nodes[0].Blobs.GetUsage().BlobCount)
		waitForBlobCount(t, cluster, 4)
	})
}

// loseOnlyBlob removes the one blob of n without telling the index.
func loseOnlyBlob(t *testing.T, n *node.Node) core.Fingerprint {
	infos, err := n.Blobs.Scan(blob.Key{}, 2)
	require.NoError(t, err)
	require.Len(t, infos, 1)
	require.NoError(t, n.Blobs.Delete([]blob.Key{infos[0].Key}))
	return infos[0].Key.Fingerprint
}

func TestBlobListedAfterTheFirstAuditIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(10 * time.Second)
		putFile(t, cluster.Nodes[0], 1)
		loseOnlyBlob(t, cluster.Nodes[0])
		waitForBlobCount(t, cluster, 2)
	})
}

func TestCommitDelayedPastTheSecondAuditIsFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(4 * time.Minute)
		lostBlob := core.Location{Node: cluster.Nodes[0].ID(), Blob: core.NewID[core.BlobID]()}
		sealedEpoch := cluster.Nodes[0].Endpoint.Epochs().Now()
		cluster.StopNode(0)
		require.NoError(t, cluster.StartNode(0))
		time.Sleep(4 * time.Minute)
		for firstByte := range 256 {
			ref := index.Ref{
				Fingerprint: core.Fingerprint{byte(firstByte)}, ID: core.NewID[core.RefID](), Path: "late",
				Epoch: sealedEpoch,
			}
			sealed := core.Content{Size: fileSize, Replicas: []core.Location{lostBlob}}
			outcome, err := index.NewClient(cluster.Nodes[1].Router).Commit(t.Context(),
				index.Acquisition{Ref: ref, Sealed: sealed})
			require.NoError(t, err)
			require.Equal(t, index.BelowFloor, outcome)
		}
	})
}

func TestTrimKeepsOnlyVerifiedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		first := cluster.Nodes[0]
		putFile(t, first, 1)
		shareContent(t, first, computeFingerprint(1))
		waitForBlobCount(t, cluster, 3)
		before, err := index.NewClient(first.Router).Lookup(t.Context(), loseOnlyBlob(t, first))
		require.NoError(t, err)
		require.Equal(t, first.ID(), before.Replicas[0].Node)

		require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "1"}))
		time.Sleep(10 * time.Second)
		after, err := index.NewClient(first.Router).Lookup(t.Context(), computeFingerprint(1))
		require.NoError(t, err)
		require.Equal(t, before.Replicas[1:], after.Replicas)
	})
}

func TestRequestedRepairCoversAnEntryWithoutRefs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Maintenance.ReclaimDelay = time.Hour })
		first := cluster.Nodes[0]
		putFile(t, first, 1)
		require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "1"}))
		time.Sleep(10 * time.Second)
		require.NoError(t, index.NewClient(first.Router).RequestRepairs(t.Context(),
			[]core.Fingerprint{loseOnlyBlob(t, first)}))
		time.Sleep(10 * time.Second)
		report, err := first.Fsck.Run(t.Context(), true)
		require.NoError(t, err)
		require.EqualValues(t, 2, report.BlobCount)
	})
}

// smallDisk reports that each file of a store fills one percent of it.
type smallDisk struct {
	vfs.FS
	store atomic.Pointer[blob.Store]
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 100 * fileSize}
	if store := d.store.Load(); store != nil {
		infos, err := store.Scan(blob.Key{}, 100)
		if err != nil {
			return usage, err
		}
		usage.UsedBytes = uint64(len(infos) * fileSize)
	}
	usage.AvailBytes = usage.TotalBytes - usage.UsedBytes
	return usage, nil
}

func TestFullNodeMovesBlobsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disks []*smallDisk
		cluster := nodetest.Start(t, 6, func(config *node.Config) {
			disks = append(disks, &smallDisk{FS: config.FS})
			config.FS, config.Blob.SegmentSize = disks[len(disks)-1], 4*fileSize
		})
		for index, disk := range disks {
			disk.store.Store(cluster.Nodes[index].Blobs)
			defer disk.store.Store(nil)
		}
		for index := range 60 {
			putFile(t, cluster.Nodes[0], index)
		}
		require.EqualValues(t, 60, cluster.Nodes[0].Blobs.GetUsage().BlobCount)
		time.Sleep(5 * time.Minute)
		waitForBlobCount(t, cluster, 120)
		for _, n := range cluster.Nodes {
			require.InDelta(t, 20, n.Blobs.GetUsage().BlobCount, 12, "the mean is 20 percent and the tolerance 10")
		}
		require.Greater(t, cluster.Nodes[0].Blobs.GetUsage().BlobCount, int64(20), "only the excess moves")
	})
}

func TestRepairOfADeadHostIsSpreadOverAllOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 200
		cluster := nodetest.Start(t, 6, func(config *node.Config) { config.DeadTimeout = 30 * time.Second })
		time.Sleep(time.Minute)
		for index := range fileCount {
			putFile(t, cluster.Nodes[0], index)
		}
		waitForBlobCount(t, cluster, 2*fileCount)
		require.EqualValues(t, fileCount, cluster.Nodes[0].Blobs.GetUsage().BlobCount)
		initialCounts := map[*node.Node]int64{}
		for _, survivor := range cluster.Nodes[1:] {
			initialCounts[survivor] = survivor.Blobs.GetUsage().BlobCount
		}
		cluster.StopNode(0)
		waitForBlobCount(t, cluster, 2*fileCount)
		for survivor, initialCount := range initialCounts {
			copyCount := survivor.Blobs.GetUsage().BlobCount - initialCount
			require.Positive(t, copyCount)
			require.Less(t, copyCount, int64(fileCount/2))
		}
	})
}
