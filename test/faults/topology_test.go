package faults_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var topologyFaults = []fault{
	{"drain, remove and join", (*harness).replaceNode},
	{"split and merge", (*harness).splitAndMerge},
	deadVoterFault,
}

var deadVoterFault = fault{"dead voter under a pausing control leader", (*harness).pauseControlLeaders}

func (h *harness) replaceNode() {
	victim := h.chooseVictim()
	id := victim.GetReport().Node.String()
	h.RetryCommand("node", "drain", id)
	if h.random.IntN(2) == 0 {
		h.restartNode(h.chooseNode())
	}
	h.RetryCommand("node", "remove", id)
	victim.WaitForExit()
	victim.EraseDisk()
	victim.Start()
	h.waitForRepair()
}

func (h *harness) restartNode(node *testcluster.Node) {
	node.Kill()
	node.Start()
}

// pauseControlLeaders requires that a host is found dead although no control leader runs for a whole
// dead timeout. The leaders get four times that in total. With fewer than 5 voters, no other
// leader is elected during a pause.
func (h *harness) pauseControlLeaders() {
	const pauseDuration, maxPauseCount = 4 * time.Second, 8
	victim := h.listVoters(shard.Control, "")[0]
	victim.Kill()
	for pauseCount := 0; ; pauseCount++ {
		require.Less(h.t, pauseCount, maxPauseCount, "%s is not recorded as dead", victim.Name)
		time.Sleep(testcluster.DeadTimeout / 2)
		leader := findLeader(h.t, h.Cluster, shard.Control, "")
		var status schema.Status
		if leader.GetJSON(h.t.Context(), "/v1/status", &status) == nil && hasProblem("node_dead")(status) {
			break
		}
		leader.Pause()
		time.Sleep(pauseDuration)
		leader.Resume()
	}
	victim.Start()
}

// splitAndMerge fills and empties one prefix, with a crash during each phase.
func (h *harness) splitAndMerge() {
	prefix := fmt.Sprintf("%sbulk/%x/", workload.Prefix, h.random.Uint64())
	countShards := func(status schema.Status) int {
		return len(slices.DeleteFunc(status.Shards, func(s schema.Shard) bool {
			return s.Kind != "namespace" || s.Start < prefix || s.Start > prefix+"~"
		}))
	}
	executeAll := func(newOperation func(path string, index int) workload.Operation) {
		done := runInBackground(func() error {
			return testcluster.RunParallel(3*splitRows, 16, func(index int) error {
				outcome := h.load.ExecuteOperation(h.load.Client, newOperation(fmt.Sprint(prefix, index), index))
				return testcluster.Checkf(outcome == history.Succeeded, "operation %d under %s is %s",
					index, prefix, outcome)
			})
		})
		h.load.WaitForWrites(int64(h.random.IntN(3 * splitRows)))
		h.restartNode(h.chooseNode())
		require.NoError(h.t, <-done)
		h.WaitUntilHealthy()
	}
	executeAll(func(path string, index int) workload.Operation {
		return workload.NewPut(path, workload.Content{Seed: uint64(index % 200), Size: 100})
	})
	shardCount := 0
	h.WaitForStatus(func(status schema.Status) bool {
		shardCount = countShards(status)
		return shardCount >= 2
	})
	executeAll(func(path string, _ int) workload.Operation { return workload.NewDelete(path) })
	h.WaitForStatus(func(status schema.Status) bool { return countShards(status) < shardCount })
}
