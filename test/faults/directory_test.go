package faults_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

var directoryFaults = []fault{
	{"unmounted disk", func(h *harness) { h.startWithoutDisk(false) }},
	{"kill all with one unmounted disk", func(h *harness) { h.startWithoutDisk(true) }},
	{"init on an unmounted disk", (*harness).createSecondCluster},
	{"removed metadata", (*harness).removeMetadata},
	{"truncated log", (*harness).truncateLog},
}

// startWithoutDisk runs a node on an empty mount point, and then mounts its disk over that.
func (h *harness) startWithoutDisk(killsAll bool) {
	victim := h.chooseVictim()
	id := victim.GetReport().Node
	h.killForDiskLoss(victim, killsAll)
	disk := victim.DetachDisk()
	h.StartNodes()
	require.NotEqual(h.t, id, victim.GetReport().Node)
	if !killsAll {
		h.saveReplicaOn(victim, 5000)
	}
	h.holdFault()
	victim.Kill()
	victim.AttachDisk(disk)
	victim.Start()
	require.Equal(h.t, id, victim.GetReport().Node)
	h.waitForRepair()
}

// createSecondCluster puts another cluster with the same secret at the address of a member.
func (h *harness) createSecondCluster() {
	victim := h.chooseVictim()
	h.KillNodes()
	disk := victim.DetachDisk()
	victim.Start()
	victim.CreateCluster()
	h.StartNodes()
	h.holdFault()
	victim.Kill()
	victim.AttachDisk(disk)
	victim.Start()
}

func (h *harness) removeMetadata() {
	victim := h.chooseVictim()
	h.damageMetadata(victim, func() error { return os.RemoveAll(filepath.Join(victim.DataDirectory, "metadata")) })
}

// truncateLog rolls the metadata store back, but not the blob files.
func (h *harness) truncateLog() {
	victim := h.chooseVictim()
	path := h.findNewestLog(victim)
	data, _ := os.ReadFile(path) // empty if the node has replaced the log meanwhile
	length := h.random.IntN(len(bytes.TrimRight(data, "\x00")) + 1)
	h.damageMetadata(victim, func() error {
		if newest := h.findNewestLog(victim); newest != path {
			return os.Truncate(newest, 0)
		}
		return os.Truncate(path, int64(length))
	})
}

func (h *harness) findNewestLog(node *testcluster.Node) string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "metadata", "*.log"))
	require.NoError(h.t, err)
	return slices.Max(paths)
}

// damageMetadata calls damage while victim is down, and requires that the blobs which its catalog
// has lost do not stay on its disk as a surplus copy.
func (h *harness) damageMetadata(victim *testcluster.Node, damage func() error) {
	content := h.saveReplicaOn(victim, placedSize)
	victim.Kill()
	require.NoError(h.t, damage())
	victim.Start()
	h.waitForRepair()
	h.WaitForFinalBlobs(content)
}
