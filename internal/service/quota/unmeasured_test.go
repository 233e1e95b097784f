package quota_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/quota"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestNodeThatStartsInAnOutageWaitsForAMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		first := cluster.Nodes[0]
		setQuota(t, first, "team/", 100)
		require.NoError(t, saveBytes(t, first, "team/old", 90))
		cluster.StopNode(1)
		cluster.StopNode(2)
		time.Sleep(30 * time.Second) // The remaining node leads no shard.

		guard := quota.NewGuard(first.Router, listTeamQuota)
		ctx, cancel := context.WithCancel(t.Context())
		var poller sync.WaitGroup
		defer poller.Wait()
		defer cancel()
		poller.Go(func() { guard.Run(ctx) })
		time.Sleep(10 * time.Second)
		_, isReserved := guard.TryReserve(quota.Charge{Path: "team/new", Size: 11})
		require.False(t, isReserved)

		require.NoError(t, cluster.StartNode(1))
		require.NoError(t, cluster.StartNode(2))
		cluster.WaitUntilReady()
		time.Sleep(15 * time.Second) // The shards elect leaders.
		_, err := guard.Reserve(t.Context(), quota.Charge{Path: "team/new", Size: 11})
		require.ErrorIs(t, err, core.ErrQuotaExceeded)
		_, err = guard.Reserve(t.Context(), quota.Charge{Path: "team/new", Size: 10})
		require.NoError(t, err)
	})
}

// The collector omits a quota that it does not know, as it does one that it cannot measure in time.
func TestDeleteFreesAQuotaThatTheCollectorOmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := nodetest.Start(t, 3).Nodes[0]
		require.NoError(t, saveBytes(t, first, "team/old", 90))
		guard, charge := quota.NewGuard(first.Router, listTeamQuota), quota.Charge{Path: "team/new", Size: 20}
		for range 3 {
			_, err := guard.Reserve(t.Context(), charge)
			require.ErrorIs(t, err, core.ErrQuotaExceeded)
		}
		require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/old"}))
		_, err := guard.Reserve(t.Context(), charge)
		require.NoError(t, err)
	})
}
