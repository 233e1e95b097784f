package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// Node 3 has replaced node 0 as a voter, and has the only surviving rows of the files.
func TestRecoveryThroughARestartedNodeKeepsTheRowsOfANewerMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		cluster.StopNode(0)
		cluster.AddNode()
		time.Sleep(10 * time.Minute)
		saveFiles(t, cluster.Nodes[3], "a")
		time.Sleep(time.Minute)
		lost := stopNodes(cluster, 1, 2)
		time.Sleep(time.Minute)

		require.NoError(t, cluster.StartNode(0))
		_, err := cluster.Nodes[0].ForceRecovery(t.Context(), lost)
		require.NoError(t, err)
		cluster.WaitUntilReady()
		requireFiles(t, cluster.Nodes[0], "a")
	})
}
