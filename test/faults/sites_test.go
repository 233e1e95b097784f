package faults_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

const siteCount = 3

func (h *harness) listSiteNodes(site string) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(h.Nodes), func(node *testcluster.Node) bool { return node.Site != site })
}

func (h *harness) waitForSiteTolerance() {
	h.WaitForStatus(func(status schema.Status) bool { return status.ToleratedSiteFailures == 1 })
}

// saveSamples saves replicated and coded content through each of nodes, and adds it to samples.
func (h *harness) saveSamples(samples map[string][]byte, nodes []*testcluster.Node) {
	for _, node := range nodes {
		for _, size := range []int{16 << 10, 5 << 20} {
			path := fmt.Sprint("samples/", len(samples))
			content := testcluster.GenerateContent(path, size)
			testcluster.WaitUntil(h.t, func() error { return node.PutFile(h.t.Context(), path, content) })
			samples[path] = content
		}
	}
}

func (h *harness) requireSamples(samples map[string][]byte, nodes []*testcluster.Node) {
	for path, expected := range samples {
		testcluster.WaitUntil(h.t, func() error {
			response, err := nodes[h.random.IntN(len(nodes))].GetFile(h.t.Context(), path)
			if err == nil {
				require.Equal(h.t, testcluster.HashContent(expected), testcluster.HashContent(response.Body), path)
			}
			return err
		})
	}
}

// cutOffSite requires that the other sites serve all files without their home site, also those that the site has just acknowledged, before and
// after one of their hosts restarts.
func (h *harness) cutOffSite() {
	h.waitForSiteTolerance()
	isolated, samples := h.listSiteNodes(h.chooseNode().Site), map[string][]byte{}
	_, err := h.RunCommand("home", "set", "--all-paths", "", isolated[0].Site)
	require.NoError(h.t, err)
	testcluster.WaitUntil(h.t, func() error {
		leader := findLeader(h.t, h.Cluster, shard.Namespace, busiestPath)
		return testcluster.Checkf(slices.Contains(isolated, leader), "%s leads in %s", leader.Name, leader.Site)
	})
	connected := h.ListRunningNodes(isolated...)
	h.saveSamples(samples, isolated[:2])
	startPartition(h.Cluster, isolateNodes(isolated...))
	h.requireSamples(samples, connected)
	h.saveSamples(samples, connected[:2])
	h.load.WaitForWrites(30)

	restarted := h.chooseOtherNode(isolated...)
	restarted.Kill()
	restarted.Start()
	restarted.WaitUntilReady()
	h.saveSamples(samples, []*testcluster.Node{restarted})
	h.requireSamples(samples, connected)
	h.load.WaitForWrites(30)
	require.Positive(h.t, restarted.GetReport().BlockedFrameCount)

	clearFaults(h.Cluster)
	h.requireSamples(samples, isolated)
	for path := range samples {
		testcluster.WaitUntil(h.t, func() error { return connected[0].DeleteFile(h.t.Context(), path) })
	}
	h.waitForRepair()
}

func TestTwoSitesServeWhileTheThirdIsCutOff(t *testing.T) {
	t.Parallel()
	h := startConfiguredHarness(t, *firstSeed, testcluster.Config{
		NodeCount: 9, SiteCount: siteCount, ZoneCount: 2, SiteRoundTrip: 20 * time.Millisecond,
	})
	h.runFaults(fault{"cut off a site", (*harness).cutOffSite})
}

func TestSitesAreAddedToARunningCluster(t *testing.T) {
	t.Parallel()
	h := startHarness(t, *firstSeed, 9)
	h.runFaults(fault{"add sites", func(h *harness) {
		content := h.saveReplicaOn(h.chooseVictim(), placedSize)
		holders, toleratedCount := h.WaitForFinalBlobs(content)
		crowded := holders[:toleratedCount+1]
		for index, node := range slices.Concat(crowded, h.ListRunningNodes(crowded...)) {
			node.Site = fmt.Sprint("site-", index/(len(h.Nodes)/siteCount))
			h.restartNode(node)
			node.WaitUntilReady()
		}
		h.waitForSpread(content, math.MaxInt, func(node *testcluster.Node) string { return node.Site })
		h.waitForSiteTolerance()
	}})
}
