// Package faults_test injects faults into clusters of real processes. docs/internals/fault-testing.md
// describes the faults and the checks.
package faults_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var (
	firstSeed        = flag.Uint64("seed", 1, "seed of the faults and the load; a soak adds the index of each cluster")
	loadDelay        = flag.Duration("delay", 50*time.Millisecond, "pause of each worker between its operations")
	soakFaultCount   = flag.Int("soak-faults", 0, "number of faults in TestSoak")
	soakClusterCount = flag.Int("soak-clusters", 40, "number of clusters among which TestSoak divides its faults")
	faultPattern     = flag.String("fault", "", "run only the faults whose names match this `regexp`")
)

const (
	splitRows = 400
	// busiestPath is in the namespace shard that takes most of the load.
	busiestPath = workload.Prefix + "shared/~"
	// largeClusterHosts is the host count from which shards have 5 voters, or 6 with a further host.
	largeClusterHosts = 5
	maxVoterCount     = 6
)

// TestMain raises the default parallelism, because these tests mostly wait for timeouts.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(runtime.NumCPU()+4)); err != nil {
		panic(err)
	}
	m.Run()
}

// fault is injected, confirmed and ended by its run function.
type fault struct {
	name string
	run  func(*harness)
}

// harness is a cluster under load.
type harness struct {
	*testcluster.Cluster
	t      *testing.T
	random *rand.Rand
	load   *workload.Workload
}

// startCluster starts a cluster with fault injection. It has no cache that could hide a lost blob.
func startCluster(t testing.TB, nodeCount int, flags ...string) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{
		NodeCount: nodeCount, ServeFlags: append([]string{"--content-cache=0"}, flags...),
		Faults: &faultinject.Config{},
	})
}

func startHarness(t *testing.T, seed uint64, nodeCount int) *harness {
	return startConfiguredHarness(t, seed, testcluster.Config{NodeCount: nodeCount})
}

func startConfiguredHarness(t *testing.T, seed uint64, config testcluster.Config) *harness {
	commonFlags := []string{"--content-cache=0", "--scrub-rate=20MB", fmt.Sprint("--reserve=", reserveBytes)}
	config.ServeFlags = slices.Concat(commonFlags, config.ServeFlags)
	config.Faults = &faultinject.Config{
		ScrubInterval: 2 * time.Second,
		Balance: balance.Thresholds{
			SplitRows: splitRows, CheckInterval: 500 * time.Millisecond, LargeClusterHosts: largeClusterHosts,
		},
	}
	cluster := testcluster.Start(t, config)
	cluster.WaitForStatus(hasVoterCount(min(len(cluster.Nodes), maxVoterCount)))
	load := workload.Start(t, workload.Config{
		Endpoints: cluster.ListEndpoints(), Seed: seed, Delay: *loadDelay, LogDirectory: cluster.Directory,
		ChecksCopies: true, ChecksTrees: true,
	})
	load.WaitForWrites(50)
	return &harness{Cluster: cluster, t: t, random: rand.New(rand.NewPCG(seed, 1<<32)), load: load}
}

// runFaults runs faults one after another, and then checks all promises.
func (h *harness) runFaults(faults ...fault) {
	for _, current := range faults {
		start := time.Now()
		h.load.RecordEvent("fault", "name", current.name)
		current.run(h)
		h.WaitUntilHealthy()
		h.load.WaitForWrites(10)
		h.t.Logf("fault %q took %.1f s", current.name, time.Since(start).Seconds())
	}
	h.load.Verify()
	h.WaitForBlobBytes(0)
}

func (h *harness) chooseNode() *testcluster.Node { return h.Nodes[h.random.IntN(len(h.Nodes))] }

// chooseOtherNode returns a running node other than excluded.
func (h *harness) chooseOtherNode(excluded ...*testcluster.Node) *testcluster.Node {
	others := h.ListRunningNodes(excluded...)
	return others[h.random.IntN(len(others))]
}

// findNodes returns the running nodes that have one of ids.
func (h *harness) findNodes(ids []string) []*testcluster.Node {
	return slices.DeleteFunc(h.ListRunningNodes(), func(node *testcluster.Node) bool {
		return !slices.Contains(ids, node.GetReport().Node.String())
	})
}

