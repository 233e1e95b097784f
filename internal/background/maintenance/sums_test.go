package maintenance_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const auditInterval = 5 * time.Second

// countAuditedRows returns the rows that the nodes read within two or more audits each.
func countAuditedRows(cluster *nodetest.Cluster) (rowCount int64) {
	for _, member := range cluster.Nodes {
		rowCount -= member.Maintenance.CountAuditedRows()
	}
	time.Sleep(4 * auditInterval)
	for _, member := range cluster.Nodes {
		rowCount += member.Maintenance.CountAuditedRows()
	}
	return rowCount
}

func TestAuditsOfAConvergedClusterReadNoRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 40
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Maintenance.AuditInterval, config.Maintenance.AuditsPerScrub = auditInterval, 1<<30
			config.Balance.SplitRows = 16
		})
		first := cluster.Nodes[0]
		time.Sleep(2 * auditInterval)
		initialShardCount := len(first.Router.Map().List(shard.Index))
		for fileIndex := range fileCount {
			putFile(t, first, fileIndex)
		}
		waitForBlobCount(t, cluster, 2*fileCount)
		cluster.WaitForBalancedLeaders()
		time.Sleep(2 * auditInterval)
		require.Greater(t, len(first.Router.Map().List(shard.Index)), initialShardCount)
		require.Positive(t, first.Maintenance.CountAuditedRows(), "a split discards the sums")
		require.Zero(t, countAuditedRows(cluster))

		for fileIndex := range 3 {
			require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{
				Path: core.Path(fmt.Sprint(fileIndex)),
			}))
		}
		putFile(t, first, fileCount)
		waitForBlobCount(t, cluster, 2*(fileCount-2))
		cluster.WaitForBalancedLeaders()
		time.Sleep(2 * auditInterval)
		require.Zero(t, countAuditedRows(cluster))
	})
}

func TestScrubFindsARowThatVanishedWithoutItsSum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Maintenance.AuditInterval, config.Maintenance.AuditsPerScrub = auditInterval, 3
		})
		putFile(t, cluster.Nodes[0], 1)
		infos, err := cluster.Nodes[0].Blobs.Scan(blob.Key{}, 1)
		require.NoError(t, err)
		putFile(t, cluster.Nodes[0], 2) // A start would restore the row of the last record from the segments.
		waitForBlobCount(t, cluster, 4)
		cluster.StopNode(0)
		db, err := database.Open(database.Config{
			FS: cluster.Disks[0], Directory: "/data/metadata", Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		require.NoError(t, db.Delete(slices.Concat([]byte("bb"), infos[0].Key.Fingerprint[:], infos[0].Key.ID[:]), nil))
		require.NoError(t, db.Close())
		require.NoError(t, cluster.StartNode(0))
		waitForBlobCount(t, cluster, 4)
	})
}
