package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func listUpgradeStates(upgrade schema.Upgrade) (states []string) {
	for _, node := range upgrade.Nodes {
		states = append(states, node.State)
	}
	return states
}

func TestUpgradeRoutesSayWhatIsLeftToDo(t *testing.T) {
	const getUpgrade, finalize = "GET " + schema.UpgradeRoute, "POST " + schema.FinalizationRoute
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		rootBearer := f.bearer
		f.bearer = new(f.CreateToken(auth.AllGrants &^ auth.Admin)).FormatBearer()
		f.requireCode(http.StatusForbidden, getUpgrade)
		f.requireCode(http.StatusForbidden, finalize)
		f.bearer = rootBearer
		require.Contains(t, f.requireCode(http.StatusOK, "GET /v1/status"), "the upgrade is not finalized")

		f.StopNode(3)
		require.NoError(t, f.Nodes[1].Endpoint.Versions().Prepare(core.MaxVersion))
		upgrade := fetchJSON[schema.Upgrade](f, getUpgrade)
		require.Equal(t, []string{"upgraded", "prepared", "upgraded", "unreachable"}, listUpgradeStates(upgrade))
		require.False(t, upgrade.CanFinalize || upgrade.CanRollBack)
		require.Len(t, upgrade.Steps, 2)
		require.Contains(t, f.requireCode(http.StatusPreconditionFailed, finalize), upgrade.Steps[0])

		require.NoError(t, f.StartNode(3))
		f.WaitUntilReady()
		require.True(t, fetchJSON[schema.Upgrade](f, getUpgrade).CanFinalize)
		upgrade = fetchJSON[schema.Upgrade](f, finalize)
		require.Equal(t, []string{"finalized", "finalized", "finalized", "finalized"}, listUpgradeStates(upgrade))
		require.Empty(t, upgrade.Steps)
		require.NotContains(t, f.requireCode(http.StatusOK, "GET /v1/status"), "the upgrade is not finalized")
	}, nodetest.WithVersion(core.Version4))
}