// listVoters returns the voters of the control shard or of a namespace shard, in random order.
func (h *harness) listVoters(kind shard.Kind, path string) []*testcluster.Node {
	var found schema.Shard
	h.WaitForStatus(func(status schema.Status) bool {
		for _, described := range status.Shards {
			if described.Kind == kind.String() && described.Start <= path {
				found = described
			}
		}
		// The survival of a zone's loss can take fewer voters than there are hosts.
		isComplete := status.ZoneCount > 2 || len(found.Voters) == min(len(h.Nodes), maxVoterCount)
		return isComplete && len(found.Learners) == 0
	})
	voters := h.findNodes(found.Voters)
	h.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// chooseVictim prefers the node whose failure affects most requests.
func (h *harness) chooseVictim() *testcluster.Node {
	victim := h.chooseNode()
	if h.random.IntN(2) == 0 {
		victim = findLeader(h.t, h.Cluster, shard.Namespace, busiestPath)
	}
	h.load.RecordEvent("victim", "name", victim.Name)
	return victim
}

// holdFault usually outlasts an election, and sometimes the dead timeout.
func (h *harness) holdFault() {
	seconds := []int{2, 4, 1, 3, 5, 13}
	time.Sleep(time.Duration(seconds[h.random.IntN(len(seconds))]) * time.Second)
}

func findLeader(t testing.TB, cluster *testcluster.Cluster, kind shard.Kind, key string) *testcluster.Node {
	leader, _ := findLeaderAndTerm(t, cluster, kind, key)
	return leader
}

func findLeaderAndTerm(
	t testing.TB, cluster *testcluster.Cluster, kind shard.Kind, key string,
) (leader *testcluster.Node, term uint64) {
	testcluster.WaitUntil(t, func() error {
		for _, node := range cluster.ListRunningNodes() {
			for _, status := range node.GetReport().Shards {
				if status.IsLeader && status.Term > term && status.Descriptor.Kind == kind &&
					status.Descriptor.Contains(shard.Key(key)) {
					leader, term = node, status.Term
				}
			}
		}
		return testcluster.Checkf(leader != nil, "the %s shard of key %q has no leader", kind, key)
	})
	return leader, term
}

func hasVoterCount(count int) func(schema.Status) bool {
	return func(status schema.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(s schema.Shard) bool { return len(s.Voters) < count })
	}
}

// selectFaults returns the faults that match faultPattern, and skips the test if there are none.
func selectFaults(t *testing.T, faults []fault) []fault {
	pattern, err := regexp.Compile(*faultPattern)
	require.NoError(t, err)
	faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !pattern.MatchString(f.name) })
	if len(faults) == 0 {
		t.Skipf("no fault matches %q", pattern)
	}
	return faults
}

// runGroups runs each of groups on a cluster of its own.
func runGroups(t *testing.T, nodeCount int, groups map[string][]fault) {
	for name, faults := range groups {
		t.Run(name, func(t *testing.T) {
			selected := selectFaults(t, faults)
			t.Parallel()
			startHarness(t, *firstSeed, nodeCount).runFaults(selected...)
		})
	}
}

func TestFaults(t *testing.T) {
	t.Parallel()
	runGroups(t, 4, map[string][]fault{
		"process":     processFaults,
		"network":     networkFaults,
		"disk":        diskFaults,
		"topology":    topologyFaults,
		"coordinator": listStepFaults(killCoordinator),
		"index":       listStepFaults(killIndexLeader),
		"delay":       listStepFaults(delayPastFence),
		"address":     addressFaults,
		"twin":        twinFaults,
		"directory":   directoryFaults,
		"placement":   placementFaults,
		"command":     commandFaults,
	})
}

// TestFiveVoters repeats the faults of node identity, because here two quorums can share only one voter, and a handshake
// can omit one. A dead voter and a paused one also leave a quorum.
func TestFiveVoters(t *testing.T) {
	t.Parallel()
	runGroups(t, largeClusterHosts, map[string][]fault{
		"address": addressFaults, "twin": twinFaults, "control": {deadVoterFault},
	})
}

// TestThreeVoters repeats the faults that roll a voter back, because here two quorums can share only that voter, and a
// restarted one waits for the reports of both others.
func TestThreeVoters(t *testing.T) {
	t.Parallel()
	runGroups(t, 3, map[string][]fault{"disk": diskLossFaults, "address": addressFaults, "twin": twinFaults})
}

func TestRollingRestartFailsNoOperation(t *testing.T) {
	t.Parallel()
	h := startHarness(t, *firstSeed, 4)
	var restarts []fault
	for _, node := range h.Nodes {
		restarts = append(restarts, fault{"restart " + node.Host, func(*harness) {
			node.Stop()
			node.Start()
		}})
	}
	h.runFaults(restarts...)
	require.Zero(t, h.load.CountClientFailures())
}

func TestSoak(t *testing.T) {
	if *soakFaultCount == 0 {
		t.Skip("run `make soak`")
	}
	general := slices.Concat(processFaults, powerFaults, networkFaults, diskFaults, topologyFaults,
		addressFaults, twinFaults, directoryFaults, placementFaults, commandFaults)
	choices := slices.Concat(slices.Repeat(general, 4),
		listStepFaults(killCoordinator, killIndexLeader, killCallee, delayPastFence))
	choicesWithDisks := slices.Concat(processFaults, powerFaults, networkFaults, slices.Repeat(bulkDiskFaults, 3))
	for index := range *soakClusterCount {
		seed := *firstSeed + uint64(index)
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			nodeCount := []int{4, 5, 4, 6, 4, 9, 4, 14}[seed%8]
			serveFlag := []string{"--reclaim-delay=0s", "--reclaim-delay=2s", "--content-cache=64MiB"}[seed%3]
			config, choices := testcluster.Config{NodeCount: nodeCount, ServeFlags: []string{serveFlag}}, choices
			if seed%8 == 2 {
				config.DiskCount, choices = 2, choicesWithDisks
			}
			if seed%16 == 2 {
				config.NodeCount = codedHostCount + 1
			}
			choices = selectFaults(t, choices)
			h := startConfiguredHarness(t, seed, config)
			faults := make([]fault, (*soakFaultCount+index) / *soakClusterCount)
			for index := range faults {
				faults[index] = choices[h.random.IntN(len(choices))]
			}
			h.runFaults(faults...)
		})
	}
}
