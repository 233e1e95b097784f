package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestNodeIDSurvivesAPowerCutBeforeTheJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.StartEmpty(t, 1)
		expected := cluster.Nodes[0].ID()
		cluster.StopNode(0)
		require.NoError(t, cluster.StartNode(0))
		require.Equal(t, expected, cluster.Nodes[0].ID())
	})
}

func TestEpochSurvivesAPowerCutOfAnIdleCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(5 * time.Minute)
		synctest.Wait()
		expected := cluster.Nodes[0].Endpoint.Epochs().Now()
		for index := range cluster.Nodes {
			cluster.StopNode(index)
		}
		require.NoError(t, cluster.StartNode(0))
		// An epoch that was adopted from a peer is stored only at the end of its interval.
		require.GreaterOrEqual(t, cluster.Nodes[0].Endpoint.Epochs().Now(), expected-1)
	})
}
