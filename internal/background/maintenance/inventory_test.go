package maintenance_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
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

// callRecorder keeps the requests and responses of all calls.
type callRecorder struct {
	rpc.Transport
	mu     sync.Mutex
	frames []byte
}

func (r *callRecorder) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	response, err := r.Transport.Call(ctx, address, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.frames = append(append(r.frames, request...), response...)
	return response, err
}

func TestRestartAsksTheIndexAboutRangesAndNotBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Zone = config.Host })
		fingerprints := putFilesInFirstShard(t, cluster.Nodes[1], 60)
		time.Sleep(time.Minute)
		cluster.StopNode(1)
		recorder := &callRecorder{}
		require.NoError(t, cluster.StartNode(1, func(config *node.Config) {
			recorder.Transport, config.Transport = config.Transport, recorder
		}))
		require.True(t, cluster.Nodes[1].Maintenance.MayLackBlobs())
		time.Sleep(time.Minute)
		require.False(t, cluster.Nodes[1].Maintenance.MayLackBlobs())

		recorder.mu.Lock()
		defer recorder.mu.Unlock()
		namedCount := 0
		for _, fingerprint := range fingerprints {
			if bytes.Contains(recorder.frames, fingerprint[:]) {
				namedCount++
			}
		}
		require.Zero(t, namedCount)
	})
}

func TestOldDiskDoesNotHideAChangeOfZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Zone = config.Host })
		putFile(t, cluster.Nodes[1], 1)
		time.Sleep(time.Minute)
		cluster.StopNode(1)
		image := cluster.CopyDisk(1)
		for _, zone := range []string{"other", "host-1"} {
			require.NoError(t, cluster.StartNode(1, func(config *node.Config) { config.Zone = zone }))
			time.Sleep(10 * time.Second)
			cluster.StopNode(1)
		}
		cluster.Disks[1] = image
		recorder := &callRecorder{}
		require.NoError(t, cluster.StartNode(1, func(config *node.Config) {
			recorder.Transport, config.Transport = config.Transport, recorder
		}))
		time.Sleep(10 * time.Second)

		recorder.mu.Lock()
		defer recorder.mu.Unlock()
		fingerprint := computeFingerprint(1)
		require.True(t, bytes.Contains(recorder.frames, fingerprint[:]), "the node looks up the entry of its blob")
	})
}
