package faults_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// bulkDiskFaults need nodes that have two --disk directories.
var bulkDiskFaults = []fault{
	{"failed --disk", (*harness).replaceFailedDisk},
	{"hung --disk", (*harness).hangDisk},
	{"unmounted --disk", (*harness).unmountBulkDisk},
	{"swapped and drained --disk", (*harness).swapAndDrainDisks},
	{"lost --data beside intact disks", (*harness).loseDataDirectory},
}

func TestBulkDisks(t *testing.T) {
	selected := selectFaults(t, bulkDiskFaults)
	t.Parallel()
	startConfiguredHarness(t, *firstSeed, testcluster.Config{NodeCount: 4, DiskCount: 2}).runFaults(selected...)
}

// chooseUsedDisk returns a disk that holds a replica or a fragment of content, and its node.
func (h *harness) chooseUsedDisk() (node *testcluster.Node, used schema.Disk, content []byte) {
	content = h.saveReplicaOn(h.chooseNode(), 2<<20+1)
	holders, _ := h.WaitForFinalBlobs(content)
	node = holders[h.random.IntN(len(holders))]
	testcluster.WaitUntil(h.t, func() error {
		var list schema.DiskList
		err := node.GetJSON(h.t.Context(), "/v1/disks", &list)
		blobs := node.ListLargeBlobs(content)
		if len(blobs) != 1 {
			return testcluster.Checkf(false, "the move has not finished: %v", blobs)
		}
		for _, used = range list.Disks {
			isInExtent := filepath.Dir(blobs[0].Path) == filepath.Join(used.Directory, "extents")
			if used.Host == node.Host && used.BlobCount > 0 && isInExtent {
				return nil
			}
		}
		return testcluster.Checkf(false, "the blob is on none of %+v: %v", list.Disks, err)
	})
	return node, used, content
}

func (h *harness) waitForDiskProblem(code string, affected schema.Disk) {
	h.WaitForStatus(func(status schema.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem schema.Problem) bool {
			return problem.Code == code && strings.Contains(problem.Message, affected.Directory)
		})
	})
}

// waitForNewDisk waits until another disk is online in the directory of previous.
func (h *harness) waitForNewDisk(previous schema.Disk) {
	isNew := func(d schema.Disk) bool {
		return d.Directory == previous.Directory && d.ID != previous.ID && d.State == "online"
	}
	h.WaitForStatus(func(status schema.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node schema.Node) bool {
			return slices.ContainsFunc(node.Disks, isNew)
		})
	})
}

// unmountDirectory leaves directory empty, and returns the new path of its contents.
func (h *harness) unmountDirectory(directory string) string {
	detached := filepath.Join(h.t.TempDir(), "disk")
	require.NoError(h.t, os.Rename(directory, detached))
	require.NoError(h.t, os.Mkdir(directory, 0o700))
	return detached
}

func (h *harness) replaceFailedDisk() {
	victim, failed, content := h.chooseUsedDisk()
	victim.SetFaults(faultinject.Settings{FailedDirectory: failed.Directory})
	h.waitForDiskProblem("disk_failed", failed)
	h.RetryCommand("disk", "remove", failed.ID)
	h.unmountDirectory(failed.Directory)
	h.WaitForFinalBlobs(content)
	victim.SetFaults(faultinject.Settings{})
	h.waitForNewDisk(failed)
}

// hangDisk lets the disk return after its blob was repaired, which must then be deleted.
func (h *harness) hangDisk() {
	victim, hung, content := h.chooseUsedDisk()
	// countLargeBlobs would count a blob twice that another holder is still moving to its disk.
	blobCount := len(slices.DeleteFunc(slices.Clone(h.Nodes), func(node *testcluster.Node) bool {
		return len(node.ListLargeBlobs(content)) == 0
	}))
	victim.SetFaults(faultinject.Settings{HungDirectory: hung.Directory})
	h.waitForDiskProblem("disk_failed", hung)
	h.load.WaitForWrites(20)
	testcluster.WaitUntil(h.t, func() error {
		return testcluster.Checkf(h.countLargeBlobs(content) > blobCount, "the blob on the hung disk is not replaced")
	})
	victim.SetFaults(faultinject.Settings{})
	if hung.FailureCount+1 >= disk.MaxFailureCount { // The node has given the disk up.
		victim.Stop()
		victim.Start()
	}
}

func (h *harness) countLargeBlobs(content []byte) (count int) {
	for _, node := range h.Nodes {
		count += len(node.ListLargeBlobs(content))
	}
	return count
}

func (h *harness) unmountBulkDisk() {
	victim, unmounted, _ := h.chooseUsedDisk()
	victim.Kill()
	detached := h.unmountDirectory(unmounted.Directory)
	victim.Start()
	h.waitForDiskProblem("disk_missing", unmounted)
	h.load.WaitForWrites(50)
	require.NoError(h.t, os.Remove(unmounted.Directory), "the mount point must still be empty")
	require.NoError(h.t, os.Rename(detached, unmounted.Directory))
}

func (h *harness) swapAndDrainDisks() {
	victim, drained, content := h.chooseUsedDisk()
	victim.Kill()
	first, second := victim.DiskDirectories[0], victim.DiskDirectories[1]
	for _, rename := range [][2]string{{first, first + ".swapped"}, {second, first}, {first + ".swapped", second}} {
		require.NoError(h.t, os.Rename(rename[0], rename[1]))
	}
	drained.Directory = map[string]string{first: second, second: first}[drained.Directory]
	victim.Start()
	h.WaitUntilHealthy()
	_, err := h.RunCommand("disk", "remove", drained.ID)
	require.ErrorContains(h.t, err, "is active")
	h.RetryCommand("disk", "drain", victim.Host+":"+drained.Directory)
	h.RetryCommand("disk", "remove", drained.ID)
	h.unmountDirectory(drained.Directory)
	require.Equal(h.t, 1, len(victim.FindReplicas(content))+len(victim.FindFragments(content)))
	h.waitForNewDisk(drained)
}

// loseDataDirectory first damages other blobs, so that the content survives only with a disk of victim.
func (h *harness) loseDataDirectory() {
	victim, _, content := h.chooseUsedDisk()
	holders, toleratedCount := h.WaitForFinalBlobs(content)
	others := slices.DeleteFunc(holders, func(holder *testcluster.Node) bool { return holder == victim })
	victim.Kill()
	require.NoError(h.t, os.RemoveAll(victim.DataDirectory))
	for _, holder := range others[:toleratedCount] {
		if fragments := holder.FindFragments(content); len(fragments) > 0 {
			overwriteFile(h.t, fragments[0].Path, []byte("corrupt"), fragments[0].Offset+1000)
		} else {
			holder.CorruptContent(content, 0)
		}
	}
	victim.Start()
	h.WaitForFinalBlobs(content)
	h.waitForRepair()
}
