package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// BenchmarkCodedMoves measures small saves while one of 8 hosts gives up half of its fragments, first because
// it is fuller than the others, and then another because it is drained.
func BenchmarkCodedMoves(b *testing.B) {
	const fileMiB = 32
	cluster := testcluster.Start(b, testcluster.Config{
		NodeCount: 8, HasDefaultIntervals: true, Faults: &faultinject.Config{},
	})
	for _, node := range cluster.Nodes {
		node.SetFaults(faultinject.Settings{DiskCapacity: 1 << 40})
	}
	require.NoError(b, testcluster.RunParallel(*repairMiB/fileMiB, 8, func(index int) error {
		path := fmt.Sprint(index)
		return cluster.GetNode(index).PutFile(b.Context(), path, testcluster.GenerateContent(path, fileMiB<<20))
	}))
	measureMove := func(name string, source *testcluster.Node, startMove func()) {
		cluster.WaitForConvergence()
		b.ReportMetric(measureSaveP99(b, cluster, func() { time.Sleep(10 * time.Second) }), "p99-before-"+name+"-ms")
		initialBytes := source.GetReport().Usage.ContentBytes
		waitForContentBytes := func(limit int64) {
			source.WaitForReport(func(report faultinject.Report) bool { return report.Usage.ContentBytes < limit })
		}
		startMove()
		waitForContentBytes(initialBytes - fileMiB<<20/8)
		start := time.Now()
		b.ReportMetric(measureSaveP99(b, cluster, func() { waitForContentBytes(initialBytes / 2) }), "p99-"+name+"-ms")
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	full, drained := cluster.Nodes[0], cluster.Nodes[1]
	measureMove("rebalancing", full, func() {
		full.SetFaults(faultinject.Settings{DiskCapacity: faultinject.SumFileSizes(full.DataDirectory) * 5 / 4})
	})
	measureMove("drain", drained, func() { cluster.RetryCommand("node", "drain", drained.Host) })
}
