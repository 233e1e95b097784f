package node_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestVotersOfOneHostAcknowledgeNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2)
		cluster.StopNode(1)
		require.NoError(t, cluster.StartNode(1, func(config *node.Config) { config.Host = "host-0" }))
		time.Sleep(time.Minute)
		_, err := cluster.Nodes[0].Volume.Stat(t.Context(), "empty")
		require.ErrorIs(t, err, core.ErrNotFound)
		_, err = cluster.Nodes[0].Volume.Put(t.Context(),
			volume.PutRequest{Target: volume.Target{Path: "empty"}, Body: strings.NewReader("")})
		require.Error(t, err)
	})
}

func TestDrainCountsTheContainersOfOneKernelAsOneHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			if config.Host != "host-2" {
				config.BootID, config.DefaultHost = "shared", config.Host
			}
		})
		err := cluster.Nodes[0].Control.SetRole(t.Context(), cluster.Nodes[2].ID(), core.Draining)
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.NoError(t, cluster.Nodes[0].Control.SetRole(t.Context(), cluster.Nodes[1].ID(), core.Draining))
	})
}
