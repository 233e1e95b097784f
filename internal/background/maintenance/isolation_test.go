package maintenance_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func computeFingerprint(fileIndex int) core.Fingerprint {
	return sha256.Sum256(makeContent(fileIndex))
}

// listFilesOfFirstShard returns arguments for putFile whose entries share one index shard.
func listFilesOfFirstShard() (fileIndexes []int) {
	for fileIndex := range 256 {
		if computeFingerprint(fileIndex)[0] < 16 {
			fileIndexes = append(fileIndexes, fileIndex)
		}
	}
	return fileIndexes
}

func delayReads(pathPart string, delay time.Duration) nodetest.Option {
	return func(config *node.Config) {
		config.Blob.SmallLimit = fileSize - 1
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, pathPart) {
				time.Sleep(delay)
			}
			return nil
		}))
	}
}

func TestFailingRepairDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := listFilesOfFirstShard()
		first := nodetest.Start(t, 2, delayReads(computeFingerprint(files[0]).String(), 20*time.Second)).Nodes[0]
		for _, file := range files[:2] {
			putFile(t, first, file)
			require.NoError(t, index.NewClient(first.Router).RequestRepairs(t.Context(),
				[]core.Fingerprint{loseOnlyBlob(t, first)}))
			time.Sleep(3 * time.Second)
		}
		require.EqualValues(t, 1, first.Blobs.GetUsage().BlobCount)
	})
}

func TestDeadNodeIsRepairedBeforeADrainEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, delayReads("files-", 1900*time.Millisecond), func(config *node.Config) {
			config.DeadTimeout = 2 * time.Second
		})
		draining, dying := cluster.Nodes[0], cluster.Nodes[1]
		putFilesInFirstShard(t, draining, 320)
		require.NoError(t, dying.DrainMember(t.Context(), draining.ID()))
		time.Sleep(5 * time.Second)
		file := listFilesOfFirstShard()[0]
		putFile(t, dying, file)
		_, err := dying.Volume.Link(t.Context(), volume.LinkRequest{
			Target: volume.Target{Path: "second"}, Fingerprint: computeFingerprint(file), Size: fileSize,
		})
		require.NoError(t, err)
		// Its two refs rank the file before the others that the drain has moved to this node, once the index has them.
		for refCount := int64(0); refCount < 2; time.Sleep(50 * time.Millisecond) {
			entry, err := index.NewClient(draining.Router).Lookup(t.Context(), computeFingerprint(file))
			require.NoError(t, err)
			refCount = entry.RefCount
		}
		cluster.StopNode(1)
		time.Sleep(20 * time.Second)
		entry, err := index.NewClient(draining.Router).Lookup(t.Context(), computeFingerprint(file))
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(entry.Replicas, func(location core.Location) bool {
			return location.Node == dying.ID()
		}))
		require.Positive(t, draining.Blobs.GetUsage().BlobCount, "the drain is still in progress")
	})
}

// deletionDropper loses the blob deletions that are sent to another node.
type deletionDropper struct{ rpc.Transport }

func (d deletionDropper) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte("content.Delete")) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return d.Transport.Call(ctx, address, request)
}

func TestFailingNodeDelaysNoOtherDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2, func(config *node.Config) {
			config.Transport = deletionDropper{config.Transport}
		})
		files := listFilesOfFirstShard()[:6]
		for _, file := range files {
			putFile(t, cluster.Nodes[0], file)
		}
		waitForBlobCount(t, cluster, 12)
		hasFailingCleanup := func(n *node.Node) bool { return n.Maintenance.HasFailingCleanup() }
		for position, file := range files {
			require.NoError(t, cluster.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{
				Path: core.Path(strconv.Itoa(file)),
			}))
			require.Eventually(t, func() bool {
				_, err := index.NewClient(cluster.Nodes[0].Router).Lookup(t.Context(), computeFingerprint(file))
				return errors.Is(err, core.ErrContentMissing)
			}, 2*node.DefaultEpochInterval+4*time.Second, 100*time.Millisecond, "the entry is reclaimed")
			time.Sleep(2 * time.Second)
			blobCount := cluster.Nodes[0].Blobs.GetUsage().BlobCount + cluster.Nodes[1].Blobs.GetUsage().BlobCount
			require.EqualValues(t, 11-position, blobCount, "the index leader has deleted its own blobs")
			if position == 0 {
				time.Sleep(10 * time.Second) // the first timeout
				require.False(t, slices.ContainsFunc(cluster.Nodes, hasFailingCleanup),
					"a brief failure is not reported")
			}
		}
		time.Sleep(time.Minute)
		require.True(t, slices.ContainsFunc(cluster.Nodes, hasFailingCleanup))
	})
}
