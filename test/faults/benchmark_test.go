package faults_test

// These benchmarks run once each and report their own metrics. `make measure-faults` runs them.

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var repairMiB = flag.Int("repair-mib", 4096, "distinct content in BenchmarkRepair")

// startSmallSaves saves new 16 KiB files through Go clients. stop returns the sorted latencies.
func startSmallSaves(
	b *testing.B, cluster *testcluster.Cluster, clientCount int, delay time.Duration,
) (stop func() (latencies []time.Duration, errorCount int)) {
	running, cancel := context.WithCancel(b.Context())
	var clients sync.WaitGroup
	latencies, failures := make([][]time.Duration, clientCount), make([][]error, clientCount)
	for index := range clientCount {
		agent := workload.NewClient(b, cluster.ListEndpoints())
		clients.Go(func() {
			for core.Sleep(running, delay) {
				path, start := rand.Text(), time.Now()
				_, err := agent.Put(b.Context(), path, bytes.NewReader(testcluster.GenerateContent(path, 16<<10)), nil)
				if err != nil {
					b.Log(err)
					failures[index] = append(failures[index], err)
				}
				latencies[index] = append(latencies[index], time.Since(start))
			}
		})
	}
	return func() ([]time.Duration, int) {
		cancel()
		clients.Wait()
		return slices.Sorted(slices.Values(slices.Concat(latencies...))), len(slices.Concat(failures...))
	}
}

// BenchmarkHostFailure fails the namespace leader for 8 s under a closed loop, with default settings.
func BenchmarkHostFailure(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(hostFailures)) {
		b.Run(name, func(b *testing.B) {
			cluster := testcluster.Start(b,
				testcluster.Config{HasDefaultIntervals: true, Faults: &faultinject.Config{}})
			start, stop := time.Now(), startSmallSaves(b, cluster, 64, 0)
			time.Sleep(2 * time.Second)
			restore := hostFailures[name](cluster, findLeader(b, cluster, shard.Namespace, ""))
			time.Sleep(8 * time.Second)
			restore()
			restoredAt := time.Now()
			time.Sleep(3 * time.Second)
			latencies, errorCount := stop()
			b.ReportMetric(float64(len(latencies))/time.Since(start).Seconds(), "saves/s")
			b.ReportMetric(float64(errorCount), "errors")
			b.ReportMetric(slices.Max(latencies).Seconds(), "longest-wait-s")
			cluster.WaitForConvergence()
			b.ReportMetric(time.Since(restoredAt).Seconds(), "convergence-s")
		})
	}
}

// BenchmarkStalledClaim compares the wait behind a holder that stalls with that behind one that
// finishes.
func BenchmarkStalledClaim(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{HasDefaultIntervals: true, Faults: &faultinject.Config{}})
	time.Sleep(10 * time.Second) // A new cluster still moves leaders, which ends a claim early.
	measureWait := func(isStalled bool) time.Duration {
		claim := takeClaim(b, cluster, fmt.Sprint(isStalled), 8<<20)
		start, wait := time.Now(), claim.startWaiters()
		if !isStalled {
			require.NoError(b, claim.holder.finishBody())
		}
		wait()
		return time.Since(start)
	}
	b.ReportMetric((measureWait(true) - measureWait(false)).Seconds(), "extra-wait-s")
}

// measureSaveP99 returns the p99 of small saves, in milliseconds, while wait runs.
func measureSaveP99(b *testing.B, cluster *testcluster.Cluster, wait func()) float64 {
	stop := startSmallSaves(b, cluster, 8, 10*time.Millisecond)
	wait()
	latencies, errorCount := stop()
	require.Zero(b, errorCount)
	return latencies[len(latencies)*99/100].Seconds() * 1000
}

// BenchmarkRepair measures from the declaration of a host's death until nothing is under-replicated.
func BenchmarkRepair(b *testing.B) {
	const fileMiB = 16
	cluster := testcluster.Start(b, testcluster.Config{
		HasDefaultIntervals: true, ServeFlags: []string{"--dead-timeout=8s"}, Faults: &faultinject.Config{},
	})
	require.NoError(b, testcluster.RunParallel(*repairMiB/fileMiB, 8, func(index int) error {
		return cluster.GetNode(index).PutFile(b.Context(), fmt.Sprint(index),
			testcluster.GenerateContent(fmt.Sprint(index), fileMiB<<20))
	}))
	b.ReportMetric(measureSaveP99(b, cluster, func() { time.Sleep(5 * time.Second) }), "p99-before-ms")
	lostBytes := cluster.Nodes[0].GetReport().Usage.ContentBytes
	cluster.Nodes[0].Kill()
	cluster.WaitForStatus(hasProblem("node_dead"))
	start := time.Now()
	b.ReportMetric(measureSaveP99(b, cluster, func() {
		testcluster.WaitUntil(b, func() error {
			var report fsck.Report
			err := cluster.Nodes[1].GetJSON(b.Context(), "/v1/fsck", &report)
			return testcluster.Checkf(err == nil && report.Problems[string(fsck.UnderReplicated)].Count == 0,
				"fsck found %+v (%v)", report.Problems, err)
		})
	}), "p99-during-ms")
	b.ReportMetric(float64(lostBytes)/1e6/time.Since(start).Seconds()/float64(len(cluster.Nodes)-1), "MB/s/host")
}
