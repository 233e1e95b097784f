package admin_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func (f *fixture) listHostsInMaintenance() (hosts []string) {
	for _, node := range fetchJSON[schema.NodeList](f, "GET /v1/nodes").Nodes {
		if !node.MaintenanceUntil.IsZero() {
			hosts = append(hosts, node.Host)
		}
	}
	return hosts
}

func TestMaintenanceSelectsNodesAndRefusesBadRequests(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		for query, expected := range map[string]int{
			"duration=1h": http.StatusBadRequest, "zone=a": http.StatusBadRequest, "zone=a&duration=25h": http.StatusBadRequest,
			"zone=a&duration=-1h": http.StatusBadRequest, "zone=a&zones=b&duration=1h": http.StatusBadRequest,
			"zone=a&zone=x&duration=1h": http.StatusNotFound, "zone=&duration=1h": http.StatusNotFound,
			"host=x&duration=1h": http.StatusNotFound, "zone=a&node=0000000000000001&duration=1h": http.StatusNotFound,
		} {
			f.requireCode(expected, "PUT /v1/maintenance?"+query)
		}
		require.Empty(t, f.listHostsInMaintenance())

		announced := fetchJSON[schema.Maintenance](f, "PUT /v1/maintenance?zone=a&host=HOST-1&host=host-3&duration=1m")
		require.Len(t, announced.Nodes, 3)
		require.WithinDuration(t, time.Now().Add(time.Minute), announced.Until, time.Second)
		require.Equal(t, []string{"host-0", "host-1", "host-3"}, f.listHostsInMaintenance())
		f.waitForProblems()
		figures := fetchJSON[schema.Status](f, "GET /v1/status").Summary
		require.True(t, slices.ContainsFunc(figures, func(figure schema.Figure) bool { return figure.Name == "maintenance" }))

		f.requireCode(http.StatusOK, "DELETE /v1/maintenance?node="+f.Nodes[0].ID().String())
		require.Equal(t, []string{"host-1", "host-3"}, f.listHostsInMaintenance())
		time.Sleep(70 * time.Second)
		require.Empty(t, f.listHostsInMaintenance())
	}, assignZones("aabc"))
}

func TestZoneOfThreeIsNotCopiedDuringItsMaintenance(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, f *fixture) {
		f.saveSamples()
		f.waitForConvergence()
		f.waitForZoneTolerance()
		require.True(t, fetchJSON[schema.StopCheck](f, "GET /v1/nodes/ok-to-stop?zone=c").IsOK)
		require.False(t, fetchJSON[schema.StopCheck](f, "GET /v1/nodes/ok-to-stop?zone=b&zone=c").IsOK)
		f.requireCode(http.StatusOK, "PUT /v1/maintenance?zone=c&duration=200s")
		before := f.fetchStorage("large")
		for _, index := range []int{2, 5, 8} {
			f.StopNode(index)
		}
		time.Sleep(180 * time.Second) // beyond the timeout of a mass failure
		problems := f.fetchProblems()
		require.Contains(t, problems["maintenance"].Message, "host host-2 and 2 others")
		for _, code := range []string{"zone_unreachable", "node_unreachable", "node_dead"} {
			require.NotContains(t, problems, code)
		}
		require.Equal(t, before, f.fetchStorage("large"))
		f.requireSamples()

		time.Sleep(40 * time.Second)
		require.Contains(t, f.fetchProblems(), "zone_unreachable")
		require.NotEqual(t, before, f.fetchStorage("large"))
	}, assignZones("abcabcabc"), shortenTimeouts)
}
