package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

// restartBesideAbsentHosts kills all nodes, and requires that every shard serves without those of absent, although
// one of the others has an old disk.
func (h *harness) restartBesideAbsentHosts(absent ...*testcluster.Node) {
	restored := h.chooseOtherNode(absent...)
	oldDisk := restored.CopyDisk()
	h.load.WaitForWrites(100)
	h.KillNodes()
	restored.AttachDisk(oldDisk)
	h.StartNodesExcept(absent...)
	h.WaitForStatus(func(status schema.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(s schema.Shard) bool { return s.Leader == "" })
	})
	for _, node := range h.ListRunningNodes() {
		node.WaitUntilReady()
		testcluster.WaitUntil(h.t, func() error {
			_, err := node.ListPaths(h.t.Context(), workload.Prefix)
			return err
		})
	}
	h.load.WaitForWrites(100)
	h.StartNodes()
	h.waitForRepair()
}

func TestRestartBesideAbsentHosts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		config      testcluster.Config
		absentCount int
	}{
		"one of four":        {testcluster.Config{NodeCount: 4}, 1},
		"two of eight":       {testcluster.Config{NodeCount: 8}, 2},
		"one of three zones": {testcluster.Config{NodeCount: 9, ZoneCount: 3}, 3},
		"one of three sites": {
			testcluster.Config{NodeCount: 9, SiteCount: siteCount, ZoneCount: 2, SiteRoundTrip: 20 * time.Millisecond}, 3,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startConfiguredHarness(t, *firstSeed, test.config)
			candidates := h.findNodes(h.WaitUntilHealthy().Shards[0].Voters)
			switch {
			case test.config.SiteCount > 0:
				h.waitForSiteTolerance()
				candidates = h.listSiteNodes(h.Nodes[0].Site)
			case test.config.ZoneCount > 0:
				isElsewhere := func(node *testcluster.Node) bool { return node.Zone != h.Nodes[0].Zone }
				candidates = slices.DeleteFunc(h.ListRunningNodes(), isElsewhere)
			}
			h.runFaults(fault{fmt.Sprint("restart without ", name), func(h *harness) {
				h.restartBesideAbsentHosts(candidates[:test.absentCount]...)
			}})
		})
	}
}
