package maintenance_test

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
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
