package maintenance_test

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestBlobOfAFailedSaveIsRemovedWithinHalfAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Maintenance.ReclaimDelay = 2 * time.Minute })
		time.Sleep(5 * time.Minute)
		unlisted := blob.Key{Fingerprint: sha256.Sum256(makeContent(0)), ID: core.NewID[core.BlobID]()}
		_, err := cluster.Nodes[0].Blobs.PutBlock(unlisted, blob.NewRawBlock(makeContent(0)))
		require.NoError(t, err)
		start := time.Now()
		waitForBlobCount(t, cluster, 0)
		require.LessOrEqual(t, time.Since(start), 30*time.Second)
	})
}

func TestBlobsOfFailedSavesDoNotAdvanceTheWatermarkOfALargeNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 120
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Maintenance.ReclaimDelay, config.Balance.SplitRows = 2*time.Minute, 4
		})
		member := cluster.Nodes[0]
		for fileIndex := range fileCount {
			putFile(t, member, fileIndex)
		}
		time.Sleep(5 * time.Minute)
		require.Greater(t, len(member.Router.Map().List(shard.Namespace)), 16)
		waitForBlobCount(t, cluster, 2*fileCount)

		epochs := member.Endpoint.Epochs()
		for index := range 8 {
			data := makeContent(fileCount + index)
			unlisted := blob.Key{Fingerprint: sha256.Sum256(data), ID: core.NewID[core.BlobID]()}
			_, err := member.Blobs.PutBlock(unlisted, blob.NewRawBlock(data))
			require.NoError(t, err)
			time.Sleep(epochs.Interval())
			reached, err := namespace.NewClient(member.Router).RaiseWatermark(t.Context(), 0)
			require.NoError(t, err)
			require.LessOrEqual(t, reached, epochs.Now()-watermark.MaxLag)
		}
		start := time.Now()
		waitForBlobCount(t, cluster, 2*fileCount)
		require.LessOrEqual(t, time.Since(start), 3*time.Minute+2*epochs.Interval())
	})
}
