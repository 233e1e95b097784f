package faults_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// isRepairIdle reports whether deadCount nodes are dead and hold no shard replica, and no repair is due.
func isRepairIdle(status schema.Status, deadCount int) bool {
	for _, node := range status.Nodes {
		if node.Liveness == "dead" && node.ReplicaCount == 0 {
			deadCount--
		}
	}
	return deadCount == 0 && status.RepairQueuedCount == 0
}

// waitUntilUnlisted waits until no content of contents has a blob on one of nodes.
func (h *harness) waitUntilUnlisted(contents [][]byte, nodes ...*testcluster.Node) {
	for _, content := range contents {
		testcluster.WaitUntil(h.t, func() error {
			var storage schema.Storage
			err := h.ListRunningNodes()[0].GetJSON(h.t.Context(), "/v1/storage/"+testcluster.HashContent(content).String(), &storage)
			isListed := func(node *testcluster.Node) bool { return slices.Contains(storage.Hosts, node.Host) }
			return testcluster.Checkf(err == nil && !slices.ContainsFunc(nodes, isListed), "the content has %+v (%v)", storage, err)
		})
	}
}

// saveFixedFiles returns count contents of size bytes, which the load leaves alone.
func (h *harness) saveFixedFiles(count, size int) (contents [][]byte) {
	for number := range count {
		path := fmt.Sprintf("fixed/%d/%d", size, number)
		contents = append(contents, testcluster.GenerateContent(path, size))
		testcluster.WaitUntil(h.t, func() error { return h.GetNode(number).PutFile(h.t.Context(), path, contents[number]) })
	}
	return contents
}

func (h *harness) verifyAndDeleteFixedFiles(contents [][]byte) {
	for number, content := range contents {
		path, node := fmt.Sprintf("fixed/%d/%d", len(content), number), h.chooseOtherNode()
		testcluster.WaitUntil(h.t, func() error { return node.VerifyFile(h.t.Context(), path, content) })
		testcluster.WaitUntil(h.t, func() error { return node.DeletePrefix(h.t.Context(), path) })
	}
}

func TestOnlyEndangeredContentIsRepairedDuringMaintenance(t *testing.T) {
	t.Parallel()
	h := startHarness(t, *firstSeed, 8)
	h.runFaults(fault{"maintenance and a further failure", func(h *harness) {
		contents := h.saveFixedFiles(1, 1000)
		holders := h.WaitForScheme(contents[0], "replicas(3)")
		announced, failed := holders[0], holders[1]
		h.RetryCommand("node", "maintenance", "--for", "1h", announced.Host)
		h.RetryCommand("node", "ok-to-stop", announced.Host)
		announced.Kill()
		h.WaitForStatus(func(status schema.Status) bool { return isRepairIdle(status, 1) && status.RepairDeferredCount > 0 })
		h.load.WaitForWrites(50)

		failed.Kill()
		h.waitUntilUnlisted(contents, announced, failed)
		failed.Start()
		h.RetryCommand("node", "maintenance", "--cancel", announced.Host)
		h.WaitForStatus(func(status schema.Status) bool { return isRepairIdle(status, 1) && status.RepairDeferredCount == 0 })
		h.verifyAndDeleteFixedFiles(contents)
		announced.Start()
	}})
}

func TestDrainOfAZoneMovesItsSmallReplicas(t *testing.T) {
	t.Parallel()
	h := startConfiguredHarness(t, *firstSeed, testcluster.Config{NodeCount: 8, ZoneCount: 4})
	h.runFaults(fault{"drain of a zone", func(h *harness) {
		contents, zone := h.saveFixedFiles(9, 1000), h.Nodes[1].Zone
		drained := slices.DeleteFunc(h.ListRunningNodes(), func(node *testcluster.Node) bool { return node.Zone != zone })
		require.Len(t, drained, 2)
		h.RetryCommand("node", "drain", "--zone", zone)
		h.waitUntilUnlisted(contents, drained...)
		h.RetryCommand("node", "ok-to-stop", "--zone", zone)
		h.StopTogether(drained)
		h.load.WaitForWrites(50)
		h.verifyAndDeleteFixedFiles(contents)
		h.StartNodes()
		h.RetryCommand("node", "drain", "--cancel", "--zone", zone)
	}})
}
