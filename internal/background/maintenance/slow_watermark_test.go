package maintenance_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestBlobAboveAStalledWatermarkDelaysNoOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		member := cluster.Nodes[0]
		older := blob.Info{Epoch: member.Endpoint.Epochs().Now()}
		time.Sleep(time.Minute)
		selected, err := member.Maintenance.SelectBelowWatermark(t.Context(), []blob.Info{older})
		require.NoError(t, err)
		require.Equal(t, []blob.Info{older}, selected)

		cluster.StopNode(1)
		cluster.StopNode(2)
		newer := blob.Info{Epoch: member.Endpoint.Epochs().Now() + 1}
		time.Sleep(time.Minute)
		selected, err = member.Maintenance.SelectBelowWatermark(t.Context(), []blob.Info{newer, older})
		require.ErrorContains(t, err, "raise the watermark")
		require.Equal(t, []blob.Info{older}, selected)
	})
}
