package faults_test

// These benchmarks time small saves while a host fails or is slow. `make measure-faults` runs them.

import (
	"flag"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var (
	saveRate = flag.Int("save-rate", 500,
		"mean saves per second in BenchmarkLeaderFailure and BenchmarkSlowHost")
	stormAgentCount = flag.Int("storm-agents", 5000, "agents in BenchmarkStormNeighbors")
)

// startBalancedCluster returns four nodes with default settings, once their replicas and leaders no longer move.
func startBalancedCluster(b *testing.B, faults *faultinject.Config) *testcluster.Cluster {
	cluster := testcluster.Start(b, testcluster.Config{HasDefaultIntervals: true, Faults: faults})
	time.Sleep(8 * time.Second)
	return cluster
}

func fetchStatus(cluster *testcluster.Cluster) schema.Status {
	return cluster.WaitForStatus(func(schema.Status) bool { return true })
}

// findReportedLeader is findLeader for a cluster without fault injection. key has the form of schema.Shard.Start.
func findReportedLeader(cluster *testcluster.Cluster, kind shard.Kind, key string) *testcluster.Node {
	status := fetchStatus(cluster)
	var owner schema.Shard
	for _, candidate := range status.Shards {
		if candidate.Kind == kind.String() && owner.Start <= candidate.Start && candidate.Start <= key {
			owner = candidate
		}
	}
	leader := status.Nodes[slices.IndexFunc(status.Nodes, func(node schema.Node) bool {
		return node.ID == owner.Leader
	})]
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *testcluster.Node) bool {
		return node.Host == leader.Host
	})]
}

// startMixedLoad returns once the timed phase has begun, and its start time.
func startMixedLoad(b *testing.B, cluster *testcluster.Cluster, duration time.Duration) (*benchProcess, time.Time) {
	load := startBench(b, cluster, "--rate", fmt.Sprint(*saveRate),
		"--size", "512KiB", "--duration", duration.String(), "mixed")
	return load, load.waitForRequest("")
}

// BenchmarkLeaderFailure fails the host of the namespace leader for 3 s, between two bursts of the load or at
// the start of one.
func BenchmarkLeaderFailure(b *testing.B) {
	const failureDuration, burstPeriod = 3 * time.Second, 5 * time.Second
	for _, failure := range []string{"kill", "pause"} {
		for _, moment := range []struct {
			name   string
			offset time.Duration
		}{{"steady", 6500 * time.Millisecond}, {"burst", 9800 * time.Millisecond}} {
			b.Run(failure+"/"+moment.name, func(b *testing.B) {
				cluster := startBalancedCluster(b, nil)
				load, start := startMixedLoad(b, cluster, 3*burstPeriod)
				failedAt := start.Add(moment.offset)
				time.Sleep(time.Until(failedAt) - time.Second)
				leader := findReportedLeader(cluster, shard.Namespace, "bench/mixed-")
				time.Sleep(time.Until(failedAt))
				restore := hostFailures[failure](cluster, leader)
				time.Sleep(failureDuration)
				restoredAt := time.Now()
				restore()
				requests := load.waitForExit()
				saves, reads := requests.selectClass("save-"), requests.selectClass("read")
				b.ReportMetric(saves.selectPeriod(start, failedAt.Add(-time.Second)).computePercentile(100),
					"longest-before-ms")
				b.ReportMetric(saves.selectPeriod(failedAt, restoredAt).computePercentile(100), "longest-save-ms")
				b.ReportMetric(reads.selectPeriod(failedAt, restoredAt).computePercentile(100), "longest-read-ms")
				b.ReportMetric(saves.selectPeriod(restoredAt, time.Now()).computePercentile(100), "longest-after-ms")
			})
		}
	}
}

