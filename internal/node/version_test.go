package node_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func readDurableFormat(t *testing.T, cluster *nodetest.Cluster, index int) string {
	file, err := cluster.CopyDisk(index).Open("/data/FORMAT")
	require.NoError(t, err)
	defer file.Close()
	text, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(text)
}

func requireVersion(t *testing.T, cluster *nodetest.Cluster, expected core.ClusterVersion) {
	t.Helper()
	for index, running := range cluster.Nodes {
		require.Equal(t, expected, running.Endpoint.Versions().GetActive(), "node %d", index)
		require.Equal(t, fmt.Sprintf("dedupvol data format %d\n", expected), readDurableFormat(t, cluster, index))
	}
}

func TestNewClusterStartsAtTheNewestVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireVersion(t, nodetest.Start(t, 3), core.MaxVersion) })
}

// Pebble ingests a snapshot past its log, so a truncation of that can remove the cluster ID and keep the replicas.
func TestNodeThatLostItsClusterIDKeepsTheFormatOfItsReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		cluster.StopNode(1)
		db, err := database.Open(database.Config{
			FS: cluster.Disks[1], Directory: "/data/metadata", Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		require.NoError(t, errors.Join(node.ForgetCluster(db), db.Close()))
		for _, address := range cluster.Addresses {
			cluster.Network.SetBlocked(cluster.Addresses[1], address, true)
		}
		require.NoError(t, cluster.StartNode(1))
		require.Zero(t, cluster.Nodes[1].Endpoint.Cluster())
		requireVersion(t, cluster, core.MaxVersion)

		cluster.Network.Heal()
		cluster.WaitUntilReady()
	})
}

func TestNodesKeepTheVersionOfTheirClusterUntilOneRaisesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 0)
		cluster.AddNode(nodetest.WithVersion(core.Version4))
		require.NoError(t, cluster.Nodes[0].Init(t.Context(), cluster.RootToken))
		cluster.AddNode()
		cluster.AddNode()
		cluster.WaitUntilReady()
		cluster.StopNode(0)
		require.NoError(t, cluster.StartNode(0))
		cluster.WaitUntilReady()
		saveFiles(t, cluster.Nodes[0], "before")
		requireVersion(t, cluster, core.Version4)

		cluster.StopNode(1)
		require.NoError(t, cluster.Nodes[2].Endpoint.Versions().Raise(core.Version5))
		saveFiles(t, cluster.Nodes[2], "after")
		require.NoError(t, cluster.StartNode(1))
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[1], "before")
		requireVersion(t, cluster, core.Version5)
	})
}
