package admin_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

func TestMostSharedFollowsRefCounts(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		listRefCounts := func() (refCounts []int64) {
			for _, content := range fetchJSON[schema.SharedContentList](f, "GET /v1/shared").Contents {
				file, err := f.Nodes[0].Volume.Stat(t.Context(), core.Path(content.ExamplePath))
				require.NoError(t, err)
				require.Equal(t, file.Fingerprint.String(), content.SHA256)
				refCounts = append(refCounts, content.RefCount)
			}
			return refCounts
		}
		for refCount := range 10 {
			for index := range refCount {
				f.saveFile(fmt.Sprint(refCount, "/", index), fmt.Sprint(refCount))
			}
		}
		time.Sleep(10 * time.Second) // the outbox delivers the refs after the acknowledgement
		require.Equal(t, []int64{9, 8, 7, 6, 5, 4}, listRefCounts())
		for _, path := range []core.Path{"9/0", "9/1", "9/2", "4/0"} {
			require.NoError(t, f.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: path}))
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, []int64{8, 7, 6, 6, 5}, listRefCounts())
	})
}

func TestTrafficSumsAllNodes(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		for range 40 {
			for _, running := range f.Nodes {
				running.Control.Traffic.ObserveRequest(traffic.Request{
					IsRead: true, ByteCount: 1000, Latency: 10 * time.Millisecond,
				})
			}
			time.Sleep(time.Second)
		}
		periods := fetchJSON[schema.Traffic](f, "GET /v1/traffic").Periods
		latest := periods[len(periods)-1]
		require.InEpsilon(t, 3, latest.Reads.RequestsPerSecond, 0.15)
		require.InEpsilon(t, 3000, latest.Reads.BytesPerSecond, 0.15)
		require.InEpsilon(t, 0.01, latest.Reads.P50Seconds, 0.2)
		require.Zero(t, latest.Writes)
	})
}

func deletePendingBlobs(f *fixture) {
	for _, running := range f.Nodes {
		infos, err := running.Blobs.ListPending(blob.Key{}, 1)
		require.NoError(f.t, err)
		for _, info := range infos {
			require.NoError(f.t, running.Blobs.Delete([]blob.Key{info.Key}))
		}
	}
}

func TestStatusCountsFinishedAndBlockedRepairs(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveFile("lost", "content without a source")
		deletePendingBlobs(f)
		f.saveFile("intact", "12345")
		require.NoError(t, f.Nodes[0].DrainMember(t.Context(), f.Nodes[1].ID()))
		time.Sleep(time.Minute)
		status := fetchJSON[schema.Status](f, "GET /v1/status")
		require.EqualValues(t, 1, status.RepairQueuedCount)
		require.EqualValues(t, 5, status.RepairCopiedBytes)
		var sourcelessCount int64
		for _, running := range f.Nodes {
			sourcelessCount += running.Repairer.Progress.SourcelessCount.Load()
		}
		require.Positive(t, sourcelessCount)
	})
}

func TestStatusIsUnhealthyUntilLostReplicasAreReplaced(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveFile("lost", "content")
		deletePendingBlobs(f)
		f.StopNode(1)
		f.Disks[1] = vfs.NewCrashableMem()
		require.NoError(t, f.StartNode(1))
		time.Sleep(time.Minute)
		expected := []string{"content_degraded", "node_dead", "repair_failing"}
		require.Equal(t, expected, slices.Sorted(maps.Keys(f.fetchProblems())))
		f.saveFile("another path", "content")
		time.Sleep(time.Minute)
		require.Empty(t, f.fetchProblems())
	})
}
