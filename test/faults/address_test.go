package faults_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var addressFaults = []fault{
	{"swap two addresses", (*harness).swapTwoAddresses},
	{"rotate all addresses", (*harness).rotateAddresses},
	{"swap addresses with an old disk", (*harness).swapAddressesWithOldDisk},
	{"reuse addresses with an old disk", (*harness).reuseAddressesWithOldDisk},
}

// staleQuorumDuration is long enough for nodes to elect a leader and answer.
const staleQuorumDuration = 8 * time.Second

// runStaleQuorum starts all nodes but those of current. It returns staleQuorumDuration after their start, and
// not before a replica has completed a round of its recovery handshake without enough reports.
func runStaleQuorum(t *testing.T, cluster *testcluster.Cluster, current ...*testcluster.Node) {
	cluster.StartNodesExcept(current...)
	time.Sleep(staleQuorumDuration)
	isWaiting := func(status multiraft.Status) bool { return len(status.AwaitedNodes) > 0 }
	hasWaitingReplica := func(node *testcluster.Node) bool {
		return slices.ContainsFunc(node.GetReport().Shards, isWaiting)
	}
	testcluster.WaitUntil(t, func() error {
		isAnyWaiting := slices.ContainsFunc(cluster.ListRunningNodes(), hasWaitingReplica)
		return testcluster.Checkf(isAnyWaiting, "no replica waits for a report")
	})
}

func swapAddresses(a, b *testcluster.Node) {
	a.PeerAddress, b.PeerAddress = b.PeerAddress, a.PeerAddress
}

func (h *harness) swapTwoAddresses() {
	victim := h.chooseVictim()
	other := h.chooseOtherNode(victim)
	victim.Kill()
	other.Kill()
	swapAddresses(victim, other)
	h.StartNodes()
}

func (h *harness) rotateAddresses() {
	h.KillNodes()
	for _, node := range h.Nodes[1:] {
		swapAddresses(h.Nodes[0], node)
	}
	h.StartNodes()
}

// createStaleQuorum leaves all nodes down, and a majority of one shard's voters, or half of an even count, without its
// latest writes: the lagging ones missed them, and one has an old disk. Only the current ones have them.
func (h *harness) createStaleQuorum() (lagging, current []*testcluster.Node) {
	voters := h.listVoters(shard.Namespace, busiestPath)
	restored, minoritySize := voters[0], (len(voters)-1)/2
	lagging, current = voters[1:1+minoritySize], voters[1+minoritySize:]
	oldDisk := restored.CopyDisk()
	for _, node := range lagging {
		node.Kill()
	}
	h.load.WaitForWrites(50)
	h.KillNodes()
	restored.AttachDisk(oldDisk)
	return lagging, current
}

// startStaleQuorumFirst starts all nodes, and those of current last.
func (h *harness) startStaleQuorumFirst(current []*testcluster.Node) {
	runStaleQuorum(h.t, h.Cluster, current...)
	h.StartNodes()
	h.waitForRepair()
}

func (h *harness) swapAddressesWithOldDisk() {
	lagging, current := h.createStaleQuorum()
	for index, node := range lagging {
		swapAddresses(node, current[index])
	}
	h.startStaleQuorumFirst(current)
}

func (h *harness) reuseAddressesWithOldDisk() {
	_, current := h.createStaleQuorum()
	var added []*testcluster.Node
	for index, node := range current {
		added = append(added, h.AddHost())
		swapAddresses(node, added[index])
	}
	h.startStaleQuorumFirst(current)
	for _, node := range added {
		id := node.GetReport().Node.String()
		h.RetryCommand("node", "drain", id)
		h.RetryCommand("node", "remove", id)
		node.WaitForExit()
		h.DiscardHost(node)
	}
	h.waitForRepair()
}

func TestAnotherNodeAtAnAddressIsNoEvidenceOfLoss(t *testing.T) {
	t.Parallel()
	for name, chooseSuccessor := range map[string]func(*testcluster.Cluster) *testcluster.Node{
		"lagging member": func(cluster *testcluster.Cluster) *testcluster.Node { return cluster.Nodes[2] },
		"empty host":     (*testcluster.Cluster).AddHost,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3)
			restored, current, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			currentID := current.GetReport().Node
			saveFiles(t, cluster, "deleted")
			restored.Stop()
			oldDisk := restored.CopyDisk()
			restored.Start()
			cluster.WaitUntilHealthy()

			lagging.Kill()
			saved := saveFiles(t, cluster, "saved")
			require.NoError(t, current.DeletePrefix(t.Context(), "deleted/"))
			cluster.KillNodes()
			restored.AttachDisk(oldDisk)
			swapAddresses(current, chooseSuccessor(cluster))
			runStaleQuorum(t, cluster, current)
			require.NoError(t, testcluster.RunParallel(4, 4, func(index int) error {
				node, path := []*testcluster.Node{restored, lagging}[index/2], []string{"saved/0", "deleted/0"}[index%2]
				response, _ := node.GetFile(t.Context(), path)
				return testcluster.Checkf(response.Status == http.StatusServiceUnavailable,
					"%s answered %d for %q, expected 503", node.Name, response.Status, path)
			}))
			status := cluster.WaitForStatus(hasProblem("shards_waiting"))
			require.Regexp(t, "recover declare-lost [^`]*"+currentID.String(), fmt.Sprint(status.Problems))

			current.Start()
			cluster.WaitUntilHealthy()
			saved.verifyThrough(t, lagging)
			require.EqualValues(t, len(saved), cluster.WaitForConvergence().LinkCount)
		})
	}
}
