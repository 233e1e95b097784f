package maintenance_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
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
		elapsed := time.Since(start)
		require.Less(t, elapsed, 4*time.Minute)
		var violation error
		if elapsed > 30*time.Second {
			violation = fmt.Errorf("the blob was removed after %v", elapsed)
		}
		knownbug.Expect(t, violation)
	})
}
