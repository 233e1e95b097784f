package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

const reserveBytes = 16 << 20

var diskLossFaults = []fault{
	{"old disk", func(h *harness) { h.restoreOldDisk(false) }},
	{"empty disk", func(h *harness) { h.eraseDisk(false) }},
	{"kill all with one old disk", func(h *harness) { h.restoreOldDisk(true) }},
	{"kill all with one empty disk", func(h *harness) { h.eraseDisk(true) }},
}

var diskFaults = slices.Concat(diskLossFaults, []fault{
	{"bit rot", (*harness).corruptReplica},
	{"disk full up to the reserve", (*harness).fillDisk},
	{"disk full to the last byte", func(h *harness) {
		h.breakDisk(faultinject.Settings{DiskCapacity: 1, IsCopyOnWrite: true}, syscall.ENOSPC)
	}},
	{"failed fsync", func(h *harness) { h.breakDisk(faultinject.Settings{FailsSyncs: true}, syscall.EIO) }},
	{"stalled fsync", (*harness).stallDisk},
	{"disk full except for overwrites", (*harness).refuseFileGrowth},
})

// waitForRepair follows each loss of data, because the fault model allows only one at a time.
func (h *harness) waitForRepair() {
	h.WaitUntilHealthy()
	h.load.WaitForWrites(50)
	h.load.RunSuspended(func() { h.WaitForConvergence() })
}

func (h *harness) killForDiskLoss(victim *testcluster.Node, killsAll bool) {
	if killsAll {
		h.KillNodes()
	}
	victim.Kill()
}

func (h *harness) restoreOldDisk(killsAll bool) {
	victim := h.chooseVictim()
	oldDisk := victim.CopyDisk()
	h.load.WaitForWrites(100)
	// oldDisk lacks at least this blob.
	content := h.saveReplicaOn(victim, 5000)
	h.killForDiskLoss(victim, killsAll)
	victim.AttachDisk(oldDisk)
	require.Empty(h.t, victim.FindReplicas(content))
	h.StartNodes()
	h.WaitForFinalBlobs(content) // precedes fsck, which would queue the repair if the audit did not
	h.waitForRepair()
}

func (h *harness) eraseDisk(killsAll bool) {
	victim := h.chooseVictim()
	previousID := victim.GetReport().Node
	// With 3 voters, a restarted one needs the reports of all others.
	needsOperator := killsAll && !hasVoterCount(4)(h.WaitUntilHealthy())
	h.killForDiskLoss(victim, killsAll)
	victim.EraseDisk()
	h.StartNodes()
	require.NotEqual(h.t, previousID, victim.GetReport().Node)
	if needsOperator {
		h.FollowStatus(previousID)
	}
	h.waitForRepair()
}

// saveReplicaOn saves new content that has a replica on node.
func (h *harness) saveReplicaOn(node *testcluster.Node, size int) []byte {
	content := workload.Content{Seed: h.random.Uint64(), Size: size}
	testcluster.WaitUntil(h.t, func() error {
		content.Seed++
		operation := workload.NewPut(fmt.Sprint(workload.Prefix, "placed/", content.Seed), content)
		if content.Seed%2 == 0 { // An offer reaches only voters of index shards, and node may be none.
			operation.Variant = workload.VariantExpectContinue
		}
		outcome := h.load.ExecuteOperation(workload.NewHTTPDriver(node.Endpoint), operation)
		return testcluster.Checkf(outcome == history.Succeeded && len(node.FindReplicas(content.Generate())) > 0,
			"%s has no replica after a save that is %s", node.Host, outcome)
	})
	return content.Generate()
}

// corruptReplica damages a blob that no client reads, so the scrubber has to find it.
func (h *harness) corruptReplica() {
	victim, size := h.chooseNode(), []int{5000, 2<<20 + 1}[h.random.IntN(2)]
	content, offset := h.saveReplicaOn(victim, size), h.random.Int64N(int64(size))
	holders, _ := h.WaitForFinalBlobs(content)
	if !slices.Contains(holders, victim) {
		victim = holders[0]
	}
	if fragments := victim.FindFragments(content); len(fragments) > 0 {
		overwriteFragment(h.t, fragments[0], []byte("corrupt"), offset/int64(fragments[0].DataCount))
	} else {
		victim.CorruptContent(content, offset)
	}
	h.WaitForFinalBlobs(content)
	h.waitForRepair()
}

// overwriteFragment writes data at offset, and waits until the fragment is removed.
func overwriteFragment(t *testing.T, fragment testcluster.Fragment, data []byte, offset int64) {
	overwriteFile(t, fragment.Path, data, fragment.Offset+offset)
	testcluster.WaitUntil(t, func() error {
		return testcluster.Checkf(!fragment.Exists(), "the corrupt fragment %s remains", fragment.Path)
	})
}

func overwriteFile(t *testing.T, path string, data []byte, offset int64) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// limitDisk leaves node freeBytes for new blobs.
func limitDisk(node *testcluster.Node, freeBytes int64) {
	node.SetFaults(faultinject.Settings{
		DiskCapacity: faultinject.SumFileSizes(node.DataDirectory) + reserveBytes + freeBytes,
	})
}

// fillBlobDirectory makes every write of a blob fail with ENOSPC.
func fillBlobDirectory(node *testcluster.Node) {
	node.SetFaults(faultinject.Settings{FullDirectory: filepath.Join(node.DataDirectory, "blobs")})
}

func (h *harness) fillDisk() {
	victim := h.chooseVictim()
	testcluster.WaitUntil(h.t, func() error {
		limitDisk(victim, -reserveBytes/4)
		return testcluster.Checkf(victim.GetReport().Usage.FreeBytes == 0, "%s has free space", victim.Host)
	})
	h.holdFault()
	h.load.WaitForWrites(50)
	victim.SetFaults(faultinject.Settings{})
}

// breakDisk expects the node to exit with expectedError, because it can no longer write its log.
func (h *harness) breakDisk(settings faultinject.Settings, expectedError error) {
	victim := h.chooseVictim()
	victim.SetFaults(settings)
	victim.RequireFailure(expectedError.Error())
	victim.SetFaults(faultinject.Settings{})
	victim.Start()
}

// refuseFileGrowth leaves the node running for as long as its recycled log lasts. Saves must continue in either case.
func (h *harness) refuseFileGrowth() {
	victim := h.chooseVictim()
	victim.SetFaults(faultinject.Settings{DiskCapacity: 1})
	h.holdFault()
	h.load.WaitForWrites(50)
	if victim.TryPause() {
		victim.Kill()
	} else {
		victim.RequireFailure(syscall.ENOSPC.Error())
	}
	victim.SetFaults(faultinject.Settings{})
	victim.Start()
}

func (h *harness) stallDisk() {
	victim := h.chooseVictim()
	stalledCount := victim.GetReport().StalledSyncCount
	victim.SetFaults(faultinject.Settings{StallsSyncs: true})
	victim.WaitForReport(func(report faultinject.Report) bool { return report.StalledSyncCount > stalledCount })
	h.holdFault()
	h.load.WaitForWrites(20)
	victim.SetFaults(faultinject.Settings{})
}
