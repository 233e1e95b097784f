package admin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func (f *fixture) waitForSiteTolerance() {
	f.t.Helper()
	f.WaitUntil(func() error {
		if redundancy := f.fetchRedundancy(); redundancy.ToleratedSiteFailures != 1 || redundancy.ToleratedZoneFailures != 1 {
			return fmt.Errorf("the status has %+v", redundancy)
		}
		return nil
	})
}

func TestOutageOfASiteIsOneProblem(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		f.waitForSiteTolerance()
		require.Equal(t, 3, f.fetchRedundancy().SiteCount)
		f.StopNode(2)
		f.StopNode(5)
		time.Sleep(6 * time.Second)
		status := fetchJSON[schema.Status](f, "GET /v1/status")
		require.Equal(t, "site_unreachable", status.Problems[0].Code)
		require.Contains(t, status.Problems[0].Message, `site "c" is down: none of its 2 nodes answers`)
		require.Zero(t, status.ToleratedSiteFailures)
		f.requireSamples()

		f.waitForProblems("site_unreachable")
		require.NoError(t, f.StartNode(2))
		require.NoError(t, f.StartNode(5))
		f.waitForSiteTolerance()
	}, nodetest.AssignSites("abcabcab"), assignZones("11122122"))
}

func TestSiteToleranceNamesWhatIsMissing(t *testing.T) {
	for sites, expected := range map[string]struct {
		action   string
		problems []string
	}{
		"abababab": {"add hosts in a third site", nil},
		"abcabca-": {"with `--site`", []string{"site_missing"}},
	} {
		t.Run(sites, func(t *testing.T) {
			runWithSamples(t, func(t *testing.T, f *fixture) {
				f.waitForProblems(expected.problems...)
				redundancy := f.fetchRedundancy()
				require.Zero(t, redundancy.ToleratedSiteFailures)
				require.Contains(t, redundancy.SiteAction, expected.action)
			}, nodetest.AssignSites(sites))
		})
	}
}

func TestMaintenanceSelectsASiteOrOneOfItsZones(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.requireCode(http.StatusBadRequest, "PUT /v1/maintenance?zone=1&duration=1h")
		f.requireCode(http.StatusNotFound, "PUT /v1/maintenance?site=c&duration=1h")
		f.requireCode(http.StatusOK, "PUT /v1/maintenance?zone=b/1&zone=2&duration=1h")
		require.Equal(t, []string{"host-1", "host-2"}, f.listHostsInMaintenance())
		f.requireCode(http.StatusOK, "DELETE /v1/maintenance?site=a")
		require.Equal(t, []string{"host-2"}, f.listHostsInMaintenance())
	}, nodetest.AssignSites("aabb"), assignZones("1213"))
}

func TestHomeSitesAreSetListedAndRemoved(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		for _, query := range []string{"prefix=x/", "prefix=x/&site=d", "site=a", "prefix=x/&site=a&zone=b"} {
			f.requireCode(http.StatusBadRequest, "PUT /v1/homes?"+query)
		}
		f.requireCode(http.StatusNoContent, "PUT /v1/quotas?prefix=x/&quota_bytes=10")
		f.requireCode(http.StatusNoContent, "PUT /v1/homes?prefix=x/&site=b")
		require.Equal(t, []schema.HomeSite{{Prefix: "x/", Site: "b"}}, fetchJSON[schema.HomeSiteList](f, "GET /v1/homes").Homes)
		f.requireCode(http.StatusNoContent, "DELETE /v1/homes?prefix=x/")
		f.requireCode(http.StatusNotFound, "DELETE /v1/homes?prefix=x/")
		require.Empty(t, fetchJSON[schema.HomeSiteList](f, "GET /v1/homes").Homes)
		require.Len(t, fetchJSON[schema.QuotaList](f, "GET /v1/quotas").Quotas, 1)
	}, nodetest.AssignSites("abc"))
}
