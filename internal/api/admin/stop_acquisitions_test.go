package admin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestStopCheckCountsALinkThatTheIndexLacks(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		f.WaitForBalancedLeaders()
		holders := f.listNodeIDs()[:2]
		require.True(t, f.checkStop(holders...).IsOK)
		_, err := f.NewCommitDroppingVolume().Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: "new"}, Body: strings.NewReader("new"),
		})
		require.ErrorIs(t, err, core.ErrOutcomeUnknown)
		refused := f.checkStop(holders...)
		require.False(t, refused.IsOK)
		require.Len(t, refused.UnreadableContent, 1)
	})
}
