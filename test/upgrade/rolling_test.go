package upgrade_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var (
	previousBinary = flag.String("previous", "", "absolute `path` of the binary of the previous release")
	rollingSeed    = flag.Uint64("seed", 1, "seed of the restarts and the load in a rolling upgrade")
	randomCount    = flag.Int("restarts", 6, "number of random restarts in a rolling upgrade")
)

const splitRows = 300

// mixedCluster is a loaded cluster whose nodes run the previous release or this source tree. The latter has fault
// injection, and so panics if it encodes anything of the new version before the finalization.
type mixedCluster struct {
	*testcluster.Cluster
	t      *testing.T
	random *rand.Rand
	load   *workload.Workload
}

func requirePreviousBinary(t testing.TB) string {
	if *previousBinary == "" {
		t.Skip("run `make test-upgrade`")
	}
	return *previousBinary
}

func startMixedCluster(t *testing.T, nodeCount int) *mixedCluster {
	cluster := testcluster.Start(t, testcluster.Config{
		NodeCount: nodeCount, Binary: requirePreviousBinary(t),
		ServeFlags: []string{"--content-cache=0", fmt.Sprint("--split-rows=", splitRows)},
		Faults:     &faultinject.Config{Balance: balance.Thresholds{SplitRows: splitRows}},
	})
	for _, node := range cluster.Nodes {
		node.Binary = *previousBinary
	}
	cluster.InstallCurrentBinary()
	load := workload.Start(t, workload.Config{
		Endpoints: cluster.ListEndpoints(), Seed: *rollingSeed, Delay: 40 * time.Millisecond,
		LogDirectory: cluster.Directory, ChecksCopies: true,
	})
	return &mixedCluster{cluster, t, rand.New(rand.NewPCG(*rollingSeed, uint64(nodeCount))), load}
}

// startNode starts node with the current binary if isUpgraded, and waits for the cluster and the load.
func (c *mixedCluster) startNode(node *testcluster.Node, isUpgraded bool) {
	c.load.RecordEvent("start", "node", node.Name, "is_upgraded", isUpgraded)
	if node.Binary = *previousBinary; isUpgraded {
		node.Binary = ""
	}
	node.Start()
	c.WaitUntilHealthy()
	c.load.WaitForWrites(40)
}

// restartNode ends the process with SIGTERM or SIGKILL.
func (c *mixedCluster) restartNode(node *testcluster.Node, isUpgraded bool) {
	if c.random.IntN(2) == 0 {
		node.Stop()
	} else {
		node.Kill()
	}
	c.startNode(node, isUpgraded)
}

// switchNodes restarts, in random order, those of nodes that run the other binary.
func (c *mixedCluster) switchNodes(nodes []*testcluster.Node, isUpgraded bool) {
	for _, index := range c.random.Perm(len(nodes)) {
		if node := nodes[index]; (node.Binary == "") != isUpgraded {
			c.restartNode(node, isUpgraded)
		}
	}
}

// restoreDisk rolls the data directory of node back to disk.
func (c *mixedCluster) restoreDisk(node *testcluster.Node, disk testcluster.Disk, isUpgraded bool) {
	node.Kill()
	node.AttachDisk(disk)
	c.startNode(node, isUpgraded)
}

// fetchUpgrade returns the result of `dedupvol upgrade status`, and its number of nodes in each state.
func (c *mixedCluster) fetchUpgrade() (upgrade schema.Upgrade, stateCounts map[string]int) {
	output, err := c.RunCommand("upgrade", "status", "--json")
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(output, &upgrade))
	stateCounts = map[string]int{}
	for _, node := range upgrade.Nodes {
		stateCounts[node.State]++
	}
	return upgrade, stateCounts
}

func (c *mixedCluster) waitForProblem(code string) {
	c.WaitForStatus(func(status schema.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem schema.Problem) bool { return problem.Code == code })
	})
}

// compareReplicas requires that all voters of each shard have the same rows at some log position. They differ if the
// two binaries have applied an entry differently. All running nodes must have the current one.
func (c *mixedCluster) compareReplicas() {
	type logPosition struct {
		shard   string
		applied shard.Position
	}
	rows, agreeingCounts := map[logPosition]map[string][]string{}, map[string]int{}
	compareRows := func(node *testcluster.Node) error {
		replicas, err := node.ListReplicaRows()
		for _, replica := range replicas {
			key := logPosition{replica.Shard.String(), replica.Applied}
			if rows[key] == nil {
				rows[key] = map[string][]string{}
			}
			for other, lines := range rows[key] {
				require.Equal(c.t, lines, replica.Lines, "%s and %s have diverged at %+v", other, node.Name, key)
			}
			rows[key][node.Name] = replica.Lines
			agreeingCounts[key.shard] = max(agreeingCounts[key.shard], len(rows[key]))
		}
		return err
	}
	c.load.RunSuspended(func() {
		testcluster.WaitUntil(c.t, func() (err error) {
			for _, node := range c.ListRunningNodes() {
				err = errors.Join(err, compareRows(node))
			}
			for _, described := range c.WaitForStatus(func(schema.Status) bool { return true }).Shards {
				err = errors.Join(err, testcluster.Checkf(agreeingCounts[described.ID] >= len(described.Voters),
					"only %d replicas of shard %s were at one position", agreeingCounts[described.ID], described.ID))
			}
			return err
		})
	})
}

