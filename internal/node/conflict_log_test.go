package node_test

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Node 1 takes part in the mistaken recovery of node 0, which the others then declare lost.
func TestMemberOfAMistakenRecoveryLogsTheRemedyAndRejoinsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Balance.LargeClusterHosts = 5 })
		time.Sleep(time.Minute)
		saveFiles(t, cluster.Nodes[2], "a")
		partitionCluster(cluster, 2)
		time.Sleep(time.Minute)
		majority := []core.NodeID{cluster.Nodes[2].ID(), cluster.Nodes[3].ID(), cluster.Nodes[4].ID()}
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), majority)
		require.NoError(t, err)
		cluster.StopNode(1)
		_, err = cluster.Nodes[2].ForceRecovery(t.Context(), stopNodes(cluster, 0))
		require.NoError(t, err)
		cluster.Network.Heal()

		var log bytes.Buffer
		require.NoError(t, cluster.StartNode(1, func(config *node.Config) {
			config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		}))
		time.Sleep(10 * time.Second)
		cluster.StopNode(1)
		require.Contains(t, log.String(), "start those of the other with empty data directories")

		cluster.Disks[1] = vfs.NewCrashableMem()
		require.NoError(t, cluster.StartNode(1))
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[1], "a")
	})
}
