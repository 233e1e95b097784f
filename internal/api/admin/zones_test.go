package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// assignZones gives the node at each index the zone that is named by that byte of zones.
func assignZones(zones string) nodetest.Option {
	return func(config *node.Config) {
		var index int
		_, _ = fmt.Sscanf(config.Host, "host-%d", &index)
		config.Zone = zones[index : index+1]
	}
}

func TestZoneToleranceCoversQuorums(t *testing.T) {
	for zones, expectedAction := range map[string]string{
		"aaaaaaaa": "",
		"abababab": "add hosts in a third zone",
		"aaaaaabc": "add hosts with free space in the smaller zones", // 3 of 5 voters are in zone a
	} {
		t.Run(zones, func(t *testing.T) {
			runWithSamples(t, func(t *testing.T, f *fixture) {
				f.waitForProblems()
				redundancy := f.fetchRedundancy()
				require.Equal(t, expectedAction != "", redundancy.SchemeSurvivesZoneLoss)
				require.Zero(t, redundancy.ToleratedZoneFailures)
				require.Equal(t, expectedAction == "", redundancy.ZoneAction == "")
				require.Contains(t, redundancy.ZoneAction, expectedAction)
			}, assignZones(zones))
		})
	}
}

func (f *fixture) waitForZoneTolerance() {
	f.t.Helper()
	f.WaitUntil(func() error {
		if redundancy := f.fetchRedundancy(); redundancy.ToleratedZoneFailures != 1 {
			return fmt.Errorf("the status has %+v", redundancy)
		}
		return nil
	})
}

func TestOutageOfAZoneIsOneProblem(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		f.waitForZoneTolerance()
		f.StopNode(2)
		time.Sleep(6 * time.Second)
		require.Contains(t, f.fetchProblems(), "node_unreachable")
		require.Zero(t, f.fetchRedundancy().ToleratedZoneFailures)

		f.StopNode(5)
		time.Sleep(3 * time.Second)
		status := fetchJSON[schema.Status](f, "GET /v1/status")
		require.Equal(t, "zone_unreachable", status.Problems[0].Code)
		require.Contains(t, status.Problems[0].Message, `zone "c" is down: none of its 2 nodes answers`)
		require.NotContains(t, f.fetchProblems(), "node_unreachable")
		f.requireSamples()

		f.waitForProblems("zone_unreachable") // The other zones have taken over.
		require.Zero(t, f.fetchRedundancy().ToleratedZoneFailures)
		require.NoError(t, f.Nodes[0].CheckReady(t.Context()))

		require.NoError(t, f.StartNode(2))
		require.NoError(t, f.StartNode(5))
		f.waitForZoneTolerance()
	}, assignZones("abcabcab"))
}