func (c *mixedCluster) verifyLoad() {
	c.load.WaitForWrites(200)
	c.load.Verify()
	c.WaitForBlobBytes(0)
}

// TestRollingUpgradeRollsBack has enough hosts for five voters and erasure codes.
func TestRollingUpgradeRollsBack(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, 8)
	completeUploads := c.load.OpenUploads()
	_, err := c.RunCommand("upgrade", "status")
	require.ErrorContains(t, err, "every node runs the previous release")

	canary := c.Nodes[len(c.Nodes)-1]
	c.restartNode(canary, true)
	upgrade, stateCounts := c.fetchUpgrade()
	require.Equal(t, map[string]int{"old": 7, "upgraded": 1}, stateCounts)
	require.True(t, upgrade.CanRollBack)
	_, err = c.RunCommand("upgrade", "finalize")
	require.ErrorContains(t, err, "restart hosts node-1, node-2, node-3, node-4, node-5 and 2 others with the new binary")

	oldDisk := canary.CopyDisk()
	for range *randomCount {
		node := c.Nodes[c.random.IntN(len(c.Nodes))]
		c.restartNode(node, node.Binary != "")
	}
	c.restoreDisk(canary, oldDisk, false)
	c.switchNodes(c.Nodes, true)
	c.compareReplicas()
	c.startNode(c.AddHost(), true)
	completeUploads()
	completeUploads = c.load.OpenUploads()
	c.load.WaitForWrites(300)

	c.switchNodes(c.Nodes, false)
	completeUploads()
	c.verifyLoad()
}

func TestRollingUpgradeFinalizesAcrossACrash(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, 5)
	completeUploads := c.load.OpenUploads()
	for range *randomCount {
		node := c.Nodes[c.random.IntN(len(c.Nodes))]
		c.restartNode(node, node.Binary != "")
	}
	live, dead := c.Nodes[:4], c.Nodes[4]
	c.switchNodes(live, true)
	dead.Kill()
	c.waitForProblem("node_dead")
	oldDisk := live[2].CopyDisk()
	c.crashDuringFinalization(live[1])

	_, err := c.RunCommand("upgrade", "finalize")
	require.NoError(t, err)
	upgrade, stateCounts := c.fetchUpgrade()
	require.Equal(t, map[string]int{"finalized": 4, "dead": 1}, stateCounts)
	require.EqualValues(t, core.MaxVersion, upgrade.ActiveVersion)
	c.load.WaitForWrites(100)

	c.requireRefusal(dead)
	c.restartNode(dead, true)
	c.restoreDisk(live[2], oldDisk, true)
	_, stateCounts = c.fetchUpgrade()
	require.Equal(t, map[string]int{"finalized": 5}, stateCounts)
	c.compareReplicas()
	completeUploads()
	c.verifyLoad()
}

// crashDuringFinalization kills coordinator once it has prepared another node.
func (c *mixedCluster) crashDuringFinalization(coordinator *testcluster.Node) {
	t := c.t
	coordinator.SetFaults(faultinject.Settings{
		Breakpoint: faultinject.Breakpoint{Step: faultinject.StepPrepareUpgrade, IsAfter: true},
	})
	result := make(chan error, 1)
	go func() {
		_, err := coordinator.Call(t.Context(), http.MethodPost, schema.FinalizationRoute, nil)
		result <- err
	}()
	coordinator.WaitForReport(func(report faultinject.Report) bool {
		require.Empty(t, result, "the finalization has ended before its breakpoint")
		return report.BreakpointHitCount == len(c.ListRunningNodes(coordinator))
	})
	coordinator.CutPower()
	require.Error(t, <-result)
	coordinator.SetFaults(faultinject.Settings{})
	coordinator.Start()
	coordinator.WaitUntilReady()
	upgrade, _ := c.fetchUpgrade()
	require.False(t, upgrade.CanRollBack)
	require.EqualValues(t, core.MinVersion, upgrade.ActiveVersion)

	prepared := c.ListRunningNodes(coordinator)[0]
	prepared.Stop()
	prepared.Binary = *previousBinary
	prepared.Start()
	prepared.RequireFailure("being finalized")
	prepared.Binary = ""
	prepared.Start()
	prepared.WaitUntilReady()
}

// requireRefusal starts the previous release on a node that was down during the finalization.
func (c *mixedCluster) requireRefusal(node *testcluster.Node) {
	t, path, content := c.t, "refused/file", []byte("content")
	require.NoError(t, c.Nodes[0].PutFile(t.Context(), path, content))
	node.Binary = *previousBinary
	node.Start()
	c.waitForProblem("node_outdated")
	_, stateCounts := c.fetchUpgrade()
	require.Equal(t, 1, stateCounts["refused"])
	results := []func() error{
		func() error { return node.VerifyFile(t.Context(), path, content) },
		func() error { return node.PutFile(t.Context(), path, []byte("other")) },
		func() error {
			_, err := node.Call(t.Context(), http.MethodGet, "/-/ready", nil)
			return err
		},
	}
	require.NoError(t, testcluster.RunParallel(len(results), len(results), func(index int) error {
		err := results[index]()
		refusal, ok := errors.AsType[*testcluster.StatusError](err)
		return testcluster.Checkf(ok && refusal.Status >= http.StatusInternalServerError, "request %d returned %v", index, err)
	}))
	require.NoError(t, c.Nodes[0].VerifyFile(t.Context(), path, content))
	require.NoError(t, c.Nodes[0].DeleteFile(t.Context(), path))
}
