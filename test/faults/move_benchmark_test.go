package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// BenchmarkCodedMoves measures small saves while one of 8 hosts gives up its fragments.
func BenchmarkCodedMoves(b *testing.B) {
	b.Run("rebalancing", func(b *testing.B) {
		measureMoves(b, func(_ *testcluster.Cluster, source *testcluster.Node) {
			source.SetFaults(faultinject.Settings{ReportedFreePercent: 30})
		})
	})
	b.Run("drain", func(b *testing.B) {
		measureMoves(b, func(cluster *testcluster.Cluster, source *testcluster.Node) {
			cluster.RetryCommand("node", "drain", source.Host)
		})
	})
}

func measureMoves(b *testing.B, startMoves func(cluster *testcluster.Cluster, source *testcluster.Node)) {
	const fileMiB, progressInterval = 32, 3 * time.Second
	cluster := testcluster.Start(b, testcluster.Config{
		NodeCount: 8, HasDefaultIntervals: true, Faults: &faultinject.Config{},
	})
	for _, node := range cluster.Nodes {
		node.SetFaults(faultinject.Settings{ReportedFreePercent: 90})
	}
	require.NoError(b, testcluster.RunParallel(*repairMiB/fileMiB, 8, func(index int) error {
		path := fmt.Sprint(index)
		return cluster.GetNode(index).PutFile(b.Context(), path, testcluster.GenerateContent(path, fileMiB<<20))
	}))
	cluster.WaitForConvergence()
	b.ReportMetric(measureSaveP99(b, cluster, func() { time.Sleep(5 * time.Second) }), "p99-before-ms")

	source := cluster.Nodes[0]
	initialBytes := source.GetReport().Usage.ContentBytes
	startMoves(cluster, source)
	hasBegun := func(report faultinject.Report) bool { return report.Usage.ContentBytes < initialBytes }
	remainingBytes, start := source.WaitForReport(hasBegun).Usage.ContentBytes, time.Now()
	b.ReportMetric(measureSaveP99(b, cluster, func() {
		// A pass of the rebalancer may end before half of the bytes have moved.
		for previousBytes := initialBytes; remainingBytes < previousBytes && remainingBytes > initialBytes/2; {
			time.Sleep(progressInterval)
			previousBytes, remainingBytes = remainingBytes, source.GetReport().Usage.ContentBytes
		}
	}), "p99-during-ms")
	b.ReportMetric(float64(initialBytes-remainingBytes)/1e6/time.Since(start).Seconds(), "moved-MB/s")
}
