package maintenance_test

import (
	"crypto/sha256"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestRepairQueueCountsRequestsThatWaitForASlot(t *testing.T) {
	const fileCount = 100
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		delayProbes := errorfs.InjectorFunc(func(op errorfs.Op) error {
			for op.Kind == errorfs.OpStat && strings.Contains(op.Path, "/blobs/") && isSlow.Load() {
				time.Sleep(time.Second)
			}
			return nil
		})
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.FS = errorfs.Wrap(config.FS, delayProbes) })
		var fingerprints []core.Fingerprint
		for fileIndex := range fileCount {
			putFile(t, cluster.Nodes[0], fileIndex)
			fingerprints = append(fingerprints, sha256.Sum256(makeContent(fileIndex)))
		}
		time.Sleep(time.Minute)
		countQueued := func() (count int64) {
			for _, member := range cluster.Nodes {
				count += member.Repairer.Progress.QueuedCount.Load()
			}
			return count
		}

		isSlow.Store(true)
		defer isSlow.Store(false)
		require.NoError(t, index.NewClient(cluster.Nodes[0].Router).RequestRepairs(t.Context(), fingerprints))
		time.Sleep(1500 * time.Millisecond) // The first repairs still wait for their probes.
		require.EqualValues(t, fileCount, countQueued())
		isSlow.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, countQueued())
	})
}
