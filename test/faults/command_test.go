package faults_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var commandFaults = []fault{
	{"remove a host before Commit", func(h *harness) { h.removeDuringSave(faultinject.StepCommit) }},
	{"remove a host before Commit and Link", func(h *harness) { h.removeDuringSave(faultinject.StepCommitAndLink) }},
	{"declare a killed node lost", func(h *harness) { h.declareLostByMistake("kill") }},
	{"declare a paused node lost", func(h *harness) { h.declareLostByMistake("pause") }},
	{"refused commands and a canceled drain", (*harness).runRefusedCommands},
}

func (h *harness) removeDuringSave(step faultinject.Step) {
	// A save misses the breakpoint if the drain has made its coordinator the index leader, and may time out there.
	testcluster.WaitUntil(h.t, func() error {
		return testcluster.Checkf(h.tryRemovalDuringSave(step), "no save outlasted a removal at the step %q", step)
	})
	h.waitForRepair()
}

// tryRemovalDuringSave drains a host of an upload other than its coordinator, lets the upload seal there, and runs
// `node remove` before step names that blob. It reports whether the save was suspended throughout a
// successful removal, and was then acknowledged.
func (h *harness) tryRemovalDuringSave(step faultinject.Step) bool {
	path := fmt.Sprint("removal/", h.random.Uint64())
	size, holderCount := int64(6<<20), 2
	if len(h.Nodes) >= codedHostCount { // Coding starts after 8 MiB, and only the first fragment has the body's start.
		size, holderCount = 24<<20, 1
		step = faultinject.StepCommitAndLink // A coded save sends no Link before its Commit has been answered.
	}
	content := testcluster.GenerateContent(path, int(size))
	fingerprint := testcluster.HashContent(content)
	indexLeader := findLeader(h.t, h.Cluster, shard.Index, string(fingerprint[:]))
	coordinator := h.chooseOtherNode(indexLeader, findLeader(h.t, h.Cluster, shard.Namespace, path))
	var headers []string
	if holderCount == 1 { // The body would wait in a spool without a lookup that has missed.
		headers = []string{"Expect", "100-continue", testcluster.ChecksumHeader, fingerprint.String()}
	}
	save := startUpload(h.t, coordinator, path, content, headers...)
	require.NoError(h.t, save.sendBytes(size-1<<20))
	holders := slices.DeleteFunc(h.WaitForHolders(content[:4<<10], holderCount),
		func(node *testcluster.Node) bool { return node == coordinator })
	if len(holders) == 0 {
		save.closeConnection()
		return false
	}
	victim := holders[0]
	id := victim.GetReport().Node.String()

	h.RetryCommand("node", "drain", id)
	h.WaitForStatus(func(status schema.Status) bool {
		require.NoError(h.t, save.sendBytes(1<<10)) // a stalled body would time out
		return slices.ContainsFunc(status.Nodes, func(node schema.Node) bool {
			return node.ID == id && node.ReplicaCount == 0 && node.BlobCount == 0
		})
	})
	breakpoint := faultinject.Breakpoint{Step: step, Fingerprint: fingerprint}
	result, isSuspended := runToBreakpoint(coordinator, breakpoint, save.finishBody)
	_, removalErr := h.RunCommand("node", "remove", id)
	for start := time.Now(); removalErr != nil && time.Since(start) < fenceDelay; {
		time.Sleep(200 * time.Millisecond)
		_, removalErr = h.RunCommand("node", "remove", id)
	}
	isSuspended = isSuspended && len(result) == 0
	coordinator.SetFaults(faultinject.Settings{})
	saveErr := <-result
	h.t.Logf("suspended: %t, error of the removal: %v, error of the save: %v", isSuspended, removalErr, saveErr)
	hasOutlastedRemoval := isSuspended && removalErr == nil && saveErr == nil
	if hasOutlastedRemoval {
		require.True(h.t, testcluster.IsDurableOn(h.ListRunningNodes(victim), content),
			"the acknowledged file is durable")
	}

	if removalErr != nil {
		h.RetryCommand("node", "remove", id)
	}
	victim.WaitForExit()
	if saveErr == nil {
		testcluster.WaitUntil(h.t, func() error { return coordinator.VerifyFile(h.t.Context(), path, content) })
	}
	testcluster.WaitUntil(h.t, func() error { return coordinator.DeletePrefix(h.t.Context(), path) })
	h.rejoinRemovedNode(victim)
	return hasOutlastedRemoval
}

// rejoinRemovedNode requires that node refuses its disk, and then follows the advice in that error.
func (h *harness) rejoinRemovedNode(node *testcluster.Node) {
	node.Start()
	node.RequireFailure("empty")
	node.EraseDisk()
	node.Start()
}

// declareLostByMistake brings a node back after the operator has declared its disk lost.
func (h *harness) declareLostByMistake(failure string) {
	victim := h.chooseVictim()
	id := victim.GetReport().Node
	restore := hostFailures[failure](h.Cluster, victim)
	h.RetryCommand("recover", "declare-lost", id.String())
	h.load.WaitForWrites(20)
	restore()
	victim.RequireFailure("lost")
	h.rejoinRemovedNode(victim)
	h.FollowStatus(id)
	h.waitForRepair()
}

func (h *harness) runRefusedCommands() {
	victim := h.chooseVictim()
	id := victim.GetReport().Node.String()
	for expected, arguments := range map[string][]string{
		"is active":  {"node", "remove", id},
		"is running": {"recover", "declare-lost", id},
		"already":    {"init", "--peer", victim.PeerAddress},
	} {
		_, err := h.RunCommand(arguments...)
		require.ErrorContains(h.t, err, expected)
	}
	h.RetryCommand("node", "drain", id)
	h.holdFault()
	h.RetryCommand("node", "drain", "--cancel", id)
}
