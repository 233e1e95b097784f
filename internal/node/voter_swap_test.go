package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestDrainWithinAHostEndsWhileAnotherHostIsDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		saveFiles(t, cluster.Nodes[0], "a")
		time.Sleep(time.Minute)
		cluster.AddNode(func(config *node.Config) { config.Host = "host-2" })
		cluster.WaitUntilReady()
		cluster.StopNode(1)
		time.Sleep(5 * time.Minute)

		drained := cluster.Nodes[2].ID()
		require.NoError(t, cluster.Nodes[0].DrainMember(t.Context(), drained))
		cluster.WaitUntil(func() error { return cluster.Nodes[0].RemoveMember(t.Context(), drained) })
		cluster.StopNode(2)
		saveFiles(t, cluster.Nodes[0], "b")
		requireFiles(t, cluster.Nodes[3], "a")
	})
}