// delayPeerTraffic adds delay to each direction between node and its peers.
func delayPeerTraffic(cluster *testcluster.Cluster, node *testcluster.Node, delay time.Duration) {
	var addresses []string
	for _, peer := range cluster.ListRunningNodes(node) {
		addresses = append(addresses, peer.PeerAddress)
		peer.SetFaults(faultinject.Settings{DelayedPeers: []string{node.PeerAddress}, PeerDelay: delay})
	}
	node.SetFaults(faultinject.Settings{DelayedPeers: addresses, PeerDelay: delay})
}

// BenchmarkSlowHost compares 10 s of saves before the host of the namespace leader becomes slow with those from
// 5 to 15 s afterwards.
func BenchmarkSlowHost(b *testing.B) {
	const period, reactionTime = 10 * time.Second, 5 * time.Second
	for _, resource := range []string{"disk", "network"} {
		b.Run(resource, func(b *testing.B) {
			cluster := startBalancedCluster(b, &faultinject.Config{})
			load, start := startMixedLoad(b, cluster, 2*period+reactionTime)
			slowedAt := start.Add(period + 250*time.Millisecond) // just after a burst
			time.Sleep(time.Until(slowedAt))
			leader := findReportedLeader(cluster, shard.Namespace, "bench/mixed-")
			if resource == "disk" {
				leader.SetFaults(faultinject.Settings{SyncSlowdown: 10})
			} else {
				delayPeerTraffic(cluster, leader, 2*time.Millisecond)
			}
			time.Sleep(time.Until(slowedAt.Add(reactionTime)))
			b.ReportMetric(float64(leader.CountLogMatches("much slower than its peers")), "slow-verdicts")
			saves := load.waitForExit().selectClass("save-")
			before := saves.selectPeriod(start, slowedAt)
			after := saves.selectPeriod(slowedAt.Add(reactionTime), time.Now())
			for _, percent := range []int{50, 99} {
				b.ReportMetric(before.computePercentile(percent), fmt.Sprintf("p%d-before-ms", percent))
				b.ReportMetric(after.computePercentile(percent), fmt.Sprintf("p%d-slow-ms", percent))
			}
		})
	}
}

// measureKill kills node, and returns the time until the kernel has closed its sockets. No peer can notice it earlier.
func measureKill(b *testing.B, node *testcluster.Node) time.Duration {
	conn, err := net.Dial("tcp", node.PeerAddress)
	require.NoError(b, err)
	defer conn.Close()
	start := time.Now()
	closed := runInBackground(func() time.Duration {
		_, _ = conn.Read(make([]byte, 1)) // the node sends nothing before a handshake
		return time.Since(start)
	})
	node.Kill()
	return <-closed
}

// BenchmarkStormNeighbors times the other saves on the index shard of a storm of 1 s.
func BenchmarkStormNeighbors(b *testing.B) {
	for _, killsLeader := range []bool{false, true} {
		b.Run(fmt.Sprint("kill=", killsLeader), func(b *testing.B) {
			cluster := startBalancedCluster(b, nil)
			load := startBench(b, cluster, "--clients", fmt.Sprint(*stormAgentCount),
				"--size", "8MiB", "--duration", "1s", "--rate", "200", "storm")
			if killsLeader {
				load.waitForRequest("other-before")
				var leader *testcluster.Node
				for neighbor, err := range workload.NewClient(b, cluster.ListEndpoints()).List(b.Context(),
					client.ListOptions{}) {
					require.NoError(b, err)
					leader = findReportedLeader(cluster, shard.Index, neighbor.SHA256)
					break
				}
				time.Sleep(time.Until(load.waitForRequest("other-during").Add(500 * time.Millisecond)))
				b.ReportMetric(measureKill(b, leader).Seconds()*1e3, "socket-close-ms")
			}
			requests := load.waitForExit()
			for _, class := range []string{
				"duplicate-before", "duplicate-during", "other-before", "other-during", "storm",
			} {
				b.ReportMetric(requests.selectClass(class).computePercentile(99), class+"-p99-ms")
			}
		})
	}
}
