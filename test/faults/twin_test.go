package faults_test

// Twins are two processes with one node ID: the original, and a clone that runs a copy of its disk.

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

var twinFaults = []fault{
	{"clone a running node", (*harness).cloneRunningNode},
	{"clone an isolated node", (*harness).cloneIsolatedNode},
	{"clone a paused node and discard the clone", (*harness).cloneAndDiscard},
	{"second process on one directory", (*harness).startSecondProcess},
}

func startClone(cluster *testcluster.Cluster, disk testcluster.Disk) *testcluster.Node {
	clone := cluster.AddHost()
	clone.AttachDisk(disk)
	clone.Start()
	return clone
}

func (h *harness) cloneRunningNode() {
	original := h.chooseVictim()
	h.replaceWithClone(original, startClone(h.Cluster, original.CopyDisk()))
}

// cloneIsolatedNode lets clients use both twins while the original cannot learn of the clone.
func (h *harness) cloneIsolatedNode() {
	original := h.chooseVictim()
	clone := h.AddHost()
	clone.AttachDisk(original.CopyDisk())
	h.load.WaitForWrites(20)
	startPartition(h.Cluster, isolateNodes(original))
	clone.Start()
	h.saveReplicaOn(clone, 5000)
	h.holdFault()
	clearFaults(h.Cluster)
	h.replaceWithClone(original, clone)
}

// replaceWithClone requires that original exits, and that a supervisor cannot restart it. It then
// moves the disk of clone to the host of original.
func (h *harness) replaceWithClone(original, clone *testcluster.Node) {
	original.RequireFailure("twin on host " + clone.Host)
	original.Start()
	original.RequireFailure("superseded")
	h.saveReplicaOn(clone, 5000)
	h.waitForRepair()
	clone.Stop()
	original.AttachDisk(clone.DetachDisk())
	h.DiscardHost(clone)
	original.Start()
}

// cloneAndDiscard resumes a process that lacks the votes, log entries and blobs that its clone has
// acknowledged. It must exit, and count as an old disk at its next start.
func (h *harness) cloneAndDiscard() {
	original := h.chooseVictim()
	disk := original.CopyDisk()
	original.Pause()
	clone := startClone(h.Cluster, disk)
	clone.WaitUntilReady()
	h.saveReplicaOn(clone, 5000)
	h.load.WaitForWrites(50)
	h.DiscardHost(clone)
	original.Resume()
	original.RequireFailure("superseded")
	original.Start()
	h.waitForRepair()
}

func (h *harness) startSecondProcess() {
	victim, second := h.chooseVictim(), h.AddHost()
	require.NoError(h.t, os.Symlink(victim.DataDirectory, second.DataDirectory))
	second.Start()
	second.RequireFailure("another process")
	h.DiscardHost(second)
}

func TestSavesAcknowledgedByCloneSurviveIt(t *testing.T) {
	t.Parallel()
	for name, pausesFirst := range map[string]bool{"running original": false, "paused original": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3)
			original, lagging, current := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			disk := original.CopyDisk()
			if pausesFirst {
				original.Pause()
			}
			clone := startClone(cluster, disk)
			clone.WaitUntilReady()
			isPaused := original.TryPause()
			lagging.Pause()
			files := fileSet{}
			for index := range 11 {
				path := fmt.Sprint("file/", index)
				files[path] = testcluster.GenerateContent(path, 5000)
				testcluster.WaitUntil(t, func() error { return current.PutFile(t.Context(), path, files[path]) })
			}

			// Neither original nor lagging has the files, so they must not form a quorum.
			clone.Kill()
			current.Pause()
			lagging.Resume()
			if isPaused {
				original.Resume()
			}
			response, _ := lagging.GetFile(t.Context(), "file/10")
			require.Equal(t, http.StatusServiceUnavailable, response.Status)
			original.RequireFailure("superseded")

			current.Resume()
			if pausesFirst {
				original.Start() // it has met no running twin, so its directory is usable
			} else {
				clone.Start()
			}
			cluster.WaitUntilHealthy()
			files.verifyThrough(t, lagging)
			require.EqualValues(t, len(files), cluster.WaitForConvergence().LinkCount)
		})
	}
}
